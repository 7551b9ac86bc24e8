package operator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/internal/common/core/planningcsv"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func newDepartureCommand() *cobra.Command {
	return newGroupCommand("departure", "Say when vehicles leave, and with how much energy",
		newDepartureApplyCommand(), newDepartureSetCommand(), newDepartureListCommand(), newDepartureDeleteCommand())
}

// newParsedSetter returns the setter of a flag that is written like a spreadsheet's cell.
func newParsedSetter[T any](target *T, parse func(text, defaultUnit string) (T, error)) func(string) error {
	return func(text string) (err error) {
		*target, err = parse(text, "")
		return err
	}
}

func addNeedFlags(flags *pflag.FlagSet, energyWh *int64, targetPercent *int32) {
	flags.Func("energy", "`energy` to deliver during the stay, such as 60kWh", newParsedSetter(energyWh, planningcsv.ParseEnergy))
	flags.Func("target", "state of charge to reach, a `percentage` such as 80%", newParsedSetter(targetPercent, planningcsv.ParsePercent))
}

func addProfileFlags(flags *pflag.FlagSet, batteryWh *int64, maxAmps *int32) {
	flags.Func("battery", "usable `size` of the battery, such as 80kWh", newParsedSetter(batteryWh, planningcsv.ParseEnergy))
	flags.Func("max-amps", "the most `amps` that the vehicle draws on each phase", newParsedSetter(maxAmps, planningcsv.ParseAmps))
}

