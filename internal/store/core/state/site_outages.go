package state

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// DelegatedDepot is a depot with an open delegation.
type DelegatedDepot struct {
	ID string
	// Owner is the zero value while the delegation awaits its closure.
	Owner      ControllerID
	Delegation *wire.Delegation
}

// ListDelegatedDepots returns them in id order. It is read-only.
func (s *State) ListDelegatedDepots() (depots []DelegatedDepot) {
	for _, d := range s.fleet.SortedDepots {
		if d.Delegation == nil {
			continue
		}
		listed := DelegatedDepot{ID: d.ID, Delegation: d.Delegation}
		if d.Owner != nil {
			listed.Owner = d.Owner.ID
		}
		depots = append(depots, listed)
	}
	return depots
}

// ListSiteDepots is ListDelegatedDepots, with the depots that have site_node and no open delegation. Those have only an ID. It is read-only.
func (s *State) ListSiteDepots() []DelegatedDepot {
	depots := s.ListDelegatedDepots()
	for _, d := range s.fleet.SortedDepots {
		if d.Delegation == nil && d.Summary != nil && d.AllowsSite() {
			depots = append(depots, DelegatedDepot{ID: d.ID})
		}
	}
	return depots
}

// applySiteContacts takes no revision. Only the next division of the totals depends on an outage.
func (s *State) applySiteContacts(contacts []*wire.SiteContact) {
	for _, contact := range contacts {
		target := s.fleet.Depots[contact.DepotId]
		if target == nil || target.Delegation == nil || target.Delegation.Epoch != contact.Epoch {
			continue
		}
		if outage := contact.Outage; outage != nil {
			// The site may have heard of an edit since its last report, or not.
			outage.MaxAmps = max(outage.MaxAmps, target.GetOfflineAmps())
			if bounds := target.GetSiteBounds(); bounds != nil && target.Summary != nil && !s.isReplaying(migrate.OutagesOmitUnlimitedLoads) {
				// The site lowers the other chargers to fit its limit, but neither the base load nor those that follow no limit.
				outage.MaxAmps = max(outage.MaxAmps, target.Loads.BaseLoadAmps+bounds.OfflineAmps, target.ComputeWorstCaseBaseLoad()+target.SumUnlimitedAmps(nil))
			}
		}
		target.Delegation = target.Delegation.CloneVT()
		target.Delegation.Outage, s.effects.DirectoryChanged = contact.Outage, true
		s.totals.NoteOutageChange(target)
	}
}
