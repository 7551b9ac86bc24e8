package topology

import "cmp"

// CompareUnpairedOfflineLimits is CompareOfflineLimits for the log entries before format version 6, which have no pairs of renamed circuits.
func CompareUnpairedOfflineLimits(before, after *Depot) []Loosening {
	if !after.HasOfflineLimit() {
		return nil
	}
	oldCircuits, newCircuits := before.indexCircuitsByID(), after.indexCircuitsByID()
	c := comparison{subject: "depot " + after.ID}
	c.compareOfflineLimit("offline_percent", before.OfflinePercent, after.OfflinePercent, false)
	// A circuit whose id is in only one of the two depots may have been renamed.
	highestRemovedAmps, lowestAddedAmps := int32(-1), int32(MaxCircuitAmps+1)
	for _, circuit := range before.Circuits {
		if newCircuits[circuit.ID] == nil {
			highestRemovedAmps = max(highestRemovedAmps, getOrDefault(circuit.OfflineAmps, -1))
		}
	}
	for _, circuit := range after.Circuits {
		c.subject = NameCircuit(after.ID, circuit.ID)
		old := oldCircuits[circuit.ID]
		if old == nil && circuit.OfflineAmps != nil {
			if lowestAddedAmps = min(lowestAddedAmps, *circuit.OfflineAmps); *circuit.OfflineAmps <= highestRemovedAmps {
				continue
			}
		}
		old = cmp.Or(old, &Circuit{Parent: circuit.Parent})
		c.compareOfflineLimit("offline_amps", old.OfflineAmps, circuit.OfflineAmps, before.hasOfflineLimitFrom(old.Parent, oldCircuits))
	}
	for _, circuit := range before.Circuits {
		if newCircuits[circuit.ID] == nil && getOrDefault(circuit.OfflineAmps, lowestAddedAmps) < lowestAddedAmps {
			c.subject = NameCircuit(before.ID, circuit.ID)
			c.compareOfflineLimit("offline_amps", circuit.OfflineAmps, nil, false)
		}
	}
	return c.loosenings
}
