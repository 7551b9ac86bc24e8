package accounting

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

func TestStatusIsDatedByTheChargersClock(t *testing.T) {
	start := unit.Instant(0).Add(time.Hour)
	first := statusTime{}.advance(start, &chargerpb.Status{BootId: 1, Clock: time.Minute.Microseconds()})
	assert.Equal(t, start, first.sentAt)

	for name, test := range map[string]struct {
		bootID                    uint64
		clock, received, expected time.Duration
	}{
		"it has waited for a paused owner":  {1, 10 * time.Second, 40 * time.Second, 10200 * time.Millisecond},
		"it was faster than the first":      {1, 10 * time.Second, 9 * time.Second, 9 * time.Second},
		"the charger's clock is 1% slow":    {1, 99 * time.Second, 100 * time.Second, 100 * time.Second},
		"the charger has rebooted":          {2, 10 * time.Second, 40 * time.Second, 40 * time.Second},
		"the charger's clock has gone back": {1, -10 * time.Second, 40 * time.Second, 40 * time.Second},
	} {
		status := &chargerpb.Status{BootId: test.bootID, Clock: (time.Minute + test.clock).Microseconds()}
		assert.Equal(t, start.Add(test.expected), first.advance(start.Add(test.received), status).sentAt, name)
	}
}

// A paused owner reads the first Statuses of a boot at 100 s. Those of another boot say nothing of them.
func TestLaterStatusDatesTheUnreportedReadings(t *testing.T) {
	var c Collector
	now, boot := unit.Instant(0).Add(100*time.Second), time.Hour.Microseconds()
	running := &chargerpb.Session{Id: 1, StartedAt: boot}
	ended := &chargerpb.Session{Id: 1, StartedAt: boot, EndedAt: boot + 10e6, EnergyWh: 50}
	for _, status := range []*chargerpb.Status{
		{BootId: 1, Clock: boot, Connectors: []*chargerpb.Connector{{Id: 1, Session: running}}},
		{BootId: 1, Clock: boot + 10e6, Connectors: []*chargerpb.Connector{{Id: 1, EndedSessions: []*chargerpb.Session{ended}}}},
		{BootId: 1, Clock: boot + 15e6, Connectors: []*chargerpb.Connector{{Id: 1, EndedSessions: []*chargerpb.Session{ended}}}},
		{BootId: 2, Clock: boot + 90e6, Connectors: []*chargerpb.Connector{{Id: 1}}},
	} {
		c.RecordStatus(now, Charger{ID: "a", MaxWatts: 22_000}, status, func([]byte) string { return "" })
	}
	readings := c.Collect(Sample{Now: now, StoreTime: unit.StoreTime(100e6)}, Final).Connectors[0].Readings
	assert.InDeltaSlice(t, []int64{85e6, 85e6, 95e6}, []int64{readings[0].Start, readings[1].Start, readings[1].UnixMicros}, 0.4e6)
}
