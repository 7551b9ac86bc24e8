package state

import (
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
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
	for _, d := range s.sortedDepots {
		if d.delegation == nil {
			continue
		}
		listed := DelegatedDepot{ID: d.id, Delegation: d.delegation}
		if d.owner != nil {
			listed.Owner = d.owner.id
		}
		depots = append(depots, listed)
	}
	return depots
}

// applySiteContacts takes no revision, since no grant depends on an outage.
func (s *State) applySiteContacts(contacts []*wire.SiteContact) {
	for _, contact := range contacts {
		target := s.depots[contact.DepotId]
		if target == nil || target.delegation == nil || target.delegation.Epoch != contact.Epoch {
			continue
		}
		if outage := contact.Outage; outage != nil {
			// The site may have heard of an edit since its last report, or not.
			outage.MaxAmps = max(outage.MaxAmps, target.getOfflineAmps())
		}
		target.delegation = target.delegation.CloneVT()
		target.delegation.Outage, s.effects.DirectoryChanged = contact.Outage, true
	}
}

// getOfflineAmps returns the root circuit's offline limit, or else its rating, or 0 for a depot that was removed.
func (d *depot) getOfflineAmps() int32 {
	config := d.decodeLayout().config
	for _, circuit := range config.GetCircuits() {
		if circuit.Parent != "" {
			continue
		}
		if amps := topology.GetOfflineLimit(circuit.RatingAmps, circuit.OfflineAmps, config.OfflinePercent); amps != nil {
			return *amps
		}
		return circuit.RatingAmps
	}
	return 0
}
