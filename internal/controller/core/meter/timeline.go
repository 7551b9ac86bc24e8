// Package meter decides which readings of a depot's base load are valid, and until when.
//
// Readings pass through the store, which orders them and hands them to the next
// owner. Their age is measured on the controller's monotonic clock (S17).
package meter

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// minSampleInterval bounds a timeline's length, and is the most by which that shortens a reading.
const minSampleInterval = 20 * time.Millisecond

// Timeline tells how long ago the store saved a revision at most. One serves all depots
// of a controller, so it also dates the readings that come with a takeover.
type Timeline struct {
	samples []sample // Oldest first.
}

// sample says that the store saved every revision above this one after startedAt.
type sample struct {
	revision  unit.Revision
	startedAt unit.Instant
}

// RecordConfirmation takes the store's revision at a confirmation that was requested at startedAt.
func (t *Timeline) RecordConfirmation(startedAt unit.Instant, revision unit.Revision) {
	if count := len(t.samples); count > 0 && startedAt.Sub(t.samples[count-1].startedAt) < minSampleInterval {
		return
	}
	t.samples = append(t.samples, sample{revision, startedAt})
	for startedAt.Sub(t.samples[0].startedAt) > wire.ReadingDuration {
		t.samples = t.samples[1:]
	}
}

// RecordAges takes the ages that the store's leader measured after openedAt. Its clock
// may be 1% slow, and the controller's 1% fast.
func (t *Timeline) RecordAges(openedAt unit.Instant, ages []*wire.RevisionAge) {
	// After a suspend, the controller's own samples seem too recent. It needs them only under a new leader.
	if len(ages) > 0 && ages[0].AgeMicros >= (wire.ReadingDuration-renewalLead).Microseconds() {
		t.samples = nil
	}
	for _, age := range ages {
		t.RecordConfirmation(openedAt.Add(-time.Duration(age.AgeMicros)*time.Microsecond/100*102), unit.Revision(age.Revision))
	}
}

// DateReadings returns the readings with the times at which they end.
func (t *Timeline) DateReadings(stored []*wire.Reading) (readings []Reading) {
	// The controller's clock may be 1% slow.
	const duration = wire.ReadingDuration / 100 * 99
	for _, reading := range stored {
		readings = append(readings, Reading{Reading: reading, EndsAt: t.findStart(unit.Revision(reading.Revision)).Add(duration)})
	}
	return readings
}

// findStart returns an instant before the store saved revision, or unit.DistantPast.
func (t *Timeline) findStart(revision unit.Revision) unit.Instant {
	for _, s := range slices.Backward(t.samples) {
		if s.revision < revision {
			return s.startedAt
		}
	}
	return unit.DistantPast
}
