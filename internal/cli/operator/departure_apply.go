package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/core/planningcsv"
	"github.com/veltra-depots/ampgrant/internal/common/core/sheet"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// maxPrintedItemCount bounds the changes that the text output lists.
const maxPrintedItemCount = 20

type rosterOptions struct {
	path, name, depotID       string
	replacesAllDays, isDryRun bool
}

// addSheetFlag is addFileFlag for a spreadsheet.
func addSheetFlag(command *cobra.Command, path *string) {
	addFileFlag(command, path)
	command.Flags().Lookup("file").Usage = "CSV `file`, or - for standard input"
}

func newDepartureApplyCommand() *cobra.Command {
	s := new(session)
	options := rosterOptions{name: planningcsv.DefaultRosterName}
	command := &cobra.Command{
		Use:   "apply -f FILE",
		Short: "Save the departures of a dispatcher's roster",
		Long: `Save a roster, which is a spreadsheet saved as CSV with one departure in each row:

  vehicle,departure,energy_kwh
  van-17,06:00,60

It needs the columns departure, vehicle or charger, and energy_kwh or target_percent. The
optional ones are depot, date, arrival, connector, battery_kwh and max_amps. Times are in the
depot's time zone, and one without a date is the next such time.

A roster replaces its earlier version in the depots and on the days that it has rows for, so
a departure whose row was removed is deleted. Other days and other departures stay.`,
		Example: "  ampgrant departure apply -f roster.csv\n  ampgrant departure apply -f buses.csv --roster buses --depot north --dry-run",
		Args:    cobra.NoArgs,
	}
	addSheetFlag(command, &options.path)
	flags := command.Flags()
	flags.Func("depot", "`id` of the depot of each row that names none", newIDSetter(&options.depotID))
	flags.Func("roster", "`name` that keeps several rosters of one depot apart", newIDSetter(&options.name))
	flags.BoolVar(&options.replacesAllDays, "all-days", false, "also delete the roster's coming departures on days that the file lacks")
	flags.BoolVar(&options.isDryRun, "dry-run", false, "show the changes, and save nothing")
	setFlagCompletion(command, "depot", s.completeIDs(listDepotIDs))
	return s.bindCommand(command, func(ctx context.Context, _ []string) error { return s.applyRoster(ctx, options) })
}

// rosterResult is the JSON output of 'departure apply'.
type rosterResult struct {
	planningcsv.RosterDiff
	Version uint64 `json:"version,omitempty"`
	DryRun  bool   `json:"dry_run,omitempty"`
}

func (s *session) applyRoster(ctx context.Context, options rosterOptions) error {
	roster, err := parseFile(s.command, options.path, func(data []byte) (*planningcsv.Roster, error) { return planningcsv.ParseRoster(data, time.Now()) })
	if err != nil {
		return err
	}
	printNotices(s.command, roster.Notices...)
	fleet, err := s.fetchRosterFleet(ctx, roster, options.depotID)
	if err != nil {
		return err
	}
	resolved, err := roster.Resolve(options.name, fleet)
	if err != nil {
		return fmt.Errorf("%s: %w", options.path, err)
	}
	printNotices(s.command, resolved.Notices...)
	filter := client.DepartureFilter{Roster: options.name, Limit: maxPageSize}
	if depotIDs := resolved.ListDepotIDs(); len(depotIDs) == 1 {
		filter.Depot = depotIDs[0]
	}
	stored, err := s.api.ListAllDepartures(ctx, filter)
	if err != nil {
		return err
	}
	result := rosterResult{RosterDiff: resolved.Diff(stored, options.replacesAllDays), DryRun: options.isDryRun}
	result.Version, err = applyBatches(splitByDepot(result.Changes), options.isDryRun, func(changes []planningcsv.DepartureChange, isDryRun bool) (*client.WriteResult, error) {
		batch, lines := buildDepartureBatch(changes)
		written, err := s.api.ApplyDepartureBatch(ctx, batch, client.WriteOptions{DryRun: isDryRun})
		return written, locateRefusal(err, options.path, lines)
	}, true)
	if err != nil {
		return err
	}
	return s.printResult(result, func(r *report) { r.addRosterResult(&result, fleet) })
}

// fetchRosterFleet gives defaultDepotID to the rows without a depot, and reads only what the others need.
func (s *session) fetchRosterFleet(ctx context.Context, roster *planningcsv.Roster, defaultDepotID string) (planningcsv.Fleet, error) {
	for index := range roster.Rows {
		roster.Rows[index].Depot = cmp.Or(roster.Rows[index].Depot, defaultDepotID)
	}
	vehicleDepots, err := s.fetchVehicleDepots(ctx, collectIDs(roster.Rows, func(row planningcsv.RosterRow) string { return row.Vehicle }))
	if err != nil {
		return planningcsv.Fleet{}, err
	}
	depotIDs := collectIDs(roster.Rows, func(row planningcsv.RosterRow) string {
		if row.Charger != "" {
			return row.Depot
		}
		return cmp.Or(row.Depot, vehicleDepots[row.Vehicle])
	})
	fleet, err := s.fetchSheetFleet(ctx, depotIDs)
	fleet.VehicleDepots = vehicleDepots
	return fleet, err
}

