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

// memory is what one plan tells the next. A new owner has none, which costs only precision.
type memory struct {
	// matched has the latest state of each departure's vehicle, by departure id, until the departure has passed.
	matched map[string]*stay
	// completions is by stay id.
	completions map[string]completion
}

type completion struct {
	chargeplan.Completion
	recordedAt unit.StoreTime
}

func (d *depot) updateMemory() {
	m := memory{map[string]*stay{}, map[string]completion{}}
	var previous memory
	if d.Previous != nil {
		previous = d.Previous.memory
	}
	for id, s := range previous.matched {
		if s.leavesAt > d.Now {
			m.matched[id] = d.completeStay(s)
		}
	}
	for id, c := range previous.completions {
		if d.Now.Sub(c.recordedAt).Abs() < completionLifetime {
			m.completions[id] = c
		}
	}
	for _, s := range d.stays {
		// A limit of 0 A hides that the vehicle has stopped by itself.
		known, isKnown := m.completions[s.id]
		s.hasStopped = s.hasStopped || isKnown && known.DeliveredWh == s.deliveredWh && s.hasDelivered(fullPercent)
		switch {
		case !s.hasStopped:
			delete(m.completions, s.id)
		case !isKnown || known.DeliveredWh != s.deliveredWh || known.DeclaredWh != s.declaredWh:
			m.completions[s.id] = completion{chargeplan.Completion{DeclaredWh: s.declaredWh, DeliveredWh: s.deliveredWh}, d.Now}
		}
		if s.departure != nil {
			m.matched[s.departure.Id] = s
		}
	}
	d.memory = m
}

// completeStay returns a copy of an earlier plan's stay, with the energy that it has had since.
func (d *depot) completeStay(previous *stay) *stay {
	s := *previous
	if !s.isPlugged || d.Previous.Layout != d.Layout {
		s.isPlugged = false
		return &s
	}
	c := &d.Chargers[s.charger]
	if s.isPlugged = false; s.connectorID == 0 && !c.wasDemanding {
		s.deliveredWh = max(s.deliveredWh, clampEnergy(c.energyWh))
	}
	for _, report := range c.Connectors {
		for _, ended := range report.EndedSessions {
			if uint32(report.Id) == s.connectorID && ended.GetId() == s.sessionID {
				s.deliveredWh = max(s.deliveredWh, clampEnergy(ended.GetEnergyWh()))
			}
		}
	}
	return &s
}

func (m memory) listCompletions() (completions []chargeplan.Completion) {
	for _, id := range slices.Sorted(maps.Keys(m.completions)) {
		completions = append(completions, m.completions[id].Completion)
	}
	return completions
}
