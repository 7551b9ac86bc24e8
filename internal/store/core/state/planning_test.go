package state_test

import (
	"bytes"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/plandata"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

var testTagKey = bytes.Repeat([]byte{7}, planning.TagKeyBytes)

func newPlanningWrite(items ...*wire.PlanningItem) *wire.Write {
	batch := &wire.PlanningBatch{TagKey: testTagKey}
	for _, item := range items {
		header := planning.GetHeader(item)
		batch.Operations = append(batch.Operations, &wire.PlanningOperation{Kind: header.Kind, Id: header.ID, Item: item})
	}
	return &wire.Write{TokenId: "operator", Change: &wire.Write_Planning{Planning: batch}}
}

func (h *harness) newDeparture(id, depotID, vehicleID, chargerID string, leadTime time.Duration) *wire.PlanningItem {
	return &wire.PlanningItem{Departure: &wire.Departure{
		Id: id, DepotId: depotID, VehicleId: vehicleID, ChargerId: chargerID, DepartureUnixMicros: h.now.Add(leadTime).UnixMicro(), EnergyWh: 60_000,
	}}
}

func newVehicle(id, depotID string, tags ...string) *wire.PlanningItem {
	return &wire.PlanningItem{Vehicle: (&planning.Vehicle{ID: id, Depot: depotID, Tags: tags}).Encode(testTagKey)}
}

func (h *harness) listItems(kind wire.PlanningKind) []*wire.PlanningItem {
	result := h.state.Read(&wire.Read{TokenId: "admin", Query: &wire.Read_Planning{Planning: &wire.PlanningFilter{Kind: kind, Limit: 10_000}}}).Decode()
	require.Nil(h.t, result.Refusal)
	return result.PlanningItems
}

func TestOwnersKnowExactlyTheirDepotsItems(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		h := newFleetHarness(t)
		draw := func(values ...string) string { return rapid.SampledFrom(values).Draw(t, "id") }
		incarnations := map[string]uint64{"a": 1, "b": 1}
		t.Repeat(map[string]func(*rapid.T){
			"departure": func(t *rapid.T) {
				leadTime := time.Duration(rapid.IntRange(-23, 2).Draw(t, "hours")) * time.Hour
				h.submitWrite(newPlanningWrite(h.newDeparture(draw("d1", "d2", "d3"), draw("", "north", "south"), draw("", "v1", "v2"), draw("", "", "n1", "s1"), leadTime)))
			},
			"vehicles": func(*rapid.T) {
				h.submitWrite(newPlanningWrite(newVehicle("v1", draw("north", "south"), draw("t1", "t2")), newVehicle("v2", draw("north", "south"), draw("t1", "t2"))))
			},
			"delete": func(*rapid.T) {
				write := newPlanningWrite(map[string]*wire.PlanningItem{"v": newVehicle("v1", "north"), "d": h.newDeparture("d1", "", "", "", 0)}[draw("v", "d")])
				write.GetPlanning().Operations[0].Item = nil
				h.submitWrite(write)
			},
			"wait": func(*rapid.T) {
				// Longer steps would count as jumps of the clock.
				for range 31 {
					h.now = h.now.Add(2 * time.Minute)
					h.applyEntry(&wire.Entry{})
				}
			},
			"edit": func(*rapid.T) {
				depot := newDepot("north", "n1", "n2")
				depot.Labels["site"] = draw("north", "other")
				h.putDepots(depot)
			},
			"disconnect": func(*rapid.T) { h.controllers["a"].isConnected = false },
			"connect": func(t *rapid.T) {
				name := draw("a", "b")
				incarnations[name] += rapid.Uint64Range(0, 1).Draw(t, "restart")
				h.connectController(name, incarnations[name])
			},
			"restore": func(t *rapid.T) { h.state = restoreCopy(t, h.state.TakeSnapshot()) },
			"":        func(*rapid.T) { h.requireOwnersKnowTheirItems() },
		})
	})
}

