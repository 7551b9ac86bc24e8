package meter_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

func getEnd(timeline *meter.Timeline, revision uint64) time.Duration {
	return timeline.DateReadings([]*wire.Reading{{Revision: revision}})[0].EndsAt.Sub(0)
}

func TestReadingRunsFromTheLastConfirmationBeforeIt(t *testing.T) {
	var timeline meter.Timeline
	timeline.RecordConfirmation(unit.Instant(time.Second), 10)
	timeline.RecordConfirmation(unit.Instant(2*time.Second), 20)
	assert.Negative(t, getEnd(&timeline, 10))
	assert.Equal(t, 10900*time.Millisecond, getEnd(&timeline, 20))
	assert.Equal(t, 11900*time.Millisecond, getEnd(&timeline, 21))
}

func TestNewControllerDatesReadingsByTheLeadersAges(t *testing.T) {
	var timeline meter.Timeline
	timeline.RecordAges(0, []*wire.RevisionAge{{Revision: 10, AgeMicros: 5_000_000}, {Revision: 20, AgeMicros: 1_000_000}})
	assert.Equal(t, 4800*time.Millisecond, getEnd(&timeline, 15))
	assert.Equal(t, 8880*time.Millisecond, getEnd(&timeline, 21))

	// The ages of a later stream do not disorder the controller's own samples.
	timeline.RecordConfirmation(unit.Instant(time.Second), 30)
	timeline.RecordAges(unit.Instant(2*time.Second), []*wire.RevisionAge{{Revision: 20, AgeMicros: 3_000_000}})
	assert.Equal(t, 10900*time.Millisecond, getEnd(&timeline, 31))
}

func TestLeadersAgesReplaceSamplesFromBeforeASuspend(t *testing.T) {
	var timeline meter.Timeline
	timeline.RecordConfirmation(0, 10)
	timeline.RecordAges(0, []*wire.RevisionAge{{Revision: 5, AgeMicros: 9_000_000}, {Revision: 10, AgeMicros: 5_000_000}})
	assert.Equal(t, 4800*time.Millisecond, getEnd(&timeline, 15))
}
