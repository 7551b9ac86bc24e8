package clocksync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	second      = int64(1_000_000)
	hour        = 3600 * second
	stores      = wire.ClockSource_CLOCK_SOURCE_STORES
	controllers = wire.ClockSource_CLOCK_SOURCE_CONTROLLERS
)

func TestFollowKeepsTheBestLowerBound(t *testing.T) {
	var clock Steady
	clock.Follow(Sample{Origin: 1, Term: 1, SteadyMicros: hour, LatestBootMicros: 100})
	clock.Follow(Sample{Origin: 1, Term: 1, SteadyMicros: hour + 50_000, EarliestBootMicros: 50_000, LatestBootMicros: 2*second + 100})
	assert.Equal(t, hour+2*second-2000, clock.Read(2*second+100), "a sample that took 2 s costs only the drift")

	clock.Follow(Sample{Origin: 2, Term: 2, SteadyMicros: 7, LatestBootMicros: 3 * second})
	assert.EqualValues(t, 7, clock.Read(3*second), "another origin replaces the clock")
}

func TestSlewIsBoundedAndContinuous(t *testing.T) {
	clock := NewSteady(1, 1, 0, 0)
	clock.SetSlew(0, -1_000_000)
	clock.SetSlew(10*second, 0)
	assert.Equal(t, 20*second-10*MaxSlewPPM, clock.Read(20*second))
}

func TestMedianNeedsAMajority(t *testing.T) {
	exact := NewExactOffset
	assert.Equal(t, exact(2), FindMedian([]Offset{exact(hour), exact(1), exact(2)}))
	assert.Equal(t, Offset{0, hour, true}, FindMedian([]Offset{exact(hour), exact(0), {}}))
	assert.Equal(t, Offset{0, hour, true}, FindMedian([]Offset{exact(hour), exact(0)}))
	assert.False(t, FindMedian([]Offset{exact(hour), {}, {}}).IsKnown)
	assert.False(t, FindMedian(nil).IsKnown)
}

func TestReportFilterIgnoresDelaysAndFollowsAStepBack(t *testing.T) {
	var filter ReportFilter
	filter.RecordReport(0, hour)
	filter.RecordReport(5*second, hour+second)
	assert.Equal(t, NewExactOffset(hour), filter.GetOffset())
	for bootMicros := 6 * second; bootMicros <= 7*second; bootMicros += second / 10 {
		filter.RecordReport(bootMicros, bootMicros)
	}
	assert.Equal(t, NewExactOffset(0), filter.GetOffset())
}

// settle returns the first update of a comparison that lasts, and the time until then.
func settle(state *wire.ClockState, c Comparison) (*wire.ClockUpdate, time.Duration) {
	var supervisor Supervisor
	for elapsed := time.Duration(0); elapsed <= 2*SettlingTime; elapsed += 20 * time.Millisecond {
		if _, update := supervisor.Compare(elapsed.Microseconds(), state, c); update != nil {
			return update, elapsed
		}
	}
	return nil, 0
}

