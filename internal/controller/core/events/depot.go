package events

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/report"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// maxCapCount bounds the caps of one depot and tier whose enforcement is followed.
const maxCapCount = 1000

// ObserveCondition reports a condition once two rounds in a row have had it, so that a takeover or a cut in progress is no event.
func (t *Tracker) ObserveCondition(storeTime unit.StoreTime, summary *wire.DepotSummary) {
	condition, previous := summary.GetCondition(), t.condition
	if t.condition = condition; condition != previous {
		return
	}
	if condition == wire.ConditionOK {
		condition = ""
	}
	t.StartRound(wire.DepotEvent_KIND_CONDITION, storeTime).Observe(Subject{}, State{Name: condition})
}

// ObserveRisks takes a complete forecast. The vehicles in isUnconfirmed keep the states that an earlier owner has reported.
func (t *Tracker) ObserveRisks(storeTime unit.StoreTime, readiness *wire.DepotReadiness, isUnconfirmed map[*wire.VehicleReadiness]bool) {
	round, isComplete := t.StartRound(wire.DepotEvent_KIND_RISK, storeTime), len(isUnconfirmed) == 0
	for _, vehicle := range readiness.Vehicles {
		// A departure stays the same subject when its vehicle arrives.
		subject := Subject{DepartureID: vehicle.DepartureId}
		if vehicle.DepartureId == "" {
			subject = Subject{ID: vehicle.ChargerId, ConnectorID: vehicle.ConnectorId}
		}
		switch {
		case isUnconfirmed[vehicle]:
			round.Retain(subject)
		case vehicle.ShortfallWh != 0:
			state := State{Name: vehicle.ShortfallReason, vehicleID: vehicle.VehicleId, chargerID: vehicle.ChargerId}
			if event := round.Observe(subject, state); event != nil {
				event.VehicleId, event.Text, event.ShortfallWh, event.DepartureUnixMicros = vehicle.VehicleId, vehicle.ShortfallReason, vehicle.ShortfallWh, vehicle.DepartureUnixMicros
				event.PluggedChargerId = vehicle.ChargerId
			}
		case !isComplete && !round.isCompleted: // Nothing else would end a risk that an earlier owner has reported.
			round.Observe(subject, State{})
		}
	}
	if round.Finish(); isComplete {
		round.Complete()
	}
}

// HasPendingCaps reports whether the latest call of ObserveCaps has seen one that is not enforced.
func (t *Tracker) HasPendingCaps() bool {
	return len(t.pendingVersions) > 0
}

// ObserveCaps judges the active safety and utility caps. One is blocked if it was not enforced in the previous call
// either. Totals are left to the store, which alone knows whether they hold. A new cap beyond maxCapCount is a gap.
// The store's clock must be known.
func (t *Tracker) ObserveCaps(storeTime unit.StoreTime, view *report.View) {
	round, pendingVersions, isComplete := t.StartRound(wire.DepotEvent_KIND_ENFORCEMENT, storeTime), map[string]uint64{}, true
	capCounts, omittedVersion := map[string]int{}, t.omittedVersion
	for _, rule := range view.Policy.ListRules() {
		if !rule.HasCapHistory() || rule.IsTotal() || rule.IsBudget() {
			continue
		}
		if capCounts[rule.Tier]++; capCounts[rule.Tier] > maxCapCount {
			omittedVersion = max(omittedVersion, rule.Version)
			continue
		}
		subject, state := Subject{ID: rule.Id}, State{Name: "enforced", Instance: rule.Version}
		isEnforced, excessAmps := view.CheckActiveRule(rule)
		if !isEnforced {
			state.Name, pendingVersions[rule.Id] = "blocked", rule.Version
		}
		if !isEnforced && t.pendingVersions[rule.Id] != rule.Version {
			round.Retain(subject)
			isComplete = false
		} else if event := round.Observe(subject, state); event != nil {
			event.ExcessAmps, event.Tier = int32(excessAmps), rule.Tier
		}
	}
	if round.Finish(); isComplete {
		round.Complete()
	}
	if omittedVersion > t.omittedVersion {
		t.queueState(wire.DepotEvent_KIND_GAP, storeTime, Subject{}, State{})
	}
	t.pendingVersions, t.omittedVersion = pendingVersions, omittedVersion
}
