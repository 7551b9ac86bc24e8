package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// topologySource is a file, and the depots that it is to describe.
type topologySource struct {
	topologyFile
	isPartial bool
	depotIDs  []string
}

func (o *topologySource) addFlags(command *cobra.Command) {
	o.topologyFile.addFlags(command)
	command.Flags().BoolVar(&o.isPartial, "partial", false, "change only the depots in the file, and keep all others")
	command.Flags().StringSliceVar(&o.depotIDs, "depot", nil, "like --partial, for the file's depot with this `ID`; repeat for several")
}

// topologyPlan is a file's fleet and its differences from the stored revision.
type topologyPlan struct {
	fleet *client.Fleet
	// stored has the stored depots by id.
	stored   map[string]*client.Depot
	revision uint64
	changes  []topologyChange
	// rewiredIDs is sorted.
	rewiredIDs []string
	// storedSize includes the depots that a partial file leaves alone.
	storedSize fleetSize
}

// topologyResult is the JSON output of diff and apply.
type topologyResult struct {
	applyResult[topologyChange]
	Notices         []string              `json:"notices,omitempty"`
	RewiredChargers []string              `json:"rewired_chargers,omitempty"`
	StoppedVehicles []client.TargetChange `json:"stopped_vehicles,omitempty"`
}

func (p *topologyPlan) newResult() topologyResult {
	return topologyResult{applyResult: applyResult[topologyChange]{Changes: p.changes}, Notices: p.fleet.Notices, RewiredChargers: p.rewiredIDs}
}

func (s *session) planTopology(ctx context.Context, source topologySource) (*topologyPlan, error) {
	stored, revision, err := s.api.GetTopology(ctx)
	if err != nil {
		return nil, err
	}
	fleet, err := source.readFleet(s.command, source.depotIDs, stored.Depots)
	if err != nil {
		return nil, err
	}
	normalizeOutputs(stored, fleet)
	storedSize := measureFleet(stored)
	var keptDepots []client.Depot
	if source.isPartial || len(source.depotIDs) > 0 {
		listed := indexDepots(fleet)
		keptDepots = slices.DeleteFunc(slices.Clone(stored.Depots), func(depot client.Depot) bool { return listed[depot.ID] != nil })
		stored.Depots = slices.DeleteFunc(stored.Depots, func(depot client.Depot) bool { return listed[depot.ID] == nil })
	}
	if err := topology.CheckAmbiguousIDs(slices.Concat(keptDepots, stored.Depots), slices.Concat(keptDepots, fleet.Depots)); err != nil {
		return nil, fmt.Errorf("%s: %w", source.path, err)
	}
	return &topologyPlan{
		fleet: fleet, stored: indexDepots(stored), revision: revision, storedSize: storedSize,
		changes: diffTopology(stored, fleet), rewiredIDs: topology.ListRewiredChargers(stored.Depots, fleet.Depots),
	}, nil
}

// normalizeOutputs gives each charger of fleet the ocpp.output that the store would keep, so that no other shows as a change.
func normalizeOutputs(stored, fleet *client.Fleet) {
	storedOutputs := map[string]topology.Output{}
	for _, depot := range stored.Depots {
		for _, charger := range depot.Chargers {
			if charger.OCPP != nil {
				storedOutputs[charger.ID] = charger.OCPP.Output
			}
		}
	}
	for _, depot := range fleet.Depots {
		for _, charger := range depot.Chargers {
			if charger.OCPP.LacksOutput() {
				charger.OCPP.Output = storedOutputs[charger.ID]
			} else if charger.OCPP != nil && charger.OCPP.Unit != topology.UnitWatts {
				charger.OCPP.Output = ""
			}
		}
	}
}

// selectDepots returns the depots with the ids, or all of them if ids is empty.
func selectDepots(depots []client.Depot, ids []string, sourceName string) ([]client.Depot, error) {
	for _, id := range ids {
		if !slices.ContainsFunc(depots, func(depot client.Depot) bool { return depot.ID == id }) {
			return nil, newExitError(ExitRefused, "--depot %q: %s has no such depot", id, sourceName)
		}
	}
	return slices.DeleteFunc(depots, func(depot client.Depot) bool { return len(ids) > 0 && !slices.Contains(ids, depot.ID) }), nil
}

