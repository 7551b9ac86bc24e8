package pacing_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/pacing"
)

// machine has an endless supply of handshakes. Those above its capacity queue with the pings.
type machine struct {
	*pacing.Pacer
	now, baseRoundTrip, queueDelay time.Duration
	capacity                       float64
}

// run returns the mean rate of handshakes and the highest queue delay.
func (m *machine) run(duration time.Duration) (meanRate float64, highestDelay time.Duration) {
	for range duration / pacing.Period {
		rate := m.GetRate()
		for range int(rate * pacing.Period.Seconds()) {
			m.CountHandshake()
		}
		m.ObserveRoundTrip("controller", m.baseRoundTrip+m.queueDelay)
		m.queueDelay = max(m.queueDelay+time.Duration((rate/m.capacity-1)*float64(pacing.Period)), 0)
		m.now += pacing.Period
		m.Tick(m.now, pacing.NoBacklog)
		meanRate, highestDelay = meanRate+rate*pacing.Period.Seconds()/duration.Seconds(), max(highestDelay, m.queueDelay)
	}
	return meanRate, highestDelay
}

func TestHandshakesTakeTheSpareCapacityAndBuildNoQueue(t *testing.T) {
	for _, baseRoundTrip := range []time.Duration{time.Millisecond, 70 * time.Millisecond} {
		for _, capacity := range []float64{500, 2000, 8000} {
			m := &machine{Pacer: pacing.New(), baseRoundTrip: baseRoundTrip, capacity: capacity}
			meanRate, highestDelay := m.run(3 * time.Minute)
			require.Greater(t, meanRate, 0.6*capacity)
			require.Less(t, highestDelay, 400*time.Millisecond)
		}
	}
}

func TestHandshakesYieldToASaturatedMachineAndRecoverWithIt(t *testing.T) {
	m := &machine{Pacer: pacing.New(), baseRoundTrip: time.Millisecond, capacity: pacing.SaturatedRate / 2}
	m.run(5 * time.Second)
	require.EqualValues(t, pacing.SaturatedRate, m.GetRate())
	m.capacity, m.queueDelay = 100_000, 0
	m.run(4 * time.Second)
	require.Greater(t, m.GetRate(), 5000.0)
}

func TestOneSlowControllerLeavesMinRate(t *testing.T) {
	p := pacing.New()
	for now := pacing.Period; now < 10*time.Second; now += pacing.Period {
		p.ObserveRoundTrip("slow", now)
		p.ObserveRoundTrip("prompt", time.Millisecond)
		p.Tick(now, pacing.NoBacklog)
	}
	require.EqualValues(t, pacing.MinRate, p.GetRate())
}

func TestLongerRouteStopsCountingAsAQueue(t *testing.T) {
	m := &machine{Pacer: pacing.New(), baseRoundTrip: time.Millisecond, capacity: 2000}
	m.run(time.Second)
	m.baseRoundTrip = 70 * time.Millisecond
	m.run(2 * time.Minute)
	meanRate, _ := m.run(10 * time.Second)
	require.Greater(t, meanRate, 1000.0)
}

func TestUnusedRateReturnsToIdleRate(t *testing.T) {
	m := &machine{Pacer: pacing.New(), baseRoundTrip: time.Millisecond, capacity: 100_000}
	m.run(2 * time.Second)
	m.Tick(m.now+pacing.Period, pacing.NoBacklog)
	require.EqualValues(t, pacing.IdleRate, m.GetRate())
}

func TestRateDoesNotRiseBetweenBacklogs(t *testing.T) {
	m := &machine{Pacer: pacing.New(), baseRoundTrip: time.Millisecond, capacity: 100_000}
	for range 10 {
		m.Tick(m.now+pacing.Period/2, pacing.OutputBacklog)
		m.run(pacing.Period)
	}
	require.EqualValues(t, pacing.IdleRate, m.GetRate())
}

func TestOnlyABacklogOfAWholePeriodLowersTheRate(t *testing.T) {
	for _, test := range []struct {
		backlogs     [2]pacing.Backlog
		expectedRate float64
	}{
		{[2]pacing.Backlog{pacing.NoBacklog, pacing.OutputBacklog}, pacing.IdleRate},
		{[2]pacing.Backlog{pacing.InputBacklog, pacing.OutputBacklog}, pacing.MinRate},
		{[2]pacing.Backlog{pacing.OutputBacklog, pacing.OutputBacklog}, pacing.SaturatedRate},
	} {
		p := pacing.New()
		for tickIndex := range 100 {
			p.Tick(time.Duration(tickIndex)*pacing.Period/2, test.backlogs[tickIndex%2])
		}
		require.Equal(t, test.expectedRate, p.GetRate())
	}
}
