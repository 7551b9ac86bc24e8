package state

import "github.com/veltra-depots/ampgrant/internal/common/wire"

// MaxAuditedElementCount bounds the circuits, and the chargers, that one audit entry describes.
const MaxAuditedElementCount = 1_000

// recordDepotAudit records a change of a depot. A nil config is an absent depot.
func (s *State) recordDepotAudit(tokenID, depotID string, oldConfig, newConfig *wire.Depot) {
	entry := &wire.AuditEntry{TokenId: tokenID, Action: actionPutDepot, SubjectId: depotID}
	if newConfig == nil {
		entry.Action = actionDeleteDepot
	}
	if s.IsVersionAtLeast(Version2) {
		circuits := diffElements(oldConfig.GetCircuits(), newConfig.GetCircuits())
		chargers := diffElements(oldConfig.GetChargers(), newConfig.GetChargers())
		entry.PreviousDepot = replaceElements(oldConfig, circuits.previous, chargers.previous)
		entry.Depot = replaceElements(newConfig, circuits.current, chargers.current)
		entry.OmittedElementCount = uint32(circuits.getOmittedCount() + chargers.getOmittedCount())
	}
	s.appendAuditEntry(wire.AuditTierAdmin, entry, "", nil)
}

// replaceElements returns a copy of config, or nil, with other circuits and chargers.
func replaceElements(config *wire.Depot, circuits []*wire.Circuit, chargers []*wire.Charger) *wire.Depot {
	copied := config.CloneVT()
	if copied != nil {
		copied.Circuits, copied.Chargers = circuits, chargers
	}
	return copied
}

type element[E any] interface {
	comparable
	GetId() string
	EqualVT(E) bool
}

// elementDiff has both sides of the elements that were added, changed or removed.
type elementDiff[E element[E]] struct {
	previous, current []E
	changedCount      int
}

func diffElements[E element[E]](previous, current []E) *elementDiff[E] {
	var diff elementDiff[E]
	var absent E
	unmatched := make(map[string]E, len(previous))
	for _, each := range previous {
		unmatched[each.GetId()] = each
	}
	for _, each := range current {
		if old := unmatched[each.GetId()]; !each.EqualVT(old) {
			diff.addChange(old, each)
		}
		delete(unmatched, each.GetId())
	}
	for _, each := range previous {
		if unmatched[each.GetId()] != absent {
			diff.addChange(each, absent)
		}
	}
	return &diff
}

func (d *elementDiff[E]) addChange(previous, current E) {
	if d.changedCount++; d.changedCount > MaxAuditedElementCount {
		return
	}
	var absent E
	if previous != absent {
		d.previous = append(d.previous, previous)
	}
	if current != absent {
		d.current = append(d.current, current)
	}
}

func (d *elementDiff[E]) getOmittedCount() int {
	return max(0, d.changedCount-MaxAuditedElementCount)
}
