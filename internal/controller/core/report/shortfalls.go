package report

import (
	"cmp"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// shortfallReportInterval is the most that a takeover loses of a night's totals.
const shortfallReportInterval = 10 * time.Second

// Supply says whether a charger's vehicle gets less than it needs.
type Supply struct {
	// Handle is a small number that identifies the charger throughout the epoch.
	Handle              int
	IsPaused, IsLimited bool
}

// shortfallCounter has this epoch's totals of the latest night.
type shortfallCounter struct {
	date string
	// chargers is by Supply.Handle, so it outlasts edits.
	chargers  []shortfall
	observed  time.Duration
	sampledAt unit.StoreTime
	// confirmedAt is sampledAt by the owner's clock.
	confirmedAt unit.Instant

	// isUnsaved is set until a committed write has carried the latest sample. That is the
	// write with writeNumber, unless that is 0.
	isUnsaved   bool
	writeNumber uint64
	reportedAt  unit.StoreTime
}

type shortfall struct {
	chargerID       string
	paused, limited stateDuration
	// vacancyStart is that of the latest vacancy that has been subtracted.
	vacancyStart unit.Instant
}

// stateDuration is the time that a vehicle has spent in one state.
type stateDuration struct {
	total time.Duration
	// The samples from start to end are the latest that have followed each other in that state.
	start, end unit.Instant
}

func (d *stateDuration) addSample(previousAt, now unit.Instant, elapsed time.Duration) {
	if d.end != previousAt || d.total == 0 {
		d.start = now.Add(-elapsed)
	}
	d.total, d.end = d.total+elapsed, now
}

func (d *stateDuration) subtractInterval(start, end unit.Instant) {
	if start, end = max(start, d.start), min(end, d.end); start < end {
		d.total, d.start = max(d.total-end.Sub(start), 0), end
	}
}

// subtractVacancy corrects the samples that have had the last known vehicle of a cut-off charger. It takes
// each vacancy only once, because the next vehicle may wait for current before it has a session.
func (s *shortfall) subtractVacancy(start, end unit.Instant) {
	if start != s.vacancyStart && start != unit.DistantPast && start < end {
		s.vacancyStart = start
		s.paused.subtractInterval(start, end)
		s.limited.subtractInterval(start, end)
	}
}

// sampleShortfalls counts each vehicle's present state for the time since the last sample.
func (h *History) sampleShortfalls(d *Depot) {
	c := &h.shortfalls
	elapsed := h.observedUntil.Sub(max(c.sampledAt, h.observedFrom))
	c.sampledAt = h.observedUntil
	date, isNight := caphistory.FindNight(h.observedUntil.ToTime().In(cmp.Or(d.Calendar.Location, time.UTC)))
	if !isNight || elapsed <= 0 {
		return
	}
	if date != c.date {
		c.date, c.chargers, c.observed = date, nil, 0
	}
	c.observed, c.isUnsaved, c.writeNumber = c.observed+elapsed, true, 0
	previousAt := c.confirmedAt
	c.confirmedAt = d.Clock.GetConfirmedAt()
	for index := range d.Layout.Chargers {
		s := d.Chargers.GetSupply(index)
		if !s.IsPaused && !s.IsLimited && (s.Handle >= len(c.chargers) || c.chargers[s.Handle].chargerID == "") {
			continue
		}
		c.chargers = append(c.chargers, make([]shortfall, max(s.Handle+1-len(c.chargers), 0))...)
		total := &c.chargers[s.Handle]
		total.subtractVacancy(d.Chargers.GetVacancy(index))
		if total.chargerID = d.Layout.Chargers[index].ID; s.IsPaused {
			total.paused.addSample(previousAt, c.confirmedAt, elapsed)
		} else if s.IsLimited {
			total.limited.addSample(previousAt, c.confirmedAt, elapsed)
		}
	}
}

// buildTotals returns nil unless the write with this number should carry the totals.
func (c *shortfallCounter) buildTotals(storeTime unit.StoreTime, writeNumber uint64) []*wire.NightTotals {
	if !c.isUnsaved || storeTime.Sub(c.reportedAt).Abs() < shortfallReportInterval {
		return nil
	}
	c.reportedAt, c.writeNumber = storeTime, writeNumber
	roundToSeconds := func(duration time.Duration) uint32 { return uint32(duration.Round(time.Second) / time.Second) }
	list := &wire.ShortfallList{ObservedSeconds: roundToSeconds(c.observed)}
	values := make([]wire.Shortfall, len(c.chargers))
	for handle, total := range c.chargers {
		value := &values[handle]
		value.ChargerId, value.PausedSeconds, value.LimitedSeconds = total.chargerID, roundToSeconds(total.paused.total), roundToSeconds(total.limited.total)
		if value.PausedSeconds+value.LimitedSeconds > 0 {
			list.Chargers = append(list.Chargers, value)
		}
	}
	return []*wire.NightTotals{{Date: c.date, Shortfalls: caphistory.EncodeShortfalls(list)}}
}

func (c *shortfallCounter) resolveWrite(number uint64) {
	c.isUnsaved = c.isUnsaved && number != c.writeNumber
}
