package state

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/caplog"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
	"github.com/veltra-depots/ampgrant/internal/store/core/totals"
)

// ControllerID identifies a run of a controller or site node.
type ControllerID = fleet.ControllerID

// copyShallow returns a copy that shares all but its scratch space with s. It is read-only.
func (s *State) copyShallow() *State {
	s.history.finishJobs()
	copied := *s
	copied.history, copied.resolver, copied.lookups = newHistory(s.history.trail, s.history.capLog), rulebook.Resolver{}, lookupKeys{}
	copied.slabs, copied.reusedUpdates = effectSlabs{}, nil
	copied.linkParts()
	return &copied
}

// linkParts points the parts of s to each other.
func (s *State) linkParts() {
	s.fleet.Host = partHost{s}
	s.access.Fleet = &s.fleet
	s.rules.Fleet, s.rules.Access, s.rules.Revision = &s.fleet, &s.access, &s.revision
	s.totals.Host, s.totals.Fleet, s.totals.Rules, s.totals.Revision = partHost{s}, &s.fleet, &s.rules, &s.revision
}

// partHost implements fleet.Host and totals.Host without exporting their methods from State.
type partHost struct{ *State }

func (h partHost) HasTotals() bool { return len(h.totals.Table.List) > 0 }

func (h partHost) QueueChargerMove(chargerID string) { h.queueChargerMove(chargerID) }

func (h partHost) LowerDuplicateAmps(depot *fleet.Depot, freedAmps int32, revision uint64) {
	h.totals.LowerDuplicateAmps(depot, freedAmps, revision)
}

func (h partHost) RenewSiteBudgets(depot *fleet.Depot) { h.totals.RenewSiteBudgets(depot) }

func (h partHost) ForgetEditedReports(depot *fleet.Depot, addedAmps int32) {
	h.totals.ForgetEditedReports(depot, addedAmps)
}

func (h partHost) SendBudget(revision uint64, total *totals.Total, budget *wire.Budget, phase rulebook.RulePhase) {
	h.sendBudget(revision, total, budget, phase)
}

func (h partHost) GetCapRecorder() caplog.Recorder { return h.getCapRecorder() }

func (h partHost) HasChangedLead() bool { return h.effects != nil && h.effects.hasChangedLead }

func (h partHost) IsDepotUnconfirmed(depotID string) bool { return h.isDepotUnconfirmed(depotID) }

func (h partHost) GetHold(depotID string) *wire.RestoreHold { return h.getHold(depotID) }