func indexDepots(fleet *client.Fleet) map[string]*client.Depot {
	depots := make(map[string]*client.Depot, len(fleet.Depots))
	for index := range fleet.Depots {
		depots[fleet.Depots[index].ID] = &fleet.Depots[index]
	}
	return depots
}

func newTopologyDiffCommand() *cobra.Command {
	s := &session{rewritesDocuments: true}
	var source topologySource
	command := &cobra.Command{
		Use:     "diff -f FILE",
		Short:   "Show what a topology file would change, and which vehicles it would stop",
		Example: "  ampgrant topology diff -f depots.yaml\n  ampgrant topology diff -f north.csv --partial",
		Args:    cobra.NoArgs,
	}
	source.addFlags(command)
	return s.bindCommand(command, func(ctx context.Context, _ []string) error {
		plan, err := s.planTopology(ctx, source)
		if err != nil {
			return err
		}
		result := plan.newResult()
		s.previewStops(ctx, plan, &result)
		return s.printResult(result, func(r *report) {
			r.addTopologyNotices(plan.fleet.Notices)
			r.addTopologyChanges(plan.changes)
			r.addStoppedVehicles(plan, result.StoppedVehicles)
			r.addRewiredChargers(plan.rewiredIDs)
		})
	})
}

func newTopologyApplyCommand() *cobra.Command {
	s := &session{rewritesDocuments: true}
	var source topologySource
	var options client.WriteOptions
	var confirmation rewiringConfirmation
	command := &cobra.Command{
		Use:   "apply -f FILE",
		Short: "Replace the whole topology, or some depots",
		Long: `Show how a topology file differs from the stored topology, and save the difference.

The file describes the whole fleet, unless --partial or --depot is set. Nothing is saved
if it lacks a depot or a charger and --allow-removal is not set, or if the stored topology
changes meanwhile. It needs --allow-loosening to loosen a safety or utility rule, or a
physical assumption such as a rating, a base load, a voltage or a charger's trust.
It needs --confirm-rewired with exactly the chargers that get other circuits or phases.

The change is atomic, unless the changed depots have more than 80,000 chargers and circuits.
Such a change is checked as a whole and saved in parts.`,
		Example: "  ampgrant topology apply -f depots.yaml\n  ampgrant topology apply -f north.csv --partial\n" +
			"  ampgrant topology apply -f depots.yaml --allow-removal --dry-run",
		Args: cobra.NoArgs,
	}
	source.addFlags(command)
	command.Flags().BoolVar(&options.DryRun, "dry-run", false, "let the cluster check the change, and save nothing")
	command.Flags().BoolVar(&options.AllowRemoval, "allow-removal", false,
		"remove the chargers that the file lacks and, without --partial or --depot, the depots that it lacks")
	command.Flags().BoolVar(&options.AllowLoosening, "allow-loosening", false, "accept that the change loosens physical assumptions, or safety or utility rules")
	confirmation.addFlags(command)
	return s.bindCommand(command, func(ctx context.Context, _ []string) (err error) {
		if options.ConfirmRewired, err = confirmation.readChargerIDs(command); err != nil {
			return err
		}
		return s.applyTopology(ctx, source, options)
	})
}

func (s *session) applyTopology(ctx context.Context, source topologySource, options client.WriteOptions) error {
	plan, err := s.planTopology(ctx, source)
	if err != nil {
		return err
	}
	result := plan.newResult()
	if s.previewStops(ctx, plan, &result); !options.AllowRemoval {
		err = plan.checkRemovals(source.path)
	}
	if err == nil && len(plan.changes) > 0 {
		result.WriteResult, err = s.saveTopology(ctx, plan, options)
	}
	return cmp.Or(err, s.printResult(result, func(r *report) {
		r.addTopologyNotices(plan.fleet.Notices)
		r.addTopologyChanges(plan.changes)
		r.addStoppedVehicles(plan, result.StoppedVehicles)
		switch {
		case result.WriteResult == nil:
		case result.DryRun:
			r.addLine("Dry run: nothing was saved.")
		default:
			r.addLine("Saved as revision %d.", result.Version)
		}
	}))
}

// listDepotIDs returns the depots to which the plan applies action, in id order.
func (p *topologyPlan) listDepotIDs(action string) []string {
	var ids []string
	for _, change := range p.changes {
		if change.Kind == kindDepot && change.Action == action {
			ids = append(ids, change.ID)
		}
	}
	return ids
}

