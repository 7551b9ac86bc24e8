package operator

import (
	"context"
	"fmt"
	"net/http"
	"slices"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/core/planningcsv"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func newVehicleCommand() *cobra.Command {
	return newGroupCommand("vehicle", "Register vehicles, so that they are recognized at any charger",
		newVehicleApplyCommand(), newVehicleSetCommand(), newVehicleListCommand(), newVehicleDeleteCommand())
}

func newVehicleApplyCommand() *cobra.Command {
	s := new(session)
	var path, depotID string
	var isDryRun bool
	command := &cobra.Command{
		Use:   "apply -f FILE",
		Short: "Register or update the vehicles of a spreadsheet",
		Long: `Register or update vehicles from a spreadsheet that was saved as CSV:

  vehicle,depot,tags,battery_kwh,max_amps
  van-17,north,04A2B3C4,80,16

tags has id tags or MAC addresses, separated by spaces. A vehicle keeps its values of the columns
that the sheet lacks, and vehicles that the sheet lacks stay.`,
		Example: "  ampgrant vehicle apply -f vehicles.csv",
		Args:    cobra.NoArgs,
	}
	addSheetFlag(command, &path)
	command.Flags().Func("depot", "`id` of the home depot of each row that names none", newIDSetter(&depotID))
	command.Flags().BoolVar(&isDryRun, "dry-run", false, "show the changes, and save nothing")
	setFlagCompletion(command, "depot", s.completeIDs(listDepotIDs))
	return s.bindCommand(command, func(ctx context.Context, _ []string) error { return s.applyVehicles(ctx, path, depotID, isDryRun) })
}

// vehicleResult is the JSON output of 'vehicle apply'. Stored tags cannot be read, so a vehicle whose row has tags counts as changed.
type vehicleResult struct {
	Added          []string `json:"added"`
	Changed        []string `json:"changed"`
	UnchangedCount int      `json:"unchanged_count"`
	Version        uint64   `json:"version,omitempty"`
	DryRun         bool     `json:"dry_run,omitempty"`
}

func (s *session) applyVehicles(ctx context.Context, path, defaultDepotID string, isDryRun bool) error {
	vehicles, err := parseFile(s.command, path, planningcsv.ParseVehicles)
	if err != nil {
		return err
	}
	printNotices(s.command, vehicles.Notices...)
	stored, err := s.fetchVehicles(ctx, collectIDs(vehicles.Rows, func(row planningcsv.VehicleRow) string { return row.ID }))
	if err != nil {
		return err
	}
	depotIDs := collectIDs(vehicles.Rows, func(row planningcsv.VehicleRow) string { return row.Depot })
	fleet, err := s.fetchSheetFleet(ctx, slices.DeleteFunc(depotIDs, func(id string) bool { return id == "" }))
	if err != nil {
		return err
	}
	vehicles.CorrectDepotIDs(fleet)
	if err := vehicles.Complete(stored, defaultDepotID); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	rows := slices.DeleteFunc(slices.Clone(vehicles.Rows), func(row planningcsv.VehicleRow) bool {
		old := stored[row.ID]
		keepsTags := row.Tags == nil || len(row.Tags) == 0 && old.TagCount == 0
		return keepsTags && old.Encode(nil).EqualVT(row.Encode(nil))
	})
	result := vehicleResult{Added: []string{}, Changed: []string{}, UnchangedCount: len(vehicles.Rows) - len(rows), DryRun: isDryRun}
	batches := slices.Collect(slices.Chunk(rows, planning.MaxBatchOperationCount))
	result.Version, err = applyBatches(batches, isDryRun, func(rows []planningcsv.VehicleRow, isDryRun bool) (*client.WriteResult, error) {
		batch, lines := client.VehicleBatch{IfVersions: map[string]uint64{}}, []int{}
		for _, row := range rows {
			batch.Put, batch.IfVersions[row.ID], lines = append(batch.Put, row.Vehicle), stored[row.ID].Version, append(lines, row.Line)
		}
		written, err := s.api.ApplyVehicleBatch(ctx, batch, client.WriteOptions{DryRun: isDryRun})
		return written, locateRefusal(err, path, lines)
	}, false)
	if err != nil {
		return err
	}
	var added, changed []string
	for _, row := range rows {
		if _, exists := stored[row.ID]; exists {
			result.Changed, changed = append(result.Changed, row.ID), append(changed, "~ "+formatVehicle(&row.Vehicle))
		} else {
			result.Added, added = append(result.Added, row.ID), append(added, "+ "+formatVehicle(&row.Vehicle))
		}
	}
	return s.printResult(result, func(r *report) { r.addItemChanges("vehicle", added, changed, nil, result.UnchangedCount, isDryRun) })
}