func newDepartureSetCommand() *cobra.Command {
	s := new(session)
	var departure client.Departure
	var departureTime, arrivalTime timeFlag
	var options client.WriteOptions
	command := &cobra.Command{
		Use:   "set DEPARTURE (--vehicle ID | --charger ID) --time TIME (--energy ENERGY | --target PERCENTAGE)",
		Short: "Create or replace one departure",
		Long:  "Create a departure, or replace all of it. Times without a UTC offset are in the depot's time zone.",
		Example: `  ampgrant departure set early-run --vehicle van-17 --time 04:30 --energy 45kWh
  ampgrant departure set guest --charger north-002 --time "2027-03-01 06:00" --target 80% --battery 75kWh`,
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.Func("vehicle", "`id` of the vehicle", newIDSetter(&departure.Vehicle))
	flags.Func("charger", "`id` of the charger at which it plugs in", newChargerIDSetter(&departure.Charger))
	flags.Func("connector", "`number` of the charger's connector", func(text string) error {
		connector, _, err := document.ParseInteger(text, 32, document.RoundNever)
		departure.Connector = int32(connector)
		return err
	})
	flags.Func("depot", "`id` of the depot (default that of the charger or the vehicle)", newIDSetter(&departure.Depot))
	departureTime.addTo(command, "time", "`time` of departure, such as 06:00, \"2027-03-01 06:00\" or +8h")
	arrivalTime.addTo(command, "arrival", "expected `time` of arrival")
	addNeedFlags(flags, &departure.EnergyWh, &departure.TargetPercent)
	addProfileFlags(flags, &departure.BatteryWh, &departure.MaxAmps)
	flags.BoolVar(&options.DryRun, "dry-run", false, "check the departure, and save nothing")
	cobra.CheckErr(command.MarkFlagRequired("time"))
	command.MarkFlagsOneRequired("vehicle", "charger")
	command.MarkFlagsOneRequired("energy", "target")
	setFlagCompletion(command, "depot", s.completeIDs(listDepotIDs))
	setFlagCompletion(command, "charger", s.completeIDs(listChargerIDs))
	return s.bindCommand(command, func(ctx context.Context, arguments []string) error {
		location, err := s.findDepartureLocation(ctx, &departure)
		if err != nil {
			return err
		}
		departure.ID, departure.DepartureTime = arguments[0], *departureTime.resolve(time.Now(), location)
		if arrivalTime.typed != nil {
			departure.ArrivalTime = new(arrivalTime.typed.ResolveBefore(departure.DepartureTime, time.Now(), location))
		}
		result, err := s.api.PutDeparture(ctx, departure, options)
		if err != nil {
			return err
		}
		return s.printMessage(result, "%s: %s.", describeSave(result, "departure "+departure.ID), formatDeparture(&departure, location))
	})
}

// describeSave starts the sentence that reports a write of subject.
func describeSave(result *client.WriteResult, subject string) string {
	if result.DryRun {
		return "Would save " + subject
	}
	return fmt.Sprintf("Saved %s at version %d", subject, result.Version)
}

func (s *session) findDepartureLocation(ctx context.Context, departure *client.Departure) (*time.Location, error) {
	if departure.Depot != "" || departure.Charger != "" {
		return s.findScopeLocation(ctx, client.Scope{Depot: departure.Depot, Charger: departure.Charger})
	}
	vehicle, err := s.api.GetVehicle(ctx, departure.Vehicle)
	if err != nil {
		return nil, err
	}
	return s.findScopeLocation(ctx, client.Scope{Depot: vehicle.Depot})
}

func formatDeparture(departure *client.Departure, location *time.Location) string {
	text := cmp.Or(departure.Vehicle, "the vehicle")
	if departure.Charger != "" {
		text += " at " + formatPlug(departure.Charger, int(departure.Connector))
	}
	if departure.ArrivalTime != nil {
		text += " arrives " + formatDepotTime(departure.ArrivalTime, location) + " and"
	}
	return text + " leaves " + formatDepotTime(&departure.DepartureTime, location) + " with " + formatNeed(departure.EnergyWh, departure.TargetPercent)
}

func formatPlug(chargerID string, connector int) string {
	if connector == 0 {
		return chargerID
	}
	return chargerID + "/" + strconv.Itoa(connector)
}

func formatNeed(energyWh int64, targetPercent int32) string {
	switch {
	case targetPercent == 0:
		return formatEnergy(energyWh)
	case energyWh == 0:
		return fmt.Sprintf("%d%%", targetPercent)
	}
	return fmt.Sprintf("%s, to %d%%", formatEnergy(energyWh), targetPercent)
}

func addDepartureFilterFlags(s *session, command *cobra.Command, filter *client.DepartureFilter) {
	command.Flags().Func("depot", "those of the depot with this `id`", newIDSetter(&filter.Depot))
	command.Flags().Func("vehicle", "those of the vehicle with this `id`", newIDSetter(&filter.Vehicle))
	command.Flags().Func("charger", "those that name the charger with this `id`", newChargerIDSetter(&filter.Charger))
	command.Flags().Func("roster", "those from the roster with this `name`", newIDSetter(&filter.Roster))
	setFlagCompletion(command, "depot", s.completeIDs(listDepotIDs))
	filter.Limit = maxPageSize
}

func newDepartureListCommand() *cobra.Command {
	s := new(session)
	var filter client.DepartureFilter
	var includesPast bool
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the coming departures in each depot's local time",
		Example: "  ampgrant departure list --depot north",
		Args:    cobra.NoArgs,
	}
	addDepartureFilterFlags(s, command, &filter)
	command.Flags().BoolVar(&includesPast, "all", false, "include those of the last 24 hours")
	return s.bindCommand(command, func(ctx context.Context, _ []string) error {
		departures, err := s.api.ListAllDepartures(ctx, filter)
		if err != nil {
			return err
		}
		now := time.Now()
		departures = slices.DeleteFunc(departures, func(departure client.Departure) bool { return !includesPast && departure.DepartureTime.Before(now) })
		slices.SortStableFunc(departures, func(a, b client.Departure) int {
			return cmp.Or(cmp.Compare(a.Depot, b.Depot), a.DepartureTime.Compare(b.DepartureTime))
		})
		var fleet planningcsv.Fleet
		if !s.isJSON && len(departures) > 0 {
			if fleet, err = s.fetchPlanningFleet(ctx, collectIDs(departures, func(departure client.Departure) string { return departure.Depot })); err != nil {
				return err
			}
		}
		return s.printResult(map[string]any{"departures": departures}, func(r *report) {
			r.startTable("DEPOT", "DEPARTURE", "VEHICLE", "CHARGER", "NEED", "ARRIVAL", "ID")
			for _, departure := range departures {
				location := fleet.Locations[departure.Depot]
				r.addRow(departure.Depot, formatDepotTime(&departure.DepartureTime, location), departure.Vehicle, formatPlug(departure.Charger, int(departure.Connector)),
					formatNeed(departure.EnergyWh, departure.TargetPercent), formatDepotTime(departure.ArrivalTime, location), departure.ID)
			}
		})
	})
}

