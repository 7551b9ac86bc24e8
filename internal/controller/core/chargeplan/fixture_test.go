package chargeplan_test

import (
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// fullHourWh is the energy of an hour at 16 A on three phases.
const fullHourWh = 16 * 3 * 230

var now = unit.StoreTime(time.Date(2027, time.January, 11, 20, 0, 0, 0, time.UTC).UnixMicro())

func getTime(hours float64) unit.StoreTime { return now.Add(time.Duration(hours * float64(time.Hour))) }

// van is a vehicle on a charger of 16 A that needs chargingHours at that current.
type van struct {
	chargingHours, departureHours float64
}

func newDepot(rootAmps int32, chargerCount int) *topology.Depot {
	depot := &topology.Depot{ID: "depot", Circuits: []topology.Circuit{{ID: "root", RatingAmps: rootAmps}}}
	for index := range chargerCount {
		depot.Chargers = append(depot.Chargers, topology.Charger{ID: fmt.Sprintf("c%02d", index), Circuit: "root", MaxAmps: 16})
	}
	return depot
}

// newSnapshot plugs the vans into the depot's first chargers. Their targets are below the taper.
func newSnapshot(depot *topology.Depot, vans ...van) *chargeplan.Snapshot {
	s := &chargeplan.Snapshot{Now: now, Layout: layout.New(wire.EncodeDepot(depot), nil)}
	s.Limits = policy.New(s.Layout, nil).Limits.Clone()
	for index, v := range vans {
		s.Sessions = append(s.Sessions, chargeplan.Session{
			ID: fmt.Sprint(index), Charger: index, Departure: getTime(v.departureHours), NeededWh: int64(v.chargingHours * fullHourWh),
			MaxAmps: 16, BatteryWh: 100_000, TargetPercent: 80,
		})
	}
	return s
}

func newFlatSnapshot(rootAmps int32, vans ...van) *chargeplan.Snapshot {
	return newSnapshot(newDepot(rootAmps, len(vans)), vans...)
}

func repeatVan(count int, v van) []van { return slices.Repeat([]van{v}, count) }

func computePlan(s *chargeplan.Snapshot) *chargeplan.Plan {
	return new(chargeplan.Planner).ComputePlan(s)
}

func listValues[T any](plan *chargeplan.Plan, getValue func(chargeplan.Vehicle) T) (values []T) {
	for _, vehicle := range plan.Vehicles {
		values = append(values, getValue(vehicle))
	}
	return values
}

func listFloors(plan *chargeplan.Plan) []unit.Amps {
	return listValues(plan, func(v chargeplan.Vehicle) unit.Amps { return v.FloorAmps })
}

func listShedIndexes(plan *chargeplan.Plan) (indexes []int) {
	for index, vehicle := range plan.Vehicles {
		if vehicle.IsShed {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func addRootCap(s *chargeplan.Snapshot, startHours float64, amps unit.Amps) {
	limits := s.Limits.Clone()
	s.Layout.SetPhases(limits.Caps, s.Layout.Root, amps)
	s.LimitChanges = append(s.LimitChanges, chargeplan.LimitChange{Start: getTime(startHours), Limits: limits})
}

// setHourlyPrices sets the objective, with one price for each hour from now.
func setHourlyPrices(s *chargeplan.Snapshot, amounts ...int64) {
	s.Objective, s.Prices = chargeplan.ObjectiveCost, nil
	for hour, amount := range amounts {
		s.Prices = append(s.Prices, chargeplan.Price{Start: getTime(float64(hour)), End: getTime(float64(hour + 1)), Amount: amount})
	}
}
