package reconciler

import (
	"cmp"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// shortfallReportInterval is the most that a takeover loses of a night's totals.
const shortfallReportInterval = 10 * time.Second

// shortfallCounter has this epoch's totals of the latest night.
type shortfallCounter struct {
	date string
	// chargers is by Handle, so it outlasts edits.
	chargers  []shortfall
	observed  time.Duration
	sampledAt unit.StoreTime

	// isUnsaved is set until a committed write has carried the latest sample. That is the
	// write with writeNumber, unless that is 0.
	isUnsaved   bool
	writeNumber uint64
	reportedAt  unit.StoreTime
}

type shortfall struct {
	chargerID       string
	paused, limited time.Duration
}

// sampleShortfalls counts each vehicle's present state for the time since the last sample.
func (r *Reconciler) sampleShortfalls() {
	h, c := &r.history, &r.history.shortfalls
	elapsed := h.observedUntil.Sub(max(c.sampledAt, h.observedFrom))
	c.sampledAt = h.observedUntil
	date, isNight := caphistory.FindNight(h.observedUntil.ToTime().In(cmp.Or(r.schedule.calendar.Location, time.UTC)))
	if !isNight || elapsed <= 0 {
		return
	}
	if date != c.date {
		c.date, c.chargers, c.observed = date, nil, 0
	}
	c.chargers = append(c.chargers, make([]shortfall, len(r.handles)-len(c.chargers))...)
	c.observed, c.isUnsaved, c.writeNumber = c.observed+elapsed, true, 0
	for index := range r.chargers {
		progress := r.chargers[index].progress
		demand := progress.Demand
		config, total := &r.layout.Chargers[index], &c.chargers[r.chargers[index].handle]
		if demand.MaxAmps == 0 && !progress.HasStrandedVehicle || config.Draining {
			continue
		}
		limitAmps, _ := r.describeSteps(r.clock.GetConfirmedAt(), index)
		neededAmps := min(demand.MaxAmps, config.MaxAmps)
		// The ledger counts on the end of a lease only for a trusted clock, but every OCPP charger has one.
		if r.clock.GetConfirmedAt() >= progress.ReportedUntil {
			limitAmps = min(limitAmps, progress.Reported.FallbackAmps)
		}
		if v := r.chargers[index].vehicle; v != nil {
			neededAmps = v.GetNeededAmps(neededAmps)
		}
		total.chargerID = config.ID
		if limitAmps < max(demand.MinAmps, 1) || progress.HasStrandedVehicle {
			total.paused += elapsed
		} else if limitAmps < neededAmps {
			total.limited += elapsed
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
		value.ChargerId, value.PausedSeconds, value.LimitedSeconds = total.chargerID, roundToSeconds(total.paused), roundToSeconds(total.limited)
		if value.PausedSeconds+value.LimitedSeconds > 0 {
			list.Chargers = append(list.Chargers, value)
		}
	}
	return []*wire.NightTotals{{Date: c.date, Shortfalls: caphistory.EncodeShortfalls(list)}}
}

func (c *shortfallCounter) resolveWrite(number uint64) {
	c.isUnsaved = c.isUnsaved && number != c.writeNumber
}
