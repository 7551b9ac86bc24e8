package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/planningcsv"
	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// maxSingleDepotReadCount is the number of depots above which one read of the whole topology is faster.
const maxSingleDepotReadCount = 8

// bareDurationPattern matches 2 and 2h, which as a time of day would be 02:00.
var bareDurationPattern = regexp.MustCompile(`^\d+([.,]\d+)?h?$|^\d+h\d+$`)

// timeFlag is a time that may be local, so that it is resolved only once its depot is known.
type timeFlag struct {
	command    *cobra.Command
	name, text string
	// isPast makes a duration negative, and lets a date stand for its midnight.
	isPast bool
	// typed is nil unless the flag was given.
	typed *rules.TypedTime
}

func (f *timeFlag) addTo(command *cobra.Command, name, usage string) {
	f.command, f.name = command, name
	command.Flags().Func(name, usage, func(text string) error {
		typed, err := rules.ParseTypedTime(text, time.Now())
		if err != nil && f.isPast {
			if midnight, dateErr := rules.ParseTypedTime(text+" 00:00", time.Now()); dateErr == nil && midnight.HasDate() {
				typed, err = midnight, nil
			}
		}
		sign := map[bool]string{false: "+", true: "-"}[f.isPast]
		if f.text, f.typed = text, &typed; bareDurationPattern.MatchString(text) || strings.IndexAny(text, "+-") == 0 && !strings.HasPrefix(text, sign) {
			return fmt.Errorf("must be a duration with its sign, such as %s2h, or a time such as 06:00", sign)
		}
		return err
	})
}

// findFlagLocation returns nil unless one of flags is a local time.
func (s *session) findFlagLocation(ctx context.Context, scope client.Scope, flags ...*timeFlag) (*time.Location, error) {
	for _, flag := range flags {
		if flag.typed == nil || !flag.typed.NeedsZone() {
			continue
		}
		location, err := s.findScopeLocation(ctx, scope)
		if _, isZoneError := errors.AsType[zoneError](err); isZoneError {
			return nil, newExitError(ExitUsage, "--%s %q %v", flag.name, flag.text, err)
		}
		return location, err
	}
	return nil, nil
}

// resolveUnambiguously is resolve for a rule. It prints the instant of a local time.
func (f *timeFlag) resolveUnambiguously(after time.Time, location *time.Location) (*time.Time, error) {
	if f.typed == nil {
		return nil, nil
	}
	instant, err := f.typed.ResolveUnambiguously(after, location)
	if err != nil {
		return nil, newExitError(ExitUsage, "--%s %q %v", f.name, f.text, err)
	} else if f.typed.NeedsZone() {
		printNotices(f.command, fmt.Sprintf("--%s %s is %s", f.name, f.text, formatDepotTime(&instant, location)))
	}
	return &instant, nil
}

// periodFlags are --from and --until.
type periodFlags struct {
	from, until timeFlag
}

func addPeriodFlags(command *cobra.Command, defaultLength string) *periodFlags {
	flags := &periodFlags{timeFlag{isPast: true}, timeFlag{isPast: true}}
	flags.from.addTo(command, "from", "start of the period: a local `time` such as 22:00 or 2027-03-01, one with a UTC offset, or -48h (default "+defaultLength+" before its end)")
	flags.until.addTo(command, "until", "end of the period, a `time` as for --from (default now)")
	return flags
}

// resolvePeriod sets from and until if their flags were given. A time of day is the latest such time. An empty scope is the fleet.
func (s *session) resolvePeriod(ctx context.Context, flags *periodFlags, scope client.Scope, from, until *time.Time) error {
	scope.Fleet = scope.Depot == "" && scope.Charger == ""
	location, err := s.findFlagLocation(ctx, scope, &flags.from, &flags.until)
	if err != nil {
		return err
	}
	now := time.Now()
	if flags.until.typed != nil {
		*until = flags.until.typed.ResolveBefore(now, now, location)
	}
	if flags.from.typed != nil {
		*from = flags.from.typed.ResolveBefore(cmp.Or(*until, now), now, location)
	}
	return nil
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
	for _, depot := range depots {
		if fleet.Locations[depot.ID], err = loadLocation(depot.TimeZone); err != nil {
			return fleet, err
		}
		for _, charger := range depot.Chargers {
			fleet.ChargerDepots[charger.ID] = depot.ID
		}
	}
	return fleet, nil
}

// cachedLocations maps names to their *time.Location, which spares each depot or rule a read of the time zone database.
var cachedLocations sync.Map

func loadLocation(name string) (*time.Location, error) {
	if cached, exists := cachedLocations.Load(name); exists {
		return cached.(*time.Location), nil
	}
	location, err := time.LoadLocation(name)
	if err == nil {
		cachedLocations.Store(name, location)
	}
	return location, err
}

// findScopeLocation returns the time zone in which a local time is meant for scope.
func (s *session) findScopeLocation(ctx context.Context, scope client.Scope) (*time.Location, error) {
	if scope.Depot == "" && scope.Charger != "" {
		found, err := s.api.FindDepots(ctx, scope.Charger)
		if err != nil {
			return nil, err
		} else if len(found.Depots) == 0 {
			return nil, invalid.Errorf("charger", scope.Charger, "no such charger")
		}
		scope.Depot = found.Depots[0].ID
	}
	depots, err := s.fetchDepots(ctx, []string{scope.Depot})
	if err != nil {
		return nil, err
	} else if scope.Depot != "" && len(depots) == 0 {
		return nil, invalid.Errorf("depot", scope.Depot, "no such depot")
	}
	return selectLocation(depots, scope)
}

// fleetZones finds the time zones of a rule file's scopes, and reads the topology only if one is needed.
type fleetZones struct {
	ctx     context.Context
	api     *client.Client
	depots  []client.Depot
	readErr error
	// chargerDepots is nil until the topology has been read.
	chargerDepots map[string][]client.Depot
}

func (z *fleetZones) findLocation(scope client.Scope) (*time.Location, error) {
	if z.chargerDepots == nil {
		z.chargerDepots = map[string][]client.Depot{}
		var fleet *client.Fleet
		if fleet, _, z.readErr = z.api.GetTopology(z.ctx); z.readErr == nil {
			z.depots = fleet.Depots
		}
		for index, depot := range z.depots {
			for _, charger := range depot.Chargers {
				z.chargerDepots[charger.ID] = z.depots[index : index+1]
			}
		}
	}
	if scope.Charger != "" {
		return selectLocation(z.chargerDepots[scope.Charger], client.Scope{Fleet: true})
	}
	return selectLocation(z.depots, scope)
}

// zoneError completes a sentence about a local time.
type zoneError string

func (e zoneError) Error() string { return string(e) }

// selectLocation refuses a scope whose depots have no common time zone.
func selectLocation(depots []client.Depot, scope client.Scope) (*time.Location, error) {
	isZone := map[string]bool{}
	for _, depot := range depots {
		if scope.Fleet || depot.ID == scope.Depot || scope.MatchesLabels(depot.Labels) {
			isZone[cmp.Or(depot.TimeZone, "UTC")] = true
		}
	}
	switch names := slices.Sorted(maps.Keys(isZone)); len(names) {
	case 0:
		return nil, zoneError("is a local time, but no depot is in its scope")
	case 1:
		return loadLocation(names[0])
	default:
		return nil, zoneError(fmt.Sprintf("is for depots in %d time zones, so it needs a UTC offset, as in 2027-03-01T22:00+01:00", len(names)))
	}
}
