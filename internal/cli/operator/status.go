package operator

import (
	"context"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	minWatchInterval = 100 * time.Millisecond
	// clearScreen moves the cursor to the top left and erases the display.
	clearScreen = "\x1b[H\x1b[2J"
)

func newStatusCommand() *cobra.Command {
	s := new(session)
	var shouldWatch bool
	var interval time.Duration
	command := &cobra.Command{
		Use:               "status [DEPOT]",
		Short:             "Show all depots, in order of severity, or one depot's circuits and chargers",
		Example:           "  ampgrant status\n  ampgrant status north --watch",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: s.completeIDs(listDepotIDs),
	}
	command.Flags().BoolVarP(&shouldWatch, "watch", "w", false, "refresh until interrupted")
	command.Flags().DurationVar(&interval, "interval", 2*time.Second, "time between refreshes")
	return s.bindCommand(command, func(ctx context.Context, arguments []string) error {
		if shouldWatch {
			return s.watchStatus(ctx, arguments, interval)
		}
		result, render, err := s.fetchStatus(ctx, arguments)
		if err != nil {
			return err
		}
		return s.printResult(result, render)
	})
}

// fetchStatus returns the arguments of printResult for the fleet, or for the depot in arguments.
func (s *session) fetchStatus(ctx context.Context, arguments []string) (any, func(*report), error) {
	if len(arguments) == 0 {
		list, err := s.api.ListDepots(ctx)
		return list, func(r *report) { r.addDepots(list.Depots) }, err
	}
	getStatus := s.api.GetMinimalDepotStatus
	if s.isJSON {
		getStatus = s.api.GetDepotStatus
	}
	status, err := getStatus(ctx, arguments[0])
	return status, func(r *report) { r.addDepotStatus(status) }, err
}

