package operator

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func newTopologyCommand() *cobra.Command {
	return newGroupCommand("topology", "Validate, compare, apply and export the depots' wiring",
		newTopologyValidateCommand(), newTopologyDiffCommand(), newTopologyApplyCommand(), newTopologyExportCommand(),
		newTopologyRetireCommand(), newTopologyIsolateCommand())
}

type topologySummary struct {
	DepotCount   int `json:"depot_count"`
	CircuitCount int `json:"circuit_count"`
	ChargerCount int `json:"charger_count"`
}

func newTopologyValidateCommand() *cobra.Command {
	p := new(printer)
	var path string
	command := &cobra.Command{
		Use:     "validate -f FILE",
		Short:   "Check a topology file, without a cluster",
		Example: "  ampgrant topology validate -f depots.yaml",
		Args:    cobra.NoArgs,
	}
	addFileFlag(command, &path)
	return p.bindOfflineCommand(command, func(context.Context, []string) error {
		fleet, err := parseFile(command, path, topology.Parse)
		if err != nil {
			return err
		}
		summary := topologySummary{DepotCount: len(fleet.Depots)}
		for _, depot := range fleet.Depots {
			summary.CircuitCount += len(depot.Circuits)
			summary.ChargerCount += len(depot.Chargers)
		}
		return p.printMessage(summary, "Valid. Depots: %d, circuits: %d, chargers: %d.", summary.DepotCount, summary.CircuitCount, summary.ChargerCount)
	})
}

// topologyPlan is a file's fleet and its differences from the stored revision.
type topologyPlan struct {
	fleet    *client.Fleet
	revision uint64
	changes  []topologyChange
}

func (s *session) planTopology(ctx context.Context, path string) (*topologyPlan, error) {
	fleet, err := parseFile(s.command, path, topology.Parse)
	if err != nil {
		return nil, err
	}
	stored, revision, err := s.api.GetTopology(ctx)
	if err != nil {
		return nil, err
	}
	return &topologyPlan{fleet: fleet, revision: revision, changes: diffTopology(stored, fleet)}, nil
}

func newTopologyDiffCommand() *cobra.Command {
	s := new(session)
	var path string
	command := &cobra.Command{
		Use:     "diff -f FILE",
		Short:   "Show what a topology file would change, and which chargers would drain",
		Example: "  ampgrant topology diff -f depots.yaml",
		Args:    cobra.NoArgs,
	}
	addFileFlag(command, &path)
	return s.bindCommand(command, func(ctx context.Context, _ []string) error {
		plan, err := s.planTopology(ctx, path)
		if err != nil {
			return err
		}
		return s.printResult(applyResult[topologyChange]{Changes: plan.changes}, func(r *report) { r.addTopologyChanges(plan.changes) })
	})
}

type topologyApplyOptions struct {
	path                    string
	isDryRun, allowsRemoval bool
}

func newTopologyApplyCommand() *cobra.Command {
	s := new(session)
	var options topologyApplyOptions
	command := &cobra.Command{
		Use:   "apply -f FILE",
		Short: "Replace the whole topology atomically",
		Long: `Show how a topology file differs from the stored topology, and replace that with it.

If the file lacks a depot or a charger and --allow-removal is not set, or if the
stored topology changes meanwhile, nothing is saved.`,
		Example: "  ampgrant topology apply -f depots.yaml\n  ampgrant topology apply -f depots.yaml --allow-removal --dry-run",
		Args:    cobra.NoArgs,
	}
	addFileFlag(command, &options.path)
	command.Flags().BoolVar(&options.isDryRun, "dry-run", false, "let the cluster check the change, and save nothing")
	command.Flags().BoolVar(&options.allowsRemoval, "allow-removal", false, "remove the depots and chargers that the file lacks")
	return s.bindCommand(command, func(ctx context.Context, _ []string) error { return s.applyTopology(ctx, options) })
}

func (s *session) applyTopology(ctx context.Context, options topologyApplyOptions) error {
	plan, err := s.planTopology(ctx, options.path)
	if err != nil {
		return err
	}
	result := applyResult[topologyChange]{Changes: plan.changes}
	depotCount, chargerCount := countChanges(plan.changes, actionRemove, kindDepot), countChanges(plan.changes, actionRemove, kindCharger)
	switch {
	case depotCount+chargerCount > 0 && !options.allowsRemoval:
		err = newExitError(ExitRefused, "nothing was saved: %s lacks %d of the stored depots and %d of the chargers; to remove them, add --allow-removal",
			options.path, depotCount, chargerCount)
	case len(plan.changes) > 0:
		result.WriteResult, err = s.api.PutTopology(ctx, plan.fleet,
			client.WriteOptions{IfVersion: &plan.revision, DryRun: options.isDryRun, AllowRemoval: options.allowsRemoval})
	}
	return cmp.Or(err, s.printResult(result, func(r *report) {
		r.addTopologyChanges(plan.changes)
		switch {
		case result.WriteResult == nil:
		case result.DryRun:
			r.addLine("Dry run: nothing was saved.")
		default:
			r.addLine("Saved as revision %d.", result.Version)
		}
	}))
}

func newTopologyExportCommand() *cobra.Command {
	s := new(session)
	return s.bindCommand(&cobra.Command{
		Use:     "export",
		Short:   "Print the topology as a file for 'topology apply'",
		Example: "  ampgrant topology export > depots.yaml",
		Args:    cobra.NoArgs,
	}, func(ctx context.Context, _ []string) error {
		fleet, _, err := s.api.GetTopology(ctx)
		if err != nil {
			return err
		}
		return s.printDocument(fleet)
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
