package audit

import "github.com/veltra-depots/ampgrant/internal/common/wire"

// MaxElementCount bounds the circuits, and the chargers, that one entry describes.
const MaxElementCount = 1_000

// SetDepotChange gives entry both sides of what differs in a depot. A nil config is an absent depot.
func SetDepotChange(entry *wire.AuditEntry, oldConfig, newConfig *wire.Depot) {
	circuits := diffElements(oldConfig.GetCircuits(), newConfig.GetCircuits())
	chargers := diffElements(oldConfig.GetChargers(), newConfig.GetChargers())
	entry.PreviousDepot = replaceElements(oldConfig, circuits.previous, chargers.previous)
	entry.Depot = replaceElements(newConfig, circuits.current, chargers.current)
	entry.OmittedElementCount = uint32(circuits.getOmittedCount() + chargers.getOmittedCount())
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
	if d.changedCount++; d.changedCount > MaxElementCount {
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
	return max(0, d.changedCount-MaxElementCount)
}
