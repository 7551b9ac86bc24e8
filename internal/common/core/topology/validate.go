package topology

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
)

// Limits on a topology. With them, no sum of currents overflows an int32.
const (
	MaxCircuitAmps      = 100_000
	MaxChargerAmps      = 1_000
	MaxDepth            = 32
	MaxDepotCount       = 20_000
	MaxChargerCount     = 1_000_000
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
	depotByCharger := make(map[string]string, f.CountChargers())
	var errs invalid.List
	for index := range f.Depots {
		depot := &f.Depots[index]
		if depotIDs[depot.ID] {
			errs.AddElement("depots", index, invalid.Errorf("id", depot.ID, "duplicate depot id"))
		}
		depotIDs[depot.ID] = true
		errs.AddElement("depots", index, depot.validate(depotByCharger))
	}
	return errs.Err()
}

// Validate checks the depot. The error is an *invalid.Error and depends on the
// depot alone, so a replicated state machine may call it. Whether the time zone
// exists depends on the host; CheckTimeZone checks that.
func (d *Depot) Validate() error {
	return d.validate(make(map[string]string, len(d.Chargers)))
}

// validate adds the depot's chargers to depotByCharger.
func (d *Depot) validate(depotByCharger map[string]string) error {
	err := invalid.Join(ValidateID("id", d.ID), validateTimeZoneSyntax(d.TimeZone), ValidateLabels("labels", d.Labels),
		invalid.CheckRange("voltage", d.GetVoltage(), MinVoltage, MaxVoltage), validateResumeIDTag(d.ResumeIDTag), d.validateOfflinePercent(), d.validateSite())
	if sizeErr := d.validateSize(); sizeErr != nil {
		return invalid.Join(err, sizeErr)
	}
	circuitIndexes, circuitErr := d.indexCircuits()
	parents, treeErr := d.resolveParents(circuitIndexes)
	if treeErr == nil {
		treeErr = d.validateDepth(parents)
	}
	err = invalid.Join(err, circuitErr, treeErr, d.validateChargers(circuitIndexes, depotByCharger))
	// Sums exist only in a tree.
	if treeErr != nil {
		return err
	}
	return invalid.Join(err, d.validateFallbackSums(circuitIndexes, parents), d.validateOverloadDurations(circuitIndexes, parents))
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
	var errs invalid.List
	for index, circuit := range d.Circuits {
		errs.AddElement("circuits", index, circuit.validate())
		if _, exists := indexes[circuit.ID]; exists {
			errs.AddElement("circuits", index, invalid.Errorf("id", circuit.ID, "duplicate circuit id"))
		} else if circuit.ID != "" {
			indexes[circuit.ID] = index
		}
	}
	return indexes, errs.Err()
}

func (c *Circuit) validate() error {
	err := invalid.CheckRange("rating_amps", c.RatingAmps, 0, MaxCircuitAmps)
	if err == nil {
		err = invalid.Join(invalid.CheckRange("max_base_load_amps", c.MaxBaseLoadAmps, 0, c.RatingAmps),
			invalid.CheckRange("offline_amps", getOrDefault(c.OfflineAmps, 0), 0, c.RatingAmps))
	}
	return invalid.Join(ValidateID("id", c.ID), err, invalid.CheckRange("max_overload_percent", c.GetMaxOverloadPercent(), 0, 100),
		invalid.CheckRange("max_overload_seconds", c.MaxOverloadSeconds, 0, maxOverloadSeconds),
		invalid.CheckRange("max_export_amps", c.MaxExportAmps, 0, MaxCircuitAmps), invalid.CheckRange("meter_period_seconds", c.MeterPeriodSeconds, 0, MaxMeterPeriodSeconds))
}

// resolveParents returns the index of each circuit's parent.
func (d *Depot) resolveParents(circuitIndexes map[string]int) ([]int, error) {
	parents := make([]int, len(d.Circuits))
	rootID := ""
	var errs invalid.List
	for index, circuit := range d.Circuits {
		parent, exists := circuitIndexes[circuit.Parent]
		switch {
		case exists:
			parents[index] = parent
		case circuit.Parent != "":
			errs.AddElement("circuits", index, invalid.Errorf("parent", circuit.Parent, "depot %s has no such circuit", invalid.Shorten(d.ID)))
		case rootID != "":
			errs.AddElement("circuits", index,
				invalid.Errorf("id", circuit.ID, "has no parent, but a depot has one root and that is circuit %s", invalid.Shorten(rootID)))
		default:
			rootID, parents[index] = circuit.ID, noParent
		}
	}
	return parents, errs.Err()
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
				invalid.Errorf("parent", circuit.Parent, "forms a cycle: circuit %s is its own ancestor", invalid.Shorten(circuit.ID)))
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
	var errs invalid.List
	for index := range d.Chargers {
		charger := &d.Chargers[index]
		if otherDepotID, exists := depotByCharger[charger.ID]; exists {
			errs.AddElement("chargers", index, invalid.Errorf("id", charger.ID, "duplicate charger id; it is already in depot %s", invalid.Shorten(otherDepotID)))
		} else {
			depotByCharger[charger.ID] = d.ID
		}
		if _, exists := circuitIndexes[charger.Circuit]; !exists {
			errs.AddElement("chargers", index, invalid.Errorf("circuit", charger.Circuit, "depot %s has no such circuit", invalid.Shorten(d.ID)))
		}
		errs.AddElement("chargers", index, charger.validate())
	}
	return errs.Err()
}

