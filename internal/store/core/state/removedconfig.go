package state

import "github.com/veltra-depots/ampgrant/internal/common/wire"

// A removed depot keeps its circuits, labels, voltage and time zone until it has drained. To its
// owner and to every rule, it is a depot from which only the chargers were removed.

func cloneWithoutChargers(config *wire.Depot) *wire.Depot {
	clone := config.CloneVT()
	clone.Chargers = nil
	return clone
}

// recoverRemovedConfigs migrates the depots that were removed before Version4 and have not drained.
// Their labels are in the cap history, and their other fields in the removed elements.
func (s *State) recoverRemovedConfigs() {
	configs := map[string]*wire.Depot{}
	for _, entry := range s.removed {
		if depot := s.depots[entry.Id]; depot != nil && depot.summary == nil {
			configs[entry.Id] = cloneWithoutChargers(entry)
		}
	}
	for data := range s.capHistory.getLog(spanClass, false).all() {
		if record := decodeMessage(data, &wire.CapRecord{}); configs[record.DepotId] != nil {
			configs[record.DepotId].Labels = record.Span.GetLabels()
		}
	}
	for _, config := range getSortedValues(configs) {
		layout := s.depots[config.Id].decodeLayout()
		layout.removedConfig = config
		layout.saveLayout()
		s.scheduleDepotRules(layout)
		s.totals.noteTopologyChange()
		s.capHistory.invalidateDepotSpans()
	}
}