// fetchVehicles returns, by id, at least those of ids that are registered. A sheet is mostly about one depot, so
// it lists that of the first vehicle, and the whole fleet only if that lacks one of ids.
func (s *session) fetchVehicles(ctx context.Context, ids []string) (map[string]client.Vehicle, error) {
	vehicles, depotIDs := map[string]client.Vehicle{}, []string{""}
	if len(ids) == 0 {
		return vehicles, nil
	}
	if first, err := s.api.GetVehicle(ctx, ids[0]); err == nil {
		depotIDs = []string{first.Depot, ""}
	}
	for _, depotID := range depotIDs {
		listed, err := s.api.ListAllVehicles(ctx, client.VehicleFilter{Depot: depotID, Limit: maxPageSize})
		if err != nil {
			return nil, err
		}
		for _, vehicle := range listed {
			vehicles[vehicle.ID] = vehicle
		}
		if !slices.ContainsFunc(ids, func(id string) bool { return vehicles[id].ID == "" }) {
			break
		}
	}
	return vehicles, nil
}

// formatVehicle shows only the number of tags.
func formatVehicle(vehicle *client.Vehicle) string {
	text := vehicle.ID + " in " + vehicle.Depot
	if vehicle.Tags != nil {
		text += ", " + formatCount(len(vehicle.Tags), "tag")
	}
	if vehicle.BatteryWh != 0 {
		text += ", " + formatEnergy(vehicle.BatteryWh)
	}
	if vehicle.MaxAmps != 0 {
		text += ", " + formatAmps(vehicle.MaxAmps)
	}
	return text
}

func newVehicleSetCommand() *cobra.Command {
	s := &session{rewritesDocuments: true}
	var given client.Vehicle
	var removesTags bool
	command := &cobra.Command{
		Use:     "set VEHICLE",
		Short:   "Register a vehicle, or change the given values of one",
		Example: "  ampgrant vehicle set van-17 --depot north --tag 04A2B3C4 --battery 80kWh",
		Args:    cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.Func("depot", "`id` of its home depot", newIDSetter(&given.Depot))
	flags.StringArrayVar(&given.Tags, "tag", nil, "id `tag` or MAC address; repeat it for several, which replace the stored ones")
	flags.BoolVar(&removesTags, "no-tags", false, "remove the stored tags")
	addProfileFlags(flags, &given.BatteryWh, &given.MaxAmps)
	command.MarkFlagsMutuallyExclusive("tag", "no-tags")
	setFlagCompletion(command, "depot", s.completeIDs(listDepotIDs))
	return s.bindCommand(command, func(ctx context.Context, arguments []string) error {
		vehicle, err := s.api.GetVehicle(ctx, arguments[0])
		switch isNew := client.HasStatus(err, http.StatusNotFound); {
		case isNew && given.Depot == "":
			return newExitError(ExitUsage, "a new vehicle needs --depot")
		case isNew:
			vehicle = &client.Vehicle{ID: arguments[0]}
		case err != nil:
			return err
		}
		copyIfChanged(command, "depot", &vehicle.Depot, given.Depot)
		copyIfChanged(command, "battery", &vehicle.BatteryWh, given.BatteryWh)
		copyIfChanged(command, "max-amps", &vehicle.MaxAmps, given.MaxAmps)
		if vehicle.Tags = given.Tags; removesTags {
			vehicle.Tags = []string{}
		}
		result, err := s.api.PutVehicle(ctx, *vehicle, client.WriteOptions{IfVersion: &vehicle.Version})
		if err != nil {
			return err
		}
		return s.printMessage(result, "%s: %s.", describeSave(result, "the vehicle"), formatVehicle(vehicle))
	})
}

func copyIfChanged[T any](command *cobra.Command, flagName string, target *T, value T) {
	if command.Flags().Changed(flagName) {
		*target = value
	}
}

func newVehicleListCommand() *cobra.Command {
	s := new(session)
	filter := client.VehicleFilter{Limit: maxPageSize}
	command := &cobra.Command{Use: "list", Short: "List the registered vehicles", Example: "  ampgrant vehicle list --depot north", Args: cobra.NoArgs}
	command.Flags().Func("depot", "those whose home is the depot with this `id`", newIDSetter(&filter.Depot))
	setFlagCompletion(command, "depot", s.completeIDs(listDepotIDs))
	return s.bindCommand(command, func(ctx context.Context, _ []string) error {
		vehicles, err := s.api.ListAllVehicles(ctx, filter)
		if err != nil {
			return err
		}
		return s.printResult(map[string]any{"vehicles": vehicles}, func(r *report) {
			r.startTable("VEHICLE", "DEPOT", "TAGS", "BATTERY", "MAXIMUM")
			for _, vehicle := range vehicles {
				r.addRow(vehicle.ID, vehicle.Depot, vehicle.TagCount, formatUnlessZero(vehicle.BatteryWh, formatEnergy), formatUnlessZero(vehicle.MaxAmps, formatAmps))
			}
		})
	})
}

func formatUnlessZero[T int32 | int64](value T, format func(T) string) string {
	if value == 0 {
		return ""
	}
	return format(value)
}

func newVehicleDeleteCommand() *cobra.Command {
	s := new(session)
	command := &cobra.Command{Use: "delete VEHICLE...", Short: "Delete vehicles, but not their departures", Example: "  ampgrant vehicle delete van-17", Args: cobra.MinimumNArgs(1)}
	return s.bindCommand(command, func(ctx context.Context, ids []string) error {
		return s.deleteItems("vehicle", ids, false, func(ids []string) (*client.WriteResult, error) {
			return s.api.ApplyVehicleBatch(ctx, client.VehicleBatch{Delete: ids}, client.WriteOptions{})
		})
	})
}