// watchStatus continues through outages, and returns nil when ctx ends.
func (s *session) watchStatus(ctx context.Context, arguments []string, interval time.Duration) error {
	if interval < minWatchInterval {
		return newExitError(ExitUsage, "--interval %s must be at least %s", interval, minWatchInterval)
	}
	s.api.MaxAttempts = 1
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for {
		result, render, err := s.fetchStatus(ctx, arguments)
		switch {
		case ctx.Err() != nil:
			return nil // An interrupt is the ordinary end of a watch.
		case err == nil:
			s.startFrame()
			if err := s.printResult(result, render); err != nil {
				return err
			}
		case classifyError(err) == ExitUnavailable:
			s.startFrame()
			s.command.PrintErrln("Unavailable:", EscapeText(err.Error()))
		default:
			return err
		}
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
}

// startFrame prints the time of a refresh. On a terminal it first erases the previous one.
func (s *session) startFrame() {
	if s.isJSON {
		return
	}
	output, separator := s.command.OutOrStdout(), "\n"
	if file, ok := output.(*os.File); ok {
		if info, err := file.Stat(); err == nil && info.Mode()&fs.ModeCharDevice != 0 {
			separator = clearScreen
		}
	}
	fmt.Fprintf(output, "%s%s\n", separator, time.Now().Format(time.DateTime))
}

func (r *report) addDepots(depots []client.DepotSummary) {
	const unknown = "unknown"
	r.startTable("DEPOT", "CONDITION", "EXPOSURE", "CAP", "RATING", "CONNECTED", "PLUGGED", "CHARGING", "PAUSED", "WAITING", "OWNER")
	for _, depot := range depots {
		if !depot.HasFigures() {
			r.addRow(depot.ID, depot.Condition, unknown, unknown, unknown, unknown, unknown, unknown, unknown, unknown, depot.Owner)
			continue
		}
		r.addRow(depot.ID, depot.Condition, formatAmps(depot.ExposureAmps), formatAmps(depot.CapAmps), formatAmps(depot.RatingAmps),
			fmt.Sprintf("%d/%d", depot.ConnectedCount, depot.ChargerCount), depot.PluggedCount, formatChargingCount(&depot), depot.PausedCount, depot.WaitingCount, depot.Owner)
	}
	for _, depot := range depots {
		if depot.Condition == client.ConditionStopped {
			r.addLine("An assertion failed, so %s gets no grants and its figures are stale. Save the log of %s, and restart it.", depot.ID, depot.Owner)
		}
		if depot.ShortVehicleCount > 0 {
			r.addLine("In %s, %s will be short at departure; see ampgrant readiness.", depot.ID, formatCount(int(depot.ShortVehicleCount), "vehicle"))
		}
		if depot.UncontrolledCount > 0 || depot.FaultyCount > 0 {
			r.addLine("Chargers of %s: %d uncontrolled and counted at their hardware maximum, %d faulty.", depot.ID, depot.UncontrolledCount, depot.FaultyCount)
		}
	}
	r.addOfflineDepots(depots)
	r.addSiteOutages(depots)
	if slices.ContainsFunc(depots, func(depot client.DepotSummary) bool { return depot.Condition == client.ConditionRestored }) {
		r.addLine("The store was restored. No limit rises until 'ampgrant cluster confirm' is run, nor in a depot that 'ampgrant cluster attest' lists.")
	}
}

func (r *report) addDepotStatus(status *client.DepotStatus) {
	r.addDepots([]client.DepotSummary{status.DepotSummary})
	if !status.HasFigures() {
		return
	}
	r.startTable("CIRCUIT", "PARENT", "EXPOSURE", "CAP", "RATING", "CAP RULE", "CAP IN KW", "RATING IN KW")
	for _, circuit := range status.Circuits {
		r.addRow(circuit.ID, circuit.Parent, formatAmps(circuit.ExposureAmps), formatAmps(circuit.CapAmps), formatAmps(circuit.RatingAmps),
			formatCapRule(circuit.CapRule, circuit.CapScope), formatKilowatts(circuit.CapWatts), formatKilowatts(circuit.RatingWatts))
	}
	r.addBaseLoads(status.Circuits)
	r.addOfflineCircuits(status.Circuits)
	if len(status.ActiveRules) > 0 {
		r.addRules(status.ActiveRules)
	}
	if status.OmittedRuleCount > 0 {
		r.addLine("%d more rules are active; 'rule list --depot %s' lists all.", status.OmittedRuleCount, status.ID)
	}
	r.startTable("CHARGER", "CIRCUIT", "STATE", "DEMAND", "TARGET", "LIMIT", "FALLBACK", "BOUND BY")
	for _, charger := range status.Chargers {
		r.addRow(charger.ID, charger.Circuit, formatChargerState(&charger), formatChargerAmps(&charger, charger.DemandMaxAmps), formatChargerAmps(&charger, charger.TargetAmps),
			formatLimit(&charger), formatFallback(&charger), formatConstraint(charger.Constraint))
	}
	r.addConnectors(status.Chargers...)
	for _, charger := range status.Chargers {
		if charger.Fault != "" {
			r.addLine("%s %s.", charger.ID, charger.Fault)
		}
	}
	r.addWarnings(status.Chargers)
}

// addWarnings prints each warning once, because all chargers of a model have the same.
func (r *report) addWarnings(chargers []client.ChargerStatus) {
	idsByWarning := map[string][]string{}
	for _, charger := range chargers {
		if charger.Warning != "" {
			idsByWarning[charger.Warning] = append(idsByWarning[charger.Warning], charger.ID)
		}
	}
	for _, warning := range slices.Sorted(maps.Keys(idsByWarning)) {
		r.addLine("Warning for %s: it %s.", strings.Join(idsByWarning[warning], ", "), warning)
	}
}

// formatLimit gives only a bound for a charger that is disconnected or has not answered its controller, whose last report may be old or missing.
func formatLimit(charger *client.ChargerStatus) string {
	if (!charger.Connected || charger.LimitIsUpperBound || charger.UncontrolledReason != "") && charger.ExposureAmps > 0 {
		return "up to " + formatAmps(charger.ExposureAmps)
	}
	return formatChargerAmps(charger, charger.LimitAmps)
}

// formatChargingCount marks a lower bound, since a vehicle at a disconnected or unresponsive charger may be charging too.
func formatChargingCount(depot *client.DepotSummary) string {
	if depot.ConnectedCount < depot.ChargerCount || depot.UnresponsiveCount > 0 {
		return fmt.Sprintf(">=%d", depot.ChargingCount)
	}
	return fmt.Sprint(depot.ChargingCount)
}

func formatChargerState(charger *client.ChargerStatus) string {
	switch {
	case charger.Draining:
		return "draining"
	case charger.Planned:
		return "planned"
	case !charger.Connected:
		return "disconnected"
	case charger.UncontrolledReason != "":
		return "uncontrolled"
	case charger.Fault != "":
		return "faulty"
	case !charger.Responsive:
		return "unresponsive"
	case charger.DemandMaxAmps == 0:
		return "idle"
	case charger.PendingIncrease != nil:
		return "waiting"
	case charger.LimitAmps < max(charger.DemandMinAmps, 1):
		return "paused"
	default:
		return "charging"
	}
}

func formatConstraint(constraint client.Constraint) string {
	switch {
	case constraint.Kind == "plan" && constraint.StartTime != nil:
		return fmt.Sprintf("plan (%s), starts in %.0f min", constraint.PlanReason, max(time.Until(*constraint.StartTime).Minutes(), 1))
	case constraint.Kind == "plan":
		return fmt.Sprintf("plan (%s)", constraint.PlanReason)
	case constraint.Rule != "":
		return "rule " + formatCapRule(constraint.Rule, constraint.CapScope)
	case constraint.Circuit != "":
		return "circuit " + constraint.Circuit
	default:
		return constraint.Kind
	}
}

func newExplainCommand() *cobra.Command {
	s := new(session)
	return s.bindCommand(&cobra.Command{
		Use:               "explain CHARGER",
		Short:             "Show why a charger gets its current, and what an increase waits for",
		Example:           "  ampgrant explain north-001",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: s.completeIDs(listChargerIDs),
	}, func(ctx context.Context, arguments []string) error {
		charger, err := s.api.ExplainCharger(ctx, arguments[0])
		if err != nil {
			return err
		}
		// Departures are shown in the depot's time zone, as in ampgrant readiness.
		zones := []client.ReadinessSummary{{Depot: charger.Depot}}
		if len(charger.Vehicles) > 0 {
			if readiness, err := s.api.GetDepotReadiness(ctx, charger.Depot); err == nil {
				zones[0] = readiness.ReadinessSummary
			}
		}
		return s.printResult(charger, func(r *report) {
			r.addExplanation(charger)
			r.addConnectors(*charger)
			r.addVehicleReadiness(charger.Vehicles, zones)
		})
	})
}

func (r *report) addExplanation(charger *client.ChargerStatus) {
	r.addLine("%s", charger.Explanation)
	r.startTable("Charger", fmt.Sprintf("%s on circuit %s/%s, up to %s", charger.ID, charger.Depot, charger.Circuit, formatChargerAmps(charger, charger.MaxAmps)))
	r.addRow("State", formatChargerState(charger))
	r.addRow("Protocol", charger.Protocol)
	r.addRow("Vehicle", fmt.Sprintf("%d to %d A, %d Wh so far, priority %d",
		charger.DemandMinAmps, charger.DemandMaxAmps, charger.SessionEnergyWh, charger.Priority))
	r.addRow("Target", formatChargerAmps(charger, charger.TargetAmps))
	r.addRow("Bound by", formatConstraint(charger.Constraint))
	r.addRow("Active limit", formatLimit(charger))
	r.addRow("Fallback", formatFallback(charger))
	pending := charger.PendingIncrease
	if pending == nil {
		return
	}
	r.addRow("Waiting for", pending.WaitingFor)
	if len(pending.Blockers) == 0 {
		return
	}
	now := time.Now()
	r.startTable("PENDING CUT", "EXPOSURE", "EXCESS", "LEASE ENDS BY", "FALLBACK", "REASON")
	for _, blocker := range pending.Blockers {
		leaseEnd := now.Add(time.Duration(blocker.LeaseRemainingMS)*time.Millisecond + time.Second)
		r.addRow(blocker.Charger, formatAmps(blocker.ExposureAmps), formatAmps(blocker.ExcessAmps), leaseEnd.Format(time.TimeOnly), formatAmps(blocker.FallbackAmps), blocker.Reason)
	}
}

func formatFallback(charger *client.ChargerStatus) string {
	if charger.RebootAmps == nil {
		return formatAmps(charger.FallbackAmps)
	}
	return fmt.Sprintf("%s (%s after a reboot)", formatAmps(charger.FallbackAmps), formatAmps(*charger.RebootAmps))
}