// checkRemovals refuses a plan that removes anything. For a file with one depot it
// never suggests the removal of the others, which would be the rest of the fleet.
func (p *topologyPlan) checkRemovals(path string) error {
	listed, removedIDs := indexDepots(p.fleet), p.listDepotIDs(actionRemove)
	chargerCount := 0
	for _, change := range p.changes {
		if change.Kind == kindCharger && change.Action == actionRemove && listed[change.Depot] != nil {
			chargerCount++
		}
	}
	var advice []string
	if len(removedIDs) > 0 {
		advice = append(advice, fmt.Sprintf("%s lacks %d of the stored depots; to keep those and change only its own, add --partial", path, len(removedIDs)))
	}
	if len(removedIDs) > 0 && len(listed) != 1 {
		advice = append(advice, fmt.Sprintf("to remove them instead, with their %d chargers, add --allow-removal without --partial",
			countChargerChanges(p.changes, actionRemove)-chargerCount))
	}
	if chargerCount > 0 {
		flags := "--allow-removal"
		if len(removedIDs) > 0 {
			flags = "--partial --allow-removal"
		}
		advice = append(advice, fmt.Sprintf("the depots in %s lack %d of their stored chargers; to remove those, add %s", path, chargerCount, flags))
	}
	if len(advice) == 0 {
		return nil
	}
	return newExitError(ExitRefused, "nothing was saved: %s", strings.Join(advice, "; "))
}

// parallelDryRunCount keeps this process, the api node and the store busy at once.
const parallelDryRunCount = 3

// saveTopology sends only the depots that change.
func (s *session) saveTopology(ctx context.Context, plan *topologyPlan, options client.WriteOptions) (*client.WriteResult, error) {
	patches, revision := plan.buildPatches(), plan.revision
	if err := plan.checkFleetSize(patches); err != nil {
		return nil, err
	}
	sendPatch := func(patch *client.TopologyPatch, isDryRun bool) (*client.WriteResult, error) {
		patch.ConfirmRewired = topology.SelectChargerIDs(patch.Depots, plan.rewiredIDs)
		result, err := s.api.PatchTopology(ctx, patch, client.WriteOptions{IfVersion: &revision, DryRun: isDryRun, AllowLoosening: options.AllowLoosening})
		if problem, ok := errors.AsType[*client.Problem](err); ok {
			problem.Detail = strings.Replace(problem.Detail, "allow_loosening=true", "--allow-loosening", 1)
		}
		return result, err
	}
	summary := plan.summarizeDepots()
	// A refusal of a later part must not leave the earlier ones saved.
	if rewiringErr := plan.checkRewiring(options.ConfirmRewired); rewiringErr != nil || options.DryRun || len(patches) > 1 {
		// One flag confirms all parts, so the user must see the conflicts of all.
		conflicts := make([]error, len(patches))
		checks, checksCtx := errgroup.WithContext(ctx)
		checks.SetLimit(parallelDryRunCount)
		for index := 0; index < len(patches) && checksCtx.Err() == nil; index++ {
			checks.Go(func() error {
				_, err := sendPatch(patches[index], true)
				if client.HasStatus(err, http.StatusConflict) {
					conflicts[index], err = err, nil
				}
				return err
			})
		}
		if err := checks.Wait(); err != nil {
			return nil, err
		}
		if err := errors.Join(rewiringErr, errors.Join(conflicts...)); err != nil {
			return nil, err
		}
	}
	if options.DryRun {
		summary.DryRun = true
		return summary, nil
	}
	for index, patch := range patches {
		result, err := sendPatch(patch, false)
		if err != nil && index > 0 {
			err = markPartialChange(fmt.Errorf("saved %d of %d parts; run the command again for the rest: %w", index, len(patches), err))
		}
		if err != nil {
			return nil, err
		}
		revision, summary.Version = result.Version, result.Version
	}
	return summary, nil
}

func (p *topologyPlan) summarizeDepots() *client.WriteResult {
	summary := &client.WriteResult{AddedDepots: p.listDepotIDs(actionAdd), RemovedDepots: p.listDepotIDs(actionRemove)}
	listed := indexDepots(p.fleet)
	for _, id := range p.listAffectedDepotIDs() {
		if _, isAdded := slices.BinarySearch(summary.AddedDepots, id); listed[id] != nil && !isAdded {
			summary.ChangedDepots = append(summary.ChangedDepots, id)
		}
	}
	return summary
}
