package operator

import (
	"cmp"
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

func newReadinessCommand() *cobra.Command {
	s := new(session)
	var filter client.ReadinessFilter
	command := &cobra.Command{
		Use:   "readiness [DEPOT]",
		Short: "Show which vehicles will lack energy at departure, and why",
		Long: `Forecast each vehicle's energy at departure, the worst first. Without a depot, list the
vehicles of all depots that will be short or whose need is unknown.`,
		Example:           "  ampgrant readiness\n  ampgrant readiness north",
		Args:              cobra.MaximumNArgs(1),
		ValidArgsFunction: s.completeIDs(listDepotIDs),
	}
	command.Flags().BoolVar(&filter.IncludesReady, "all", false, "without a depot, also list the vehicles that are ready or on track")
	command.Flags().Uint32Var(&filter.Limit, "limit", 100, "without a depot, the highest `number` of vehicles to list")
	return s.bindCommand(command, func(ctx context.Context, arguments []string) error {
		if len(arguments) == 0 {
			fleet, err := s.api.GetFleetReadiness(ctx, filter)
			if err != nil {
				return err
			}
			return s.printResult(fleet, func(r *report) { r.addFleetReadiness(fleet, filter) })
		}
		depot, err := s.api.GetDepotReadiness(ctx, arguments[0])
		if err != nil {
			return err
		}
		return s.printResult(depot, func(r *report) {
			r.addReadinessSummary(&depot.ReadinessSummary)
			r.addVehicleReadiness(depot.Vehicles, []client.ReadinessSummary{depot.ReadinessSummary})
		})
	})
}

func (r *report) addFleetReadiness(fleet *client.FleetReadiness, filter client.ReadinessFilter) {
	var total client.ReadinessSummary
	pendingCount := 0
	for _, depot := range fleet.Depots {
		total.VehicleCount, total.ShortCount, total.ShortfallWh = total.VehicleCount+depot.VehicleCount, total.ShortCount+depot.ShortCount, total.ShortfallWh+depot.ShortfallWh
		if depot.Plan == "pending" {
			pendingCount++
		}
	}
	if len(fleet.Depots) > 0 {
		r.addLine("%s in %s: %s.", formatCount(int(total.VehicleCount), "vehicle"), formatCount(len(fleet.Depots), "depot"), describeShortCount(&total))
	} else if len(fleet.UnreportedDepots) == 0 {
		r.addLine("No depot has a departure or a default; see ampgrant departure apply and ampgrant plan set.")
	}
	if pendingCount > 0 {
		r.addLine("The first plan is still being computed in %s.", formatCount(pendingCount, "depot"))
	}
	if len(fleet.UnreportedDepots) > 0 {
		r.addLine("Nothing is known of %s, whose controller did not answer: %s.", formatCount(len(fleet.UnreportedDepots), "depot"), formatFirstIDs(fleet.UnreportedDepots))
	}
	r.addVehicleReadiness(fleet.Vehicles, fleet.Depots)
	if len(fleet.Vehicles) == int(filter.Limit) && fleet.OmittedVehicleCount > 0 {
		r.addLine("For more vehicles, raise --limit or name a depot.")
	}
}

func describeShortCount(summary *client.ReadinessSummary) string {
	if summary.ShortCount == 0 {
		return "none is forecast to be short"
	}
	return fmt.Sprintf("%d will be short, by %s in all", summary.ShortCount, formatEnergy(summary.ShortfallWh))
}

func (r *report) addReadinessSummary(depot *client.ReadinessSummary) {
	switch depot.Plan {
	case "none":
		r.addLine("%s has no departure and no default, so its vehicles share equally; see ampgrant departure apply and ampgrant plan set.", depot.Depot)
	case "pending":
		r.addLine("The first plan of %s is still being computed, so its vehicles share equally.", depot.Depot)
	default:
		r.addLine("%s in %s: %s.", formatCount(int(depot.VehicleCount), "vehicle"), depot.Depot, describeShortCount(depot))
	}
	if depot.IsInfeasible {
		r.addLine("No schedule meets all needs; the best one misses about %s.", formatEnergy(depot.DeficitWh))
	}
	if depot.Problem != "" {
		r.addLine("Problem: %s.", depot.Problem)
	}
}

// addVehicleReadiness takes the summaries of the vehicles' depots.
func (r *report) addVehicleReadiness(vehicles []client.VehicleReadiness, depots []client.ReadinessSummary) {
	if len(vehicles) == 0 {
		return
	}
	locations := map[string]*time.Location{}
	for _, depot := range depots {
		location, _ := loadLocation(depot.TimeZone) // Times name their zone, so UTC can stand in.
		locations[depot.Depot] = cmp.Or(location, time.UTC)
	}
	r.startTable("DEPOT", "VEHICLE", "CHARGER", "DEPARTURE", "STATE", "NEED", "SO FAR", "AT DEPARTURE", "SHORT BY", "DETAIL")
	for _, vehicle := range vehicles {
		location, departure := locations[vehicle.Depot], ""
		if vehicle.DepartureTime != nil {
			departure = vehicle.DepartureTime.In(location).Format("Mon 15:04 MST")
		}
		r.addRow(vehicle.Depot, vehicle.Vehicle, formatPlug(vehicle.Charger, int(vehicle.Connector)), departure, strings.ReplaceAll(string(vehicle.State), "_", " "),
			formatUnlessZero(vehicle.NeededWh, formatEnergy), formatEnergy(vehicle.DeliveredWh), formatEnergy(vehicle.ExpectedWh),
			formatUnlessZero(vehicle.ShortfallWh, formatEnergy), describeReadiness(&vehicle, location))
	}
}

var shortfallReasons = map[string]string{
	"time": "its stay is too short even at full current", "cap": "the caps leave too little even for it alone",
	"capacity": "the vehicles together need more than the circuit carries", "uncontrolled": "its charger's limit cannot be changed", "not_plugged": "it is not plugged in",
	"fault": "its connector reports a fault", "stopped": "it is plugged in, but draws nothing",
}

var readinessWaitReasons = map[string]string{
	"not_plugged": "not plugged in yet", "uncontrolled": "its charger's limit cannot be changed", "cap": "waits for a cap to end",
	"order": "waits for more urgent vehicles", "shed": "is served last", "price": "waits for a lower price", "peak": "waits to keep the peak low",
}

func describeReadiness(vehicle *client.VehicleReadiness, location *time.Location) string {
	var parts []string
	if reason := vehicle.ShortfallReason; reason != "" {
		if parts = append(parts, cmp.Or(shortfallReasons[reason], reason)); vehicle.LimitingCircuit != "" {
			parts[0] += " (" + vehicle.LimitingCircuit + ")"
		}
	} else if reason := vehicle.WaitReason; reason != "" {
		if parts = append(parts, cmp.Or(readinessWaitReasons[reason], reason)); vehicle.StartTime != nil {
			parts = append(parts, "starts "+vehicle.StartTime.In(location).Format("15:04"))
		}
	}
	if vehicle.State == client.ReadinessOnTrack && vehicle.FinishTime != nil {
		parts = append(parts, "done "+vehicle.FinishTime.In(location).Format("15:04"))
	}
	if vehicle.Problem != "" {
		parts = append(parts, vehicle.Problem)
	}
	return strings.Join(parts, "; ")
}
