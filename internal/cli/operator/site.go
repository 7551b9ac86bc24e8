package operator

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

func newClusterCloseSiteCommand() *cobra.Command {
	s := new(session)
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "close-site DEPOT --confirm-off",
		Short: "Give a depot whose site node is off for good another owner",
		Long: `Attest that the site node of DEPOT is off, or cut off from all its chargers. The depot then goes to a
site on another machine, or else to the central controllers. A site that restarts on its own machine needs no attestation.

A site that has only lost its uplink goes on granting, so have somebody check at the depot. Otherwise
its circuits can be overdrawn. The audit trail records the attestation.`,
		Example:           "  ampgrant cluster close-site north --confirm-off",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: s.completeIDs(listDepotIDs),
	}
	command.Flags().BoolVar(&isConfirmed, "confirm-off", false, "attest that the site node reaches no charger")
	return s.bindCommand(command, func(ctx context.Context, arguments []string) error {
		if !isConfirmed {
			return newExitError(ExitRefused, "if the site node of %q still runs, its circuits can be overdrawn; to attest that it is off, add --confirm-off", arguments[0])
		}
		result, err := s.api.CloseSite(ctx, arguments[0], client.WriteOptions{})
		if err != nil {
			return err
		}
		return s.printMessage(result, "Closed the delegation of %s.", arguments[0])
	})
}

func (r *report) addSiteTable(sites []client.SiteStatus) {
	if len(sites) > 0 {
		r.startTable("SITE", "DEPOT", "OWNS IT", "REACHABLE", "PROBLEM")
	}
	for _, site := range sites {
		r.addRow(site.Name, site.Depot, formatBool(site.OwnsDepot), formatBool(site.Reachable), site.UnavailableReason)
	}
}

func (r *report) addSiteOutages(depots []client.DepotSummary) {
	for _, depot := range depots {
		if depot.Outage != nil {
			r.addOutageLine(depot.ID, depot.Outage.Since, depot.Outage.MaxAmps)
		}
	}
}

func (r *report) addOutageLine(depotID string, since time.Time, maxAmps int32) {
	r.addLine("%s has been offline since %s, and may draw %s until it hears of new rules again.", depotID, since.Format(time.RFC3339), formatAmps(maxAmps))
}
