package topology

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
)

// Limits on a topology. With them, no sum of currents overflows an int32.
const (
	MaxCircuitAmps      = 100_000
	MaxChargerAmps      = 1_000
	MaxDepth            = 32
	MaxDepotCount       = 20_000
	MaxCircuitsPerDepot = 10_000
	MaxChargersPerDepot = 10_000
	MaxSettleSeconds    = 120
	MaxMinPauseSeconds  = 3_600
	// MinVoltage is high enough to catch a value in kilovolts, which would multiply
	// every cap in watts.
	MinVoltage = 100
	MaxVoltage = 1_000
)

// noParent is the parent index of the root circuit.
const noParent = -1

// Validate checks every depot, and that depot and charger ids are unique in the
// fleet. The error is an *invalid.Error and depends on the fleet alone.
func (f *Fleet) Validate() error {
	if len(f.Depots) > MaxDepotCount {
		return invalid.Errorf("depots", "", "has %d depots; the limit is %d", len(f.Depots), MaxDepotCount)
	}
	depotIDs := make(map[string]bool, len(f.Depots))
	depotByCharger := make(map[string]string)
	for index := range f.Depots {
		depot := &f.Depots[index]
		if depotIDs[depot.ID] {
			return invalid.PrefixElement("depots", index, invalid.Errorf("id", depot.ID, "duplicate depot id"))
		}
		depotIDs[depot.ID] = true
		if err := depot.validate(depotByCharger); err != nil {
			return invalid.PrefixElement("depots", index, err)
		}
	}
	return nil
}

// Validate checks the depot. The error is an *invalid.Error and depends on the
// depot alone, so a replicated state machine may call it. Whether the time zone
// exists depends on the host; CheckTimeZone checks that.
func (d *Depot) Validate() error {
	return d.validate(make(map[string]string, len(d.Chargers)))
}

// validate adds the depot's chargers to depotByCharger.
func (d *Depot) validate(depotByCharger map[string]string) error {
	err := cmp.Or(ValidateID("id", d.ID), validateTimeZoneSyntax(d.TimeZone), ValidateLabels("labels", d.Labels),
		invalid.CheckRange("voltage", d.GetVoltage(), MinVoltage, MaxVoltage), d.validateSize())
	if err != nil {
		return err
	}
	circuitIndexes, err := d.indexCircuits()
	if err != nil {
		return err
	}
	parents, err := d.resolveParents(circuitIndexes)
	if err != nil {
		return err
	}
	if err := d.validateDepth(parents); err != nil {
		return err
	}
	if err := d.validateChargers(circuitIndexes, depotByCharger); err != nil {
		return err
	}
	return d.validateFallbackSums(circuitIndexes, parents)
}

func (d *Depot) validateSize() error {
	switch {
	case len(d.Circuits) == 0:
		return invalid.Errorf("circuits", "", "a depot needs at least one circuit")
	case len(d.Circuits) > MaxCircuitsPerDepot:
		return invalid.Errorf("circuits", "", "has %d circuits; the limit is %d", len(d.Circuits), MaxCircuitsPerDepot)
	case len(d.Chargers) > MaxChargersPerDepot:
		return invalid.Errorf("chargers", "", "has %d chargers; the limit is %d", len(d.Chargers), MaxChargersPerDepot)
	}
	return nil
}

func (d *Depot) indexCircuits() (map[string]int, error) {
	indexes := make(map[string]int, len(d.Circuits))
	for index, circuit := range d.Circuits {
		err := cmp.Or(ValidateID("id", circuit.ID), invalid.CheckRange("rating_amps", circuit.RatingAmps, 0, MaxCircuitAmps),
			invalid.CheckRange("max_base_load_amps", circuit.MaxBaseLoadAmps, 0, circuit.RatingAmps))
		if _, exists := indexes[circuit.ID]; exists {
			err = invalid.Errorf("id", circuit.ID, "duplicate circuit id")
		}
		if err != nil {
			return nil, invalid.PrefixElement("circuits", index, err)
		}
		indexes[circuit.ID] = index
	}
	return indexes, nil
}

// resolveParents returns the index of each circuit's parent.
func (d *Depot) resolveParents(circuitIndexes map[string]int) ([]int, error) {
	parents := make([]int, len(d.Circuits))
	rootID := ""
	for index, circuit := range d.Circuits {
		parent, exists := circuitIndexes[circuit.Parent]
		switch {
		case exists:
			parents[index] = parent
		case circuit.Parent != "":
			return nil, invalid.PrefixElement("circuits", index,
				invalid.Errorf("parent", circuit.Parent, "depot %s has no such circuit", d.ID))
		case rootID != "":
			return nil, invalid.PrefixElement("circuits", index,
				invalid.Errorf("id", circuit.ID, "has no parent, but a depot has one root and that is circuit %s", rootID))
		default:
			rootID, parents[index] = circuit.ID, noParent
		}
	}
	return parents, nil
}