func (h *harness) requireOwnersKnowTheirItems() {
	for _, depotID := range []string{"north", "south"} {
		view := h.getDepot(depotID)
		if view == nil {
			continue
		}
		expected, actual, isNamed := map[string]uint64{}, map[string]uint64{}, map[string]bool{}
		for _, item := range h.listItems(planning.KindDeparture) {
			if item.Departure.DepotId == depotID {
				expected[item.Departure.Id], isNamed[item.Departure.VehicleId] = item.Departure.Version, true
			}
		}
		for _, item := range h.listItems(planning.KindVehicle) {
			if item.Vehicle.DepotId == depotID || isNamed[item.Vehicle.Id] {
				expected[item.Vehicle.Id] = item.Vehicle.Version
			}
		}
		for _, departure := range view.items.ListDepartures() {
			actual[departure.Id] = departure.Version
		}
		for _, tag := range []string{"t1", "t2"} {
			if vehicle := view.items.FindVehicle(charger.HashVehicleID(tag)); vehicle != nil {
				actual[vehicle.Id] = vehicle.Version
			}
		}
		require.True(h.t, maps.Equal(expected, actual), "depot %s: expected %v, actual %v", depotID, expected, actual)
	}
}

func TestDepartureChangesNoGrantAndExpiresAfterADay(t *testing.T) {
	h := newFleetHarness(t)
	revision := h.getDepot("north").revision
	h.requireSaved(newPlanningWrite(h.newDeparture("past", "", "", "n1", time.Minute-plandata.DepartureRetention), h.newDeparture("next", "", "", "n1", time.Hour)))
	require.Len(t, h.getDepot("north").items.ListDepartures(), 2)
	h.now = h.now.Add(time.Minute)
	h.applyEntry(&wire.Entry{})
	require.Len(t, h.getDepot("north").items.ListDepartures(), 1)
	require.Equal(t, revision, h.getDepot("north").revision)

	// A clock that jumps ahead may be corrected.
	h.now = h.now.AddDate(1, 0, 0)
	h.applyEntry(&wire.Entry{})
	require.Len(t, h.listItems(planning.KindDeparture), 1)
}

func TestRenamedDepotKeepsItsItems(t *testing.T) {
	for name, test := range map[string]struct {
		deletedIDs []string
		depots     []*wire.Depot
		isVersion5 bool
		expectedID string
	}{
		"a rename":              {[]string{"north"}, []*wire.Depot{newDepot("east", "n1", "n2")}, false, "east"},
		"a rename at version 5": {[]string{"north"}, []*wire.Depot{newDepot("east", "n1", "n2")}, true, "north"},
		"a split":               {[]string{"north"}, []*wire.Depot{newDepot("east", "n1"), newDepot("west", "n2")}, false, "north"},
		"a merger":              {[]string{"north", "south"}, []*wire.Depot{newDepot("east", "n1", "n2", "s1")}, false, "north"},
	} {
		t.Run(name, func(t *testing.T) {
			h := newFleetHarness(t)
			if test.isVersion5 {
				h.downgradeToVersion5()
			}
			h.requireSaved(newPlanningWrite(
				newVehicle("v1", "north", "t1"), h.newDeparture("d1", "", "", "n1", time.Hour), &wire.PlanningItem{Settings: &wire.PlanSettings{DepotId: "north", Objective: "cost"}},
				&wire.PlanningItem{Tariff: &wire.Tariff{DepotId: "north", Currency: "EUR", BaseMicrosPerKwh: new(int64(100_000))}},
			))
			write := newTopologyWrite(test.deletedIDs, test.depots...)
			write.GetTopology().AllowLoosening = true
			h.requireSaved(write)
			h.state = restoreCopy(t, h.state.TakeSnapshot())
			for _, kind := range []wire.PlanningKind{planning.KindDeparture, planning.KindVehicle, planning.KindSettings, planning.KindTariff} {
				items := h.listItems(kind)
				require.Len(t, items, 1)
				require.Equal(t, test.expectedID, planning.GetHeader(items[0]).DepotID)
			}
			if items := h.getDepot("east").items; test.expectedID == "east" {
				require.Equal(t, []any{1, "v1", "cost", "EUR"},
					[]any{len(items.ListDepartures()), items.FindVehicle(charger.HashVehicleID("t1")).GetId(), items.GetSettings().GetObjective(), items.GetTariff().GetCurrency()})
			}
		})
	}
}