// fetchSheetFleet is fetchPlanningFleet for depotIDs that may differ from those of the depots in letter case.
func (s *session) fetchSheetFleet(ctx context.Context, depotIDs []string) (planningcsv.Fleet, error) {
	fleet, err := s.fetchPlanningFleet(ctx, depotIDs)
	if err == nil && !slices.Contains(depotIDs, "") && slices.ContainsFunc(depotIDs, func(id string) bool { return fleet.Locations[id] == nil }) {
		return s.fetchPlanningFleet(ctx, []string{""})
	}
	return fleet, err
}

// fetchVehicleDepots maps at least those of vehicleIDs that are registered to their depots. It ignores empty ids.
func (s *session) fetchVehicleDepots(ctx context.Context, vehicleIDs []string) (map[string]string, error) {
	vehicles, err := s.fetchVehicles(ctx, slices.DeleteFunc(vehicleIDs, func(id string) bool { return id == "" }))
	depots := make(map[string]string, len(vehicles))
	for id, vehicle := range vehicles {
		depots[id] = vehicle.Depot
	}
	return depots, err
}

// splitByDepot divides changes, which are in the order of depots, into batches. It splits only a depot that exceeds one.
func splitByDepot(changes []planningcsv.DepartureChange) (batches [][]planningcsv.DepartureChange) {
	for len(changes) > 0 {
		end := min(len(changes), planning.MaxBatchOperationCount)
		if end < len(changes) {
			nextDepotID := changes[end].GetDepotID()
			end = cmp.Or(slices.IndexFunc(changes, func(change planningcsv.DepartureChange) bool { return change.GetDepotID() == nextDepotID }), end)
		}
		batches, changes = append(batches, changes[:end]), changes[end:]
	}
	return batches
}

// buildDepartureBatch also returns the line of each put. The batch fails if another writer has changed one of its departures.
func buildDepartureBatch(changes []planningcsv.DepartureChange) (batch client.DepartureBatch, lines []int) {
	batch.IfVersions = map[string]uint64{}
	for _, change := range changes {
		if change.Old != nil {
			batch.IfVersions[change.Old.ID] = change.Old.Version
		}
		if change.New == nil {
			batch.Delete = append(batch.Delete, change.Old.ID)
		} else {
			batch.Put, lines = append(batch.Put, *change.New), append(lines, change.Line)
		}
	}
	return batch, lines
}

// refusedPutPattern has groups for the index and the field of a batch's put, and for the problem's message.
var refusedPutPattern = regexp.MustCompile(`^put\[(\d+)\]\.(\w+)(?: "[^"]*")?: (.*)$`)

// locateRefusal turns the refusal of a batch's put into an error of its line in the file at path.
func locateRefusal(err error, path string, lines []int) error {
	problem, isProblem := errors.AsType[*client.Problem](err)
	if !isProblem {
		return err
	}
	if groups := refusedPutPattern.FindStringSubmatch(problem.Detail); groups != nil {
		if index, _ := strconv.Atoi(groups[1]); index < len(lines) {
			return fmt.Errorf("%s: %w", path, sheet.NewCellError(lines[index], groups[2], problem.Value, groups[3]))
		}
	}
	return err
}

func (r *report) addRosterResult(result *rosterResult, fleet planningcsv.Fleet) {
	var added, changed, deleted []string
	for _, change := range result.Changes {
		location := fleet.Locations[change.GetDepotID()]
		switch {
		case change.Old == nil:
			added = append(added, "+ "+formatDeparture(change.New, location))
		case change.New == nil:
			deleted = append(deleted, "- "+formatDeparture(change.Old, location))
		default:
			changed = append(changed, "~ "+formatDeparture(change.New, location)+" (was: "+formatDeparture(change.Old, location)+")")
		}
	}
	r.addItemChanges("departure", added, changed, deleted, result.UnchangedCount, result.DryRun)
	if result.KeptCount > 0 {
		r.addLine("This roster keeps %s on other days; --all-days deletes those.", formatCount(result.KeptCount, "departure"))
	}
}

// addItemChanges takes one line for each change. noun names one item.
func (r *report) addItemChanges(noun string, added, changed, deleted []string, unchangedCount int, isDryRun bool) {
	for _, lines := range [...][]string{added, changed, deleted} {
		for _, line := range lines[:min(len(lines), maxPrintedItemCount)] {
			r.addLine("%s", line)
		}
		if len(lines) > maxPrintedItemCount {
			r.addLine("%s and %d more; see --json", lines[0][:1], len(lines)-maxPrintedItemCount)
		}
	}
	summary := fmt.Sprintf("%s added, %d changed, %d deleted, %d unchanged.", formatCount(len(added), noun), len(changed), len(deleted), unchangedCount)
	if isDryRun {
		summary += " This was a dry run, so nothing was saved."
	}
	r.addLine("%s", summary)
}