func (c *Charger) validate() error {
	return invalid.Join(
		ValidateChargerID("id", c.ID),
		c.validateCurrents(),
		c.validatePhases(),
		c.validateProtocol(),
		invalid.CheckRange("settle_seconds", c.GetSettleSeconds(), 0, MaxSettleSeconds),
		invalid.CheckRange("min_pause_seconds", c.GetMinPauseSeconds(), 0, MaxMinPauseSeconds),
		invalid.CheckRange("min_increase_interval_seconds", c.GetMinIncreaseIntervalSeconds(), 0, MaxMinPauseSeconds),
		c.validateOCPP(),
	)
}

func (c *Charger) validateCurrents() error {
	minAmps := c.GetMinAmps()
	err := invalid.Join(invalid.CheckRange("max_amps", c.MaxAmps, 0, MaxChargerAmps), invalid.CheckRange("min_amps", minAmps, 0, MaxChargerAmps))
	switch {
	case err != nil:
		return err
	case c.MaxAmps < minAmps:
		return invalid.Errorf("max_amps", c.MaxAmps, "is below min_amps (%d)", minAmps)
	case c.FallbackAmps != 0 && (c.FallbackAmps < minAmps || c.FallbackAmps > c.MaxAmps):
		return invalid.Errorf("fallback_amps", c.FallbackAmps, "must be 0, or from min_amps (%d) to max_amps (%d)", minAmps, c.MaxAmps)
	}
	return nil
}

func (c *Charger) validateProtocol() error {
	if c.GetProtocol() != ProtocolNative && c.Protocol != ProtocolOCPP {
		return invalid.Errorf("protocol", c.Protocol, "must be %s or %s", ProtocolNative, ProtocolOCPP)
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
		circuit, exists := circuitIndexes[charger.Circuit]
		if !exists || charger.validate() != nil {
			continue
		}
		mask := charger.GetPhaseMask()
		for ; circuit != noParent; circuit = parents[circuit] {
			for bit := range PhaseCount {
				if mask&(1<<bit) != 0 {
					sums[circuit][bit] += charger.getUnleasedAmps()
				}
			}
		}
	}
	var errs invalid.List
	baseLoads := d.sumMaxBaseLoads(parents)
	for index, circuit := range d.Circuits {
		if circuit.validate() != nil {
			continue
		}
		if err := d.validateFallbackSum(&circuit, sums[index], baseLoads[index]); err != nil {
			errs.AddElement("circuits", index, err)
		} else {
			errs.Add(d.validateOfflineLimit(index, slices.Max(sums[index][:])+baseLoads[index]))
		}
	}
	return errs.Err()
}

// sumMaxBaseLoads returns each circuit's max_base_load_amps, or the sum over its children
// if that is more, since their load flows through it.
func (d *Depot) sumMaxBaseLoads(parents []int) []int32 {
	totals, childSums := make([]int32, len(parents)), make([]int32, len(parents))
	for range MaxDepth {
		for index, circuit := range d.Circuits {
			totals[index], childSums[index] = max(min(circuit.MaxBaseLoadAmps, circuit.RatingAmps), childSums[index]), 0
		}
		for index, parent := range parents {
			if parent != noParent {
				childSums[parent] += totals[index]
			}
		}
	}
	return totals
}

// validateFallbackSum takes the sum of each phase, and names the highest.
func (d *Depot) validateFallbackSum(c *Circuit, sums [PhaseCount]int32, baseLoadAmps int32) error {
	sum := slices.Max(sums[:])
	phase := slices.Index(sums[:], sum) + 1
	if sum > c.RatingAmps {
		return invalid.Errorf("rating_amps", c.RatingAmps, "is below the sum of fallback_amps under circuit %s, which is %d A on phase %d%s",
			invalid.Shorten(c.ID), sum, phase, d.describeUncontrolled())
	}
	if sum+c.MaxBaseLoadAmps > c.RatingAmps {
		return invalid.Errorf("max_base_load_amps", c.MaxBaseLoadAmps, "leaves %d A of rating_amps, but the sum of fallback_amps under circuit %s is %d A on phase %d%s",
			c.RatingAmps-c.MaxBaseLoadAmps, invalid.Shorten(c.ID), sum, phase, d.describeUncontrolled())
	}
	if sum+baseLoadAmps > c.RatingAmps {
		return invalid.Errorf("rating_amps", c.RatingAmps, "is below the %d A of max_base_load_amps and %d A of fallback_amps under circuit %s on phase %d%s",
			baseLoadAmps, sum, invalid.Shorten(c.ID), phase, d.describeUncontrolled())
	}
	return nil
}
