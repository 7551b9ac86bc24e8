package operator

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/planningcsv"
	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// maxSingleDepotReadCount is the number of depots above which one read of the whole topology is faster.
const maxSingleDepotReadCount = 8

// timeFlag is a time that may be local, so that it is resolved only once its depot is known.
type timeFlag struct {
	command    *cobra.Command
	name, text string
	// typed is nil unless the flag was given.
	typed *rules.TypedTime
}

func (f *timeFlag) addTo(command *cobra.Command, name, usage string) {
	f.command, f.name = command, name
	command.Flags().Func(name, usage, func(text string) error {
		typed, err := rules.ParseTypedTime(text, time.Now())
		f.text, f.typed = text, &typed
		return err
	})
}

// resolve returns nil if the flag was not given. A time of day is the first one later than after.
func (f *timeFlag) resolve(after time.Time, location *time.Location) *time.Time {
	if f.typed == nil {
		return nil
	}
	instant := f.typed.Resolve(after, location)
	for _, notice := range [...]string{f.typed.Notice, f.typed.DescribeClockChange(instant)} {
		if notice != "" {
			printNotices(f.command, fmt.Sprintf("--%s %s: %s", f.name, f.text, notice))
		}
	}
	return &instant
}

// formatDepotTime returns "" for a nil instant, and uses UTC for a nil location.
func formatDepotTime(instant *time.Time, location *time.Location) string {
	if instant == nil {
		return ""
	} else if location == nil {
		location = time.UTC
	}
	return instant.In(location).Format("Mon 2006-01-02 15:04 MST")
}

// fetchDepots returns at least those of ids that exist and that the token may see. An empty id stands for all depots.
func (s *session) fetchDepots(ctx context.Context, ids []string) ([]client.Depot, error) {
	ids = slices.Compact(slices.Sorted(slices.Values(ids)))
	if len(ids) > maxSingleDepotReadCount || slices.Contains(ids, "") {
		fleet, _, err := s.api.GetTopology(ctx)
		if err != nil {
			return nil, err
		}
		return fleet.Depots, nil
	}
	var depots []client.Depot
	for _, id := range ids {
		if depot, _, err := s.api.GetDepot(ctx, id); err == nil {
			depots = append(depots, *depot)
		} else if !client.HasStatus(err, http.StatusNotFound) {
			return nil, err
		}
	}
	return depots, nil
}

// fetchPlanningFleet takes depotIDs as fetchDepots does, and leaves out the vehicles.
func (s *session) fetchPlanningFleet(ctx context.Context, depotIDs []string) (planningcsv.Fleet, error) {
	fleet := planningcsv.Fleet{Locations: map[string]*time.Location{}, ChargerDepots: map[string]string{}}
	depots, err := s.fetchDepots(ctx, depotIDs)
	if err != nil {
		return fleet, err
	}
	zones := locationCache{}
	for _, depot := range depots {
		if fleet.Locations[depot.ID], err = zones.loadLocation(depot.TimeZone); err != nil {
			return fleet, err
		}
		for _, charger := range depot.Chargers {
			fleet.ChargerDepots[charger.ID] = depot.ID
		}
	}
	return fleet, nil
}

// locationCache spares a fleet one read of the time zone database for each depot.
type locationCache map[string]*time.Location

func (c locationCache) loadLocation(name string) (location *time.Location, err error) {
	if c[name] == nil {
		c[name], err = time.LoadLocation(name)
	}
	return c[name], err
}

// findScopeLocation returns the time zone in which a local time is meant for scope.
func (s *session) findScopeLocation(ctx context.Context, scope client.Scope) (*time.Location, error) {
	depotID := scope.Depot
	if depotID == "" && scope.Charger != "" {
		found, err := s.api.FindDepots(ctx, scope.Charger)
		if err != nil {
			return nil, err
		} else if len(found.Depots) == 0 {
			return nil, invalid.Errorf("charger", scope.Charger, "no such charger")
		}
		depotID = found.Depots[0].ID
	}
	depots, err := s.fetchDepots(ctx, []string{depotID})
	if err != nil {
		return nil, err
	} else if depotID != "" && len(depots) == 0 {
		return nil, invalid.Errorf("depot", depotID, "no such depot")
	}
	return selectLocation(depots, scope)
}

// selectLocation refuses a scope whose depots have no common time zone.
func selectLocation(depots []client.Depot, scope client.Scope) (*time.Location, error) {
	isZone := map[string]bool{}
	for _, depot := range depots {
		hasCharger := scope.Charger != "" && slices.ContainsFunc(depot.Chargers, func(charger client.Charger) bool { return charger.ID == scope.Charger })
		if scope.Fleet || depot.ID == scope.Depot || scope.MatchesLabels(depot.Labels) || hasCharger {
			isZone[strings.TrimPrefix(depot.TimeZone, "UTC")] = true
		}
	}
	switch names := slices.Sorted(maps.Keys(isZone)); len(names) {
	case 0:
		return nil, invalid.Errorf("scope", "", "has no depot, so a local time has no time zone")
	case 1:
		return time.LoadLocation(names[0])
	default:
		return nil, invalid.Errorf("scope", "", "has depots in %d time zones, so a time needs its UTC offset, as in 2027-03-01T22:00+01:00", len(names))
	}
}