func TestSupervisorDecides(t *testing.T) {
	const now = 1000 * hour
	exact, unknown := NewExactOffset, Offset{}
	started := &wire.ClockState{IsUnverified: true, StoppedUnixMicros: now - 25*hour}
	for name, test := range map[string]struct {
		state               *wire.ClockState
		stores, controllers Offset
		others              Offset
		isMinority          bool
		expected            *wire.ClockUpdate
	}{
		"agreement":                     {stores: exact(Tolerance.Microseconds()), controllers: exact(0)},
		"both ahead":                    {stores: exact(hour + 7), controllers: exact(hour), expected: &wire.ClockUpdate{StepMicros: hour}},
		"both behind":                   {stores: exact(-second), controllers: exact(-second), expected: &wire.ClockUpdate{StepMicros: -second}},
		"stores ahead":                  {stores: exact(hour), controllers: exact(0), expected: &wire.ClockUpdate{LeadMicros: hour}},
		"stores ahead, no controller":   {stores: exact(hour), expected: &wire.ClockUpdate{LeadMicros: hour}},
		"controllers behind":            {stores: exact(0), controllers: exact(-hour), expected: &wire.ClockUpdate{LagMicros: hour}},
		"outvoted stores":               {stores: exact(hour), controllers: exact(0), others: exact(0)},
		"outvoted controllers":          {stores: exact(0), controllers: exact(hour), others: exact(0)},
		"vote ends a dispute":           {state: &wire.ClockState{LagMicros: hour}, stores: exact(-hour), controllers: exact(0), others: exact(0), expected: &wire.ClockUpdate{}},
		"no vote without a controller":  {stores: exact(hour), others: exact(0), expected: &wire.ClockUpdate{LeadMicros: hour}},
		"stores have stood still":       {stores: exact(0), controllers: exact(hour), others: exact(hour), expected: &wire.ClockUpdate{LeadMicros: hour}},
		"others alone":                  {stores: exact(0), controllers: exact(0), others: exact(hour)},
		"start with outvoted stores":    {state: started, stores: exact(0), controllers: exact(-24 * hour), others: exact(-24 * hour), expected: &wire.ClockUpdate{StepMicros: -24 * hour}},
		"opposite errors":               {stores: exact(hour), controllers: exact(-second), expected: &wire.ClockUpdate{LeadMicros: hour, LagMicros: second}},
		"minority of the controllers":   {stores: exact(0), controllers: exact(hour), isMinority: true},
		"no majority of the stores":     {stores: unknown, controllers: exact(hour)},
		"known dispute":                 {state: &wire.ClockState{LeadMicros: hour}, stores: exact(hour + 1000), controllers: exact(0)},
		"end of a dispute":              {state: &wire.ClockState{LeadMicros: hour}, stores: exact(0), controllers: exact(0), expected: &wire.ClockUpdate{}},
		"overruled stores":              {state: &wire.ClockState{OverruledSource: stores}, stores: exact(hour), controllers: exact(0)},
		"overruled stores agree again":  {state: &wire.ClockState{OverruledSource: stores}, stores: exact(0), controllers: exact(0), expected: &wire.ClockUpdate{}},
		"overruled controllers are off": {state: &wire.ClockState{OverruledSource: controllers}, stores: exact(0), isMinority: true},
		"start without a controller":    {state: started, stores: exact(0)},
		"start ahead of the controllers": {
			state: started, stores: exact(0), controllers: exact(-24 * hour), isMinority: true, expected: &wire.ClockUpdate{StepMicros: -24 * hour, LeadMicros: 24 * hour},
		},
		"start behind the controllers":       {state: started, stores: exact(0), controllers: exact(hour), expected: &wire.ClockUpdate{LeadMicros: hour}},
		"start with controllers in the past": {state: started, stores: exact(0), controllers: exact(-now), expected: &wire.ClockUpdate{LagMicros: now}},
		"start after a clock that was ahead": {state: started, stores: exact(-30 * hour), controllers: exact(-30 * hour), expected: &wire.ClockUpdate{StepMicros: -30 * hour}},
	} {
		t.Run(name, func(t *testing.T) {
			update, delay := settle(test.state, Comparison{now, test.stores, test.controllers, !test.isMinority, test.others})
			require.True(t, test.expected.EqualVT(update), "got %v", update)
			assert.True(t, update == nil || delay == SettlingTime, "after %v", delay)
		})
	}
}

func TestAgreedStartIsVerifiedAtOnce(t *testing.T) {
	update, delay := settle(&wire.ClockState{IsUnverified: true}, Comparison{Stores: NewExactOffset(0), Controllers: NewExactOffset(-1000)})
	require.NotNil(t, update)
	assert.Zero(t, update.SizeVT())
	assert.Zero(t, delay)
}

func TestPauseOfTheLeaderSettlesNothing(t *testing.T) {
	var supervisor Supervisor
	for _, bootMicros := range []int64{0, 10 * second} {
		_, update := supervisor.Compare(bootMicros, nil, Comparison{Stores: NewExactOffset(0), Controllers: NewExactOffset(-5 * second), HasControllerMajority: true})
		assert.Nil(t, update)
	}
}

func TestSlewRemovesASmallErrorButFollowsNoDisputedClock(t *testing.T) {
	var supervisor Supervisor
	clock := NewSteady(1, 1, 0, 0)
	const errorMicros = 400_000
	for bootMicros := int64(0); bootMicros <= 900*second; bootMicros += second {
		slewPPM, update := supervisor.Compare(bootMicros, nil, Comparison{Stores: NewExactOffset(bootMicros + errorMicros - clock.Read(bootMicros))})
		require.Nil(t, update)
		clock.SetSlew(bootMicros, slewPPM)
	}
	assert.InDelta(t, 900*second+errorMicros, clock.Read(900*second), 10)

	slewPPM, _ := supervisor.Compare(0, nil, Comparison{Stores: NewExactOffset(hour)})
	assert.Zero(t, slewPPM)
	slewPPM, _ = supervisor.Compare(0, nil, Comparison{Stores: NewExactOffset(hour), Controllers: NewExactOffset(1000), Others: NewExactOffset(0)})
	assert.Positive(t, slewPPM, "the controllers replace outvoted stores")
}

func TestCorrectionOverrulesTheOtherSource(t *testing.T) {
	c := Comparison{Stores: NewExactOffset(hour), Controllers: NewExactOffset(0)}
	for source, expected := range map[wire.ClockSource]*wire.ClockUpdate{stores: {StepMicros: hour, OverruledSource: controllers}, controllers: {OverruledSource: stores}} {
		update, err := BuildCorrection(source, c)
		require.NoError(t, err)
		assert.True(t, expected.EqualVT(update), "got %v", update)
	}
	_, err := BuildCorrection(controllers, Comparison{Stores: c.Stores})
	assert.ErrorIs(t, err, ErrUnknownSource)
}
