package operator

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/core/topologycsv"
	"github.com/veltra-depots/ampgrant/internal/common/fleetfile"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func newTopologyCommand() *cobra.Command {
	return newGroupCommand("topology", "Validate, compare, apply and export the depots' wiring",
		newTopologyValidateCommand(), newTopologyDiffCommand(), newTopologyApplyCommand(), newTopologyExportCommand(),
		newTopologyRetireCommand(), newTopologyIsolateCommand(), newTopologyResetCommand())
}

// topologyFile is the input of validate, diff and apply.
type topologyFile struct {
	path  string
	isCSV bool
}

func (f *topologyFile) addFlags(command *cobra.Command) {
	addFileFlag(command, &f.path)
	command.Flags().Lookup("file").Usage = "YAML, JSON or CSV `file`, or - for standard input"
	command.Flags().BoolVar(&f.isCSV, "csv", false, "read CSV, although the name of the file does not end in .csv or .tsv")
}

// readFleet returns the depots with depotIDs, or all, and prints their warnings. A CSV
// file takes the values of the columns that it lacks from stored.
func (f *topologyFile) readFleet(command *cobra.Command, depotIDs []string, stored []client.Depot) (*client.Fleet, error) {
	parse := fleetfile.SelectParser(f.path)
	if f.isCSV || fleetfile.IsCSV(f.path) {
		parse = func(data []byte) (*client.Fleet, error) { return topologycsv.ParseUpdate(data, stored) }
	}
	fleet, err := parseFile(command, f.path, parse)
	if err != nil {
		return nil, err
	}
	if fleet.Depots, err = selectDepots(fleet.Depots, depotIDs, f.path); err != nil {
		return nil, err
	}
	for _, warning := range append(fleet.ListWarnings(), fleet.ListOmissions()...) {
		command.PrintErrln("Warning: " + warning)
	}
	return fleet, nil
}

func (r *report) addTopologyNotices(notices []string) {
	for _, notice := range notices {
		r.addLine("Note: %s", notice)
	}
}

type topologySummary struct {
	DepotCount   int      `json:"depot_count"`
	CircuitCount int      `json:"circuit_count"`
	ChargerCount int      `json:"charger_count"`
	Notices      []string `json:"notices,omitempty"`
}

func newTopologyValidateCommand() *cobra.Command {
	p := new(printer)
	var file topologyFile
	command := &cobra.Command{
		Use:     "validate -f FILE",
		Short:   "Check a topology file, without a cluster",
		Example: "  ampgrant topology validate -f depots.yaml\n  ampgrant topology validate -f north.csv",
		Args:    cobra.NoArgs,
	}
	file.addFlags(command)
	allowsLoosening := command.Flags().Bool("allow-loosening", false, "accept a voltage that is usual between phases, such as 400, as one between phase and neutral")
	return p.bindOfflineCommand(command, func(context.Context, []string) error {
		fleet, err := file.readFleet(command, nil, nil)
		if err != nil {
			return err
		}
		if err := topology.CheckAmbiguousIDs(nil, fleet.Depots); err != nil {
			return fmt.Errorf("%s: %w", file.path, err)
		}
		summary := topologySummary{DepotCount: len(fleet.Depots), Notices: fleet.Notices}
		var loosenings []topology.Loosening
		for _, depot := range fleet.Depots {
			summary.CircuitCount += len(depot.Circuits)
			summary.ChargerCount += len(depot.Chargers)
			loosenings = append(loosenings, topology.CompareDepots(nil, &depot)...)
		}
		if len(loosenings) > 0 && !*allowsLoosening {
			return newExitError(ExitRefused, "%s: %s; correct that, or confirm with --allow-loosening", file.path, topology.DescribeLoosenings(loosenings))
		}
		return p.printResult(summary, func(r *report) {
			r.addTopologyNotices(summary.Notices)
			r.addLine("Valid. Depots: %d, circuits: %d, chargers: %d.", summary.DepotCount, summary.CircuitCount, summary.ChargerCount)
		})
	})
}

func newTopologyExportCommand() *cobra.Command {
	s := &session{rewritesDocuments: true}
	var depotIDs []string
	command := &cobra.Command{
		Use:     "export",
		Short:   "Print the topology as a file for 'topology apply'",
		Example: "  ampgrant topology export > depots.yaml\n  ampgrant topology export --depot north > north.yaml",
		Args:    cobra.NoArgs,
	}
	command.Flags().StringSliceVar(&depotIDs, "depot", nil, "print only the depot with this `ID`; repeat for several")
	return s.bindCommand(command, func(ctx context.Context, _ []string) error {
		fleet, _, err := s.api.GetTopology(ctx)
		if err != nil {
			return err
		}
		if fleet.Depots, err = selectDepots(fleet.Depots, depotIDs, "the cluster"); err != nil {
			return err
		}
		return printDocument(&s.printer, fleet.Depots, 1, func(depots []client.Depot) any { return client.Fleet{Depots: depots} })
	})
}

func newTopologyRetireCommand() *cobra.Command {
	s := new(session)
	return s.bindCommand(&cobra.Command{
		Use:   "retire CHARGER",
		Short: "Drain a charger's device so that another may replace it",
		Long: `Cut a charger's device to 0 A and lock it out, so that another device may take its id.

If the device has already been removed, run 'topology isolate' next.`,
		Example:           "  ampgrant topology retire north-001",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: s.completeIDs(listChargerIDs),
	}, func(ctx context.Context, arguments []string) error {
		result, err := s.api.RetireCharger(ctx, arguments[0], client.WriteOptions{})
		if err != nil {
			return err
		}
		return s.printMessage(result, "Retired the device of %s. Another can connect once it has drained or is isolated.", arguments[0])
	})
}

func newTopologyIsolateCommand() *cobra.Command {
	s := new(session)
	var isConfirmed bool
	command := &cobra.Command{
		Use:   "isolate CHARGER --confirm-disconnected",
		Short: "Release the current of a draining charger that will never reconnect",
		Long: `Attest that a draining charger is electrically disconnected, which releases its current.

If it is not, its circuit can be overdrawn. The audit trail records the attestation.`,
		Example:           "  ampgrant topology isolate north-001 --confirm-disconnected",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: s.completeIDs(listChargerIDs),
	}
	command.Flags().BoolVar(&isConfirmed, "confirm-disconnected", false, "attest that the charger cannot draw current")
	return s.bindCommand(command, func(ctx context.Context, arguments []string) error {
		if !isConfirmed {
			return newExitError(ExitRefused, "if charger %q still draws current, its circuit can be overdrawn; to attest that it cannot, add --confirm-disconnected", arguments[0])
		}
		result, err := s.api.IsolateCharger(ctx, arguments[0], client.WriteOptions{})
		if err != nil {
			return err
		}
		return s.printMessage(result, "Released the current of %s.", arguments[0])
	})
}

func newTopologyResetCommand() *cobra.Command {
	s := new(session)
	command := &cobra.Command{
		Use:               "reset CHARGER",
		Short:             "Trust a repaired charger again that was measured above its limit",
		Example:           "  ampgrant topology reset north-001",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: s.completeIDs(listChargerIDs),
	}
	return s.bindCommand(command, func(ctx context.Context, arguments []string) error {
		result, err := s.api.ResetCharger(ctx, arguments[0], client.WriteOptions{})
		if err != nil {
			return err
		}
		return s.printMessage(result, "%s counts at its limit again.", arguments[0])
	})
}