func TestRefusedPlanningBatchChangesNothing(t *testing.T) {
	h := newFleetHarness(t)
	h.requireSaved(newPlanningWrite(newVehicle("v1", "north", "t1")))
	valid := h.newDeparture("valid", "", "v1", "", time.Hour)
	h.requireRefused(newPlanningWrite(valid, newVehicle("v2", "south", "T1")), wire.Refusal_CODE_CONFLICT, "tags")
	h.requireRefused(newPlanningWrite(valid, h.newDeparture("d", "south", "", "n1", 0)), wire.Refusal_CODE_INVALID, "charger")
	h.requireRefused(newPlanningWrite(valid, h.newDeparture("d", "", "", "n1", -25*time.Hour)), wire.Refusal_CODE_INVALID, "departure_time")
	h.requireRefused(newPlanningWrite(valid, valid), wire.Refusal_CODE_INVALID, "id")

	otherKey, utility := newPlanningWrite(newVehicle("v2", "north", "t2")), newPlanningWrite(valid)
	otherKey.GetPlanning().TagKey, utility.TokenId = make([]byte, planning.TagKeyBytes), "utility"
	h.requireRefused(otherKey, wire.Refusal_CODE_CONFLICT, "tags")
	h.requireRefused(utility, wire.Refusal_CODE_FORBIDDEN, "token")
}

func (h *harness) newLargeRoster(prefix string, count int) *wire.Write {
	departures := make([]*wire.PlanningItem, count)
	for index := range departures {
		departures[index] = h.newDeparture(fmt.Sprintf("%s%d", prefix, index), "", fmt.Sprintf("van-%d", index), "n1", time.Hour)
	}
	return newPlanningWrite(departures...)
}

func TestDeparturesOfOneDepotAreLimited(t *testing.T) {
	h := newFleetHarness(t)
	for part := range 5 {
		h.requireSaved(h.newLargeRoster(fmt.Sprint(part, "-"), plandata.MaxDepotItemCount/5))
	}
	require.Equal(t, wire.Refusal_CODE_LIMIT_EXCEEDED, h.submitWrite(h.newLargeRoster("new", 1)).Refusal.GetCode())
	h.requireSaved(h.newLargeRoster("0-", 1))
	h.requireSaved(newPlanningWrite(h.newDeparture("other", "", "", "s1", time.Hour)))
}

func TestWriteOfAVehicleReachesALimitedNumberOfDepots(t *testing.T) {
	h := newFleetHarness(t)
	for index := range plandata.MaxVisitedDepotCount + 1 {
		h.requireSaved(newPlanningWrite(newVehicle("van", "north")))
		id := fmt.Sprint("depot-", index)
		h.putDepots(newDepot(id))
		h.requireSaved(newPlanningWrite(h.newDeparture(id, id, "van", "", time.Hour)))
	}
	h.requireRefused(newPlanningWrite(newVehicle("van", "north")), wire.Refusal_CODE_LIMIT_EXCEEDED, "id")
}

func BenchmarkLargestDepartureBatch(b *testing.B) {
	h := newFleetHarness(b)
	write := h.newLargeRoster("north.van.2027-01-08.", planning.MaxBatchOperationCount)
	for b.Loop() {
		h.requireSaved(write)
	}
}