// validateDepth checks that every circuit reaches the root within MaxDepth
// levels, which also rules out cycles and a missing root.
func (d *Depot) validateDepth(parents []int) error {
	for index := range parents {
		ancestor := index
		for level := 0; level < MaxDepth && ancestor != noParent; level++ {
			ancestor = parents[ancestor]
		}
		if ancestor == noParent {
			continue
		}
		if member := findCycle(parents, index); member != noParent {
			circuit := d.Circuits[member]
			return invalid.PrefixElement("circuits", member,
				invalid.Errorf("parent", circuit.Parent, "forms a cycle: circuit %s is its own ancestor", circuit.ID))
		}
		return invalid.PrefixElement("circuits", index,
			invalid.Errorf("parent", d.Circuits[index].Parent, "exceeds the depth limit of %d circuits", MaxDepth))
	}
	return nil
}

// findCycle returns the first circuit that repeats among start and its
// ancestors, or noParent.
func findCycle(parents []int, start int) int {
	visited := make([]bool, len(parents))
	index := start
	for index != noParent && !visited[index] {
		visited[index] = true
		index = parents[index]
	}
	return index
}

func (d *Depot) validateChargers(circuitIndexes map[string]int, depotByCharger map[string]string) error {
	for index := range d.Chargers {
		charger := &d.Chargers[index]
		err := charger.validate()
		if otherDepotID, exists := depotByCharger[charger.ID]; exists {
			err = invalid.Errorf("id", charger.ID, "duplicate charger id; it is already in depot %s", otherDepotID)
		} else if _, exists := circuitIndexes[charger.Circuit]; !exists {
			err = invalid.Errorf("circuit", charger.Circuit, "depot %s has no such circuit", d.ID)
		}
		if err != nil {
			return invalid.PrefixElement("chargers", index, err)
		}
		depotByCharger[charger.ID] = d.ID
	}
	return nil
}

func (c *Charger) validate() error {
	minAmps := c.GetMinAmps()
	err := cmp.Or(
		ValidateID("id", c.ID),
		invalid.CheckRange("max_amps", c.MaxAmps, 0, MaxChargerAmps),
		invalid.CheckRange("min_amps", minAmps, 0, MaxChargerAmps),
		invalid.CheckRange("settle_seconds", c.GetSettleSeconds(), 0, MaxSettleSeconds),
		invalid.CheckRange("min_pause_seconds", c.GetMinPauseSeconds(), 0, MaxMinPauseSeconds),
		c.validatePhases(),
		c.validateOCPP(),
	)
	switch {
	case err != nil:
		return err
	case c.GetProtocol() != ProtocolNative && c.Protocol != ProtocolOCPP:
		return invalid.Errorf("protocol", c.Protocol, "must be %s or %s", ProtocolNative, ProtocolOCPP)
	case c.MaxAmps < minAmps:
		return invalid.Errorf("max_amps", c.MaxAmps, "is below min_amps (%d)", minAmps)
	case c.FallbackAmps != 0 && (c.FallbackAmps < minAmps || c.FallbackAmps > c.MaxAmps):
		return invalid.Errorf("fallback_amps", c.FallbackAmps, "must be 0, or from min_amps (%d) to max_amps (%d)", minAmps, c.MaxAmps)
	}
	return nil
}

func (c *Charger) validatePhases() error {
	if c.Phases != nil && len(c.Phases) == 0 {
		return invalid.Errorf("phases", c.Phases, "must list at least one phase; omit it for all three")
	}
	for index, phase := range c.Phases {
		if phase < 1 || phase > PhaseCount || slices.Contains(c.Phases[:index], phase) {
			return invalid.Errorf("phases", c.Phases, "must list distinct phases from 1 to %d", PhaseCount)
		}
	}
	return nil
}

// validateFallbackSums checks that every circuit carries its chargers' fallbacks
// beside its base load.
func (d *Depot) validateFallbackSums(circuitIndexes map[string]int, parents []int) error {
	sums := make([][PhaseCount]int32, len(d.Circuits))
	for index := range d.Chargers {
		charger := &d.Chargers[index]
		mask := charger.GetPhaseMask()
		for circuit := circuitIndexes[charger.Circuit]; circuit != noParent; circuit = parents[circuit] {
			for bit := range PhaseCount {
				if mask&(1<<bit) != 0 {
					sums[circuit][bit] += charger.getUnleasedAmps()
				}
			}
		}
	}
	for index, circuit := range d.Circuits {
		for bit, sum := range sums[index] {
			if sum > circuit.RatingAmps {
				return invalid.PrefixElement("circuits", index, invalid.Errorf("rating_amps", circuit.RatingAmps,
					"is below the sum of fallback_amps under circuit %s, which is %d A on phase %d%s", circuit.ID, sum, bit+1, d.describeUncontrolled()))
			}
			if sum+circuit.MaxBaseLoadAmps > circuit.RatingAmps {
				return invalid.PrefixElement("circuits", index, invalid.Errorf("max_base_load_amps", circuit.MaxBaseLoadAmps,
					"leaves %d A of rating_amps, but the sum of fallback_amps under circuit %s is %d A on phase %d%s",
					circuit.RatingAmps-circuit.MaxBaseLoadAmps, circuit.ID, sum, bit+1, d.describeUncontrolled()))
			}
		}
	}
	return nil
}
