package roster

import (
	"maps"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// completionLifetime keeps the calibration to one night.
const completionLifetime = 12 * time.Hour

// memory is what one plan tells the next. A new owner has none, so it has only the sessions that the chargers still report.
type memory struct {
	// sessions has each departure's sessions in time order, by departure id. Each has only its own energy, and is never modified.
	sessions map[string][]*stay
	// unscheduled has those without a departure in the same way, by vehicle id, while they can be continued. Several vehicles may share a tag that is not registered.
	unscheduled map[string][]*stay
	// completions is by stay id.
	completions map[string]completion
	// models has the lowest power for each ampere that was measured.
	models map[vehicleModel]int64
}

type completion struct {
	chargeplan.Completion
	recordedAt unit.StoreTime
}

func (d *depot) getPreviousMemory() memory {
	if d.Previous == nil {
		return memory{}
	}
	return d.Previous.memory
}

func (d *depot) recordCompletions() {
	d.memory.completions = map[string]completion{}
	for id, c := range d.getPreviousMemory().completions {
		if d.Now.Sub(c.recordedAt).Abs() < completionLifetime {
			d.memory.completions[id] = c
		}
	}
	for _, s := range d.stays {
		switch known, isKnown := d.memory.completions[s.id]; {
		case !s.hasStopped || s.getFullness() != full && (!s.hasDrawnUntilStop || !s.wasSuspended): // A driver or a fault may have stopped it.
			delete(d.memory.completions, s.id)
		case !isKnown || known.DeliveredWh != s.deliveredWh || known.DeclaredWh != s.declaredWh:
			d.memory.completions[s.id] = completion{chargeplan.Completion{DeclaredWh: s.declaredWh, DeliveredWh: s.deliveredWh}, d.Now}
		}
	}
}

func (m memory) listCompletions() (completions []chargeplan.Completion) {
	for _, id := range slices.Sorted(maps.Keys(m.completions)) {
		completions = append(completions, m.completions[id].Completion)
	}
	return completions
}