func newDepartureDeleteCommand() *cobra.Command {
	s := new(session)
	var filter client.DepartureFilter
	var options client.WriteOptions
	command := &cobra.Command{
		Use:     "delete (DEPARTURE... | FILTER)",
		Short:   "Delete departures by id, or all that a filter selects",
		Example: "  ampgrant departure delete early-run\n  ampgrant departure delete --depot north --vehicle van-17 --dry-run",
	}
	addDepartureFilterFlags(s, command, &filter)
	command.Flags().BoolVar(&options.DryRun, "dry-run", false, "list them, and delete nothing")
	return s.bindCommand(command, func(ctx context.Context, ids []string) error {
		if hasFilter := filter != (client.DepartureFilter{Limit: maxPageSize}); hasFilter == (len(ids) > 0) {
			return newExitError(ExitUsage, "give either ids, or any of --depot, --vehicle, --charger and --roster")
		} else if hasFilter {
			departures, err := s.api.ListAllDepartures(ctx, filter)
			if err != nil {
				return err
			}
			ids = collectIDs(departures, func(departure client.Departure) string { return departure.ID })
		}
		return s.deleteItems("departure", ids, options.DryRun, func(ids []string) (*client.WriteResult, error) {
			return s.api.ApplyDepartureBatch(ctx, client.DepartureBatch{Delete: ids}, options)
		})
	})
}

// deleteItems calls deleteBatch with as many ids as a batch takes. noun names one item.
func (s *session) deleteItems(noun string, ids []string, isDryRun bool, deleteBatch func(ids []string) (*client.WriteResult, error)) error {
	version, err := applyBatches(slices.Collect(slices.Chunk(ids, planning.MaxBatchOperationCount)), isDryRun, func(ids []string, _ bool) (*client.WriteResult, error) {
		return deleteBatch(ids)
	}, false)
	if err != nil {
		return err
	}
	verb := "Deleted"
	if isDryRun {
		verb = "Would delete"
	}
	result := map[string]any{"deleted": ids, "version": version, "dry_run": isDryRun}
	return s.printMessage(result, "%s", strings.TrimSuffix(verb+" "+formatCount(len(ids), noun)+": "+formatFirstIDs(ids), ": ")+".")
}

// applyBatches returns the last version. With checksFirst, it saves the first of several batches only once all have passed a dry run.
func applyBatches[Batch any](batches []Batch, isDryRun bool, apply func(batch Batch, isDryRun bool) (*client.WriteResult, error), checksFirst bool) (version uint64, err error) {
	if checksFirst && !isDryRun && len(batches) > 1 {
		if _, err := applyBatches(batches[1:], true, apply, false); err != nil {
			return 0, err
		}
	}
	for index, batch := range batches {
		result, err := apply(batch, isDryRun)
		if err != nil && index > 0 && !isDryRun {
			return 0, markPartialChange(fmt.Errorf("saved %d of %d parts; repeat the command for the rest: %w", index, len(batches), err))
		} else if err != nil {
			return 0, err
		}
		version = result.Version
	}
	return version, nil
}

func formatCount(count int, noun string) string {
	if count == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", count, noun)
}
