package operator

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strings"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/common/core/planning"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// noneValue removes a setting.
const noneValue = "none"

func newPlanCommand() *cobra.Command {
	return newGroupCommand("plan", "Set a depot's default departure, and what its plan minimizes", newPlanSetCommand(), newPlanShowCommand())
}

// getPlanSettings returns empty settings for a depot that has none.
func (s *session) getPlanSettings(ctx context.Context, depotID string) (*client.PlanSettings, error) {
	settings, err := s.api.GetPlanSettings(ctx, depotID)
	if isAbsentItem(err) {
		return &client.PlanSettings{Depot: depotID}, nil
	}
	return settings, err
}

func newPlanSetCommand() *cobra.Command {
	s := &session{rewritesDocuments: true}
	var given client.PlanSettings
	var departure client.DefaultDeparture
	command := &cobra.Command{
		Use:   "set DEPOT",
		Short: "Change the given settings of a depot",
		Long: `Change the given settings of a depot, and keep the others.

The default departure applies to each plugged vehicle that has no departure of its own. With the
objective cost or peak, charging is deferred to cheaper times or spread out, as far as all vehicles
still get their energy. cost needs a tariff.`,
		Example: `  ampgrant plan set north --departure 06:00 --energy 60kWh
  ampgrant plan set north --objective cost
  ampgrant plan set north --departure none`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: s.completeIDs(listDepotIDs),
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringVar(&departure.Time, "departure", "", "local `time` of the default departure, such as 06:00, or none")
	flags.StringSliceVar(&departure.Weekdays, "weekdays", nil, "`days` of the default departure, such as mon-fri (default every day)")
	addNeedFlags(flags, &departure.EnergyWh, &departure.TargetPercent)
	flags.StringVar(&given.Objective, "objective", "", "`objective`: cost, peak or none")
	flags.Int32Var(&given.BillingStartDay, "billing-start-day", 0, "`day` of the month on which the period of the demand charge starts (default 1)")
	command.MarkFlagsOneRequired("departure", "weekdays", "energy", "target", "objective", "billing-start-day")
	setFlagCompletion(command, "objective", completeChoices(planning.ObjectiveCost, planning.ObjectivePeak, noneValue))
	return s.bindCommand(command, func(ctx context.Context, arguments []string) error {
		settings, err := s.getPlanSettings(ctx, arguments[0])
		if err != nil {
			return err
		}
		copyIfChanged(command, "billing-start-day", &settings.BillingStartDay, given.BillingStartDay)
		if copyIfChanged(command, "objective", &settings.Objective, strings.ToLower(given.Objective)); settings.Objective == noneValue {
			settings.Objective = ""
		}
		if settings.DefaultDeparture, err = mergeDefaultDeparture(command, settings.DefaultDeparture, departure); err != nil {
			return err
		}
		result, err := s.api.PutPlanSettings(ctx, *settings, client.WriteOptions{IfVersion: &settings.Version})
		if err != nil {
			return err
		}
		if settings.Objective == planning.ObjectiveCost {
			if _, err := s.api.GetTariff(ctx, settings.Depot); isAbsentItem(err) {
				printNotices(command, "the objective cost defers nothing until the depot has a tariff; see ampgrant tariff set")
			}
		}
		saved := planning.DecodeSettings(settings.Encode())
		return s.printResult(result, func(r *report) {
			r.addLine("%s.", describeSave(result, "the settings of "+settings.Depot))
			r.addPlanSettings(&saved)
		})
	})
}

// mergeDefaultDeparture applies the command's flags, whose values are in given, to stored. Either default may be nil.
func mergeDefaultDeparture(command *cobra.Command, stored *client.DefaultDeparture, given client.DefaultDeparture) (*client.DefaultDeparture, error) {
	merged := cmp.Or(stored, &client.DefaultDeparture{})
	copyIfChanged(command, "departure", &merged.Time, given.Time)
	copyIfChanged(command, "weekdays", &merged.Weekdays, given.Weekdays)
	copyIfChanged(command, "energy", &merged.EnergyWh, given.EnergyWh)
	copyIfChanged(command, "target", &merged.TargetPercent, given.TargetPercent)
	switch hasNeed := merged.EnergyWh != 0 || merged.TargetPercent != 0; {
	case strings.EqualFold(merged.Time, noneValue), merged.Time == "" && !hasNeed && merged.Weekdays == nil:
		return nil, nil
	case merged.Time == "" || !hasNeed:
		return nil, newExitError(ExitUsage, "a default departure needs --departure, and --energy or --target")
	}
	return merged, nil
}

func newPlanShowCommand() *cobra.Command {
	s := new(session)
	command := &cobra.Command{
		Use: "show DEPOT", Short: "Show a depot's settings", Example: "  ampgrant plan show north", Args: cobra.ExactArgs(1), ValidArgsFunction: s.completeIDs(listDepotIDs),
	}
	return s.bindCommand(command, func(ctx context.Context, arguments []string) error {
		settings, err := s.getPlanSettings(ctx, arguments[0])
		if err != nil {
			return err
		}
		return s.printResult(settings, func(r *report) { r.addPlanSettings(settings) })
	})
}

func (r *report) addPlanSettings(settings *client.PlanSettings) {
	if departure := settings.DefaultDeparture; departure == nil {
		r.addLine("Default departure: none")
	} else {
		r.addLine("Default departure: %s %s with %s", departure.Time, formatDays(departure.Weekdays), formatNeed(departure.EnergyWh, departure.TargetPercent))
	}
	if settings.Objective == planning.ObjectivePeak {
		r.addLine("Objective: peak, in months from day %d", max(settings.BillingStartDay, 1))
	} else {
		r.addLine("Objective: %s", cmp.Or(settings.Objective, noneValue))
	}
}

func formatDays(weekdays []string) string {
	if len(weekdays) == 0 {
		return "every day"
	}
	return "on " + strings.Join(weekdays, ",")
}

// isAbsentItem tells a depot without settings or without a tariff from a depot that does not exist.
func isAbsentItem(err error) bool {
	problem, ok := errors.AsType[*client.Problem](err)
	return ok && problem.Status == http.StatusNotFound && problem.Field == "id"
}
