package api

import (
	"context"
	"maps"
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// maxChargerPageDepotCount bounds the owners' reports that one page needs.
const maxChargerPageDepotCount = 100

var chargerSelectors = map[string]func(*client.ChargerStatus) bool{
	"":             func(*client.ChargerStatus) bool { return true },
	"disconnected": func(c *client.ChargerStatus) bool { return !c.Connected },
	"faulty":       func(c *client.ChargerStatus) bool { return c.Fault != "" },
	"paused":       func(c *client.ChargerStatus) bool { return c.DemandMaxAmps > 0 && c.TargetAmps == 0 },
	"demanding":    func(c *client.ChargerStatus) bool { return c.DemandMaxAmps > 0 },
}

type listChargersInput struct {
	Depot string `query:"depot" maxLength:"128" doc:"Only the chargers of this depot"`
	State string `query:"state" enum:"disconnected,faulty,paused,demanding" doc:"Only the chargers in this state"`
	After string `query:"after" maxLength:"257" doc:"The previous page's next_after"`
	Limit int    `query:"limit" default:"1000" minimum:"1" maximum:"10000" doc:"The most chargers on the page"`
}

// listChargers has a cursor of a depot id, a slash and a charger id. No depot id has a slash.
func (s *server) listChargers(ctx context.Context, caller *wire.Token, input *listChargersInput) (*output[client.ChargerList], error) {
	afterDepotID, afterChargerID, hasSlash := strings.Cut(input.After, "/")
	if input.After != "" && !hasSlash {
		return nil, invalid.Errorf("after", input.After, "must be the next_after of an earlier page")
	}
	entries, depotIDs := s.directory.getLatest().depots, []string{input.Depot}
	if input.Depot == "" {
		depotIDs = slices.DeleteFunc(slices.Sorted(maps.Keys(entries)), func(id string) bool { return !caller.CanAccessDepot(id, entries[id].Labels) })
	} else if err := s.checkDepotExists(ctx, caller, input.Depot); err != nil {
		return nil, err
	}
	firstIndex, _ := slices.BinarySearch(depotIDs, afterDepotID)
	list := client.ChargerList{Chargers: []client.ChargerStatus{}}
	for index, depotID := range depotIDs[firstIndex:] {
		if index == maxChargerPageDepotCount {
			list.NextAfter = depotID + "/"
			break
		}
		if entry := entries[depotID]; input.Depot == "" && (entry.Outage != nil || entry.Owner == "") {
			list.UnreportedDepots = append(list.UnreportedDepots, depotID)
			continue
		}
		status, err := s.fetchDepotStatus(ctx, &wire.GetDepotRequest{DepotId: depotID})
		if err != nil {
			return nil, err
		}
		for _, charger := range status.Chargers {
			if depotID == afterDepotID && charger.ID <= afterChargerID || !chargerSelectors[input.State](&charger) {
				continue
			}
			if list.Chargers = append(list.Chargers, charger); len(list.Chargers) == input.Limit {
				list.NextAfter = depotID + "/" + charger.ID
				return &output[client.ChargerList]{list}, nil
			}
		}
	}
	return &output[client.ChargerList]{list}, nil
}
