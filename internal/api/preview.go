package api

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// describeDryRun returns the response to a dry run of rules or of a reading that the store has accepted.
func (s *server) describeDryRun(ctx context.Context, caller *wire.Token, dryRun *wire.WriteResult) (client.WriteResult, error) {
	// The repetition of a reading changes nothing, and has no preview.
	effect, err := s.previewTargets(ctx, caller, cmp.Or(dryRun.Preview, &wire.Preview{}))
	if err != nil {
		return client.WriteResult{}, err
	}
	if dryRun.ImmediatePreview != nil {
		effect = removeFirstPauses(effect)
	}
	result := client.WriteResult{DryRun: true, TargetChanges: effect.TargetChanges, PausedCount: effect.PausedCount}
	for _, edit := range dryRun.ScheduleEdits {
		location, err := topology.LoadLocation(edit.TimeZone)
		if err != nil {
			return client.WriteResult{}, err
		}
		now := time.UnixMicro(dryRun.UnixMicros).In(location)
		result.Schedules = append(result.Schedules, client.ScheduleChange{
			Rule: edit.RuleId, TimeZone: edit.TimeZone, Old: findActivity(edit.OldRule, now), New: findActivity(edit.NewRule, now),
		})
	}
	if dryRun.ImmediatePreview == nil {
		return result, nil
	}
	if result.Immediate, err = s.previewTargets(ctx, caller, dryRun.ImmediatePreview); err != nil {
		return client.WriteResult{}, err
	}
	result.AtStart = subtractEffect(effect, result.Immediate)
	return result, nil
}

// subtractEffect returns the changes from the targets after first to those after second. Both start from the present targets.
func subtractEffect(second, first *client.Effect) *client.Effect {
	type chargerKey struct{ depot, charger string }
	changes := map[chargerKey]client.TargetChange{}
	for _, change := range first.TargetChanges {
		change.OldTargetAmps, change.NewTargetAmps = change.NewTargetAmps, change.OldTargetAmps
		changes[chargerKey{change.Depot, change.Charger}] = change
	}
	for _, change := range second.TargetChanges {
		key := chargerKey{change.Depot, change.Charger}
		if undone, exists := changes[key]; exists {
			change.OldTargetAmps = undone.OldTargetAmps
		}
		changes[key] = change
	}
	return removeFirstPauses(&client.Effect{TargetChanges: slices.AppendSeq([]client.TargetChange{}, maps.Values(changes))})
}

// removeFirstPauses is for a cap that starts later, since slow chargers step down in time for that.
func removeFirstPauses(effect *client.Effect) *client.Effect {
	for index := range effect.TargetChanges {
		effect.TargetChanges[index].PausedFirst = false
	}
	return newEffect(slices.DeleteFunc(effect.TargetChanges, func(change client.TargetChange) bool { return change.OldTargetAmps == change.NewTargetAmps }))
}

// findActivity returns the rule's current or next window in the location of now, or nil for an absent rule.
func findActivity(rule *wire.Rule, now time.Time) *client.Activity {
	if rule == nil {
		return nil
	}
	schedule, activity := rule.GetSchedule(), &client.Activity{State: client.ActivityActive}
	start, exists := schedule.FindFirstActiveInstant(now, now.Location())
	if !exists {
		return &client.Activity{State: client.ActivityEnded}
	}
	if start.After(now) {
		activity.State, activity.StartTime = client.ActivityScheduled, clampTime(start)
	}
	end, _ := schedule.FindNextChange(start, now.Location())
	activity.EndTime = clampTime(end)
	return activity
}

// previewTargets asks the owners which targets a change would alter.
func (s *server) previewTargets(ctx context.Context, caller *wire.Token, preview *wire.Preview) (*client.Effect, error) {
	depots := make(map[string]*wire.DepotPreview, len(preview.Depots))
	for _, depot := range preview.Depots {
		depots[depot.DepotId] = depot
	}
	if preview.BudgetQuery != nil {
		if err := s.addBudgetPreviews(ctx, caller, depots, preview); err != nil {
			return nil, err
		}
	}
	response, err := s.fetchPreviews(ctx, depots, &wire.PreviewRequest{Wide: preview.Wide})
	if err != nil {
		return nil, err
	}
	return newEffect(convertAll(response.Changes, convertTargetChange)), nil
}

// addBudgetPreviews adds to depots the budgets that the change would move. The store divides a total
// by the depots' demands, which depend on their other caps, so only the owners know them after the change.
func (s *server) addBudgetPreviews(ctx context.Context, caller *wire.Token, depots map[string]*wire.DepotPreview, preview *wire.Preview) error {
	response, err := s.fetchPreviews(ctx, depots, &wire.PreviewRequest{Wide: preview.Wide, ReturnsDemands: true})
	if err != nil {
		return err
	}
	preview.BudgetQuery.Demands = response.Demands
	result, err := s.readStore(ctx, caller, &wire.Read{Query: &wire.Read_Budgets{Budgets: preview.BudgetQuery}})
	if err != nil {
		return err
	}
	for _, budgets := range result.BudgetPreviews {
		depot := cmp.Or(depots[budgets.DepotId], &wire.DepotPreview{DepotId: budgets.DepotId})
		depot.PutRules, depot.DeletedRuleIds = append(depot.PutRules, budgets.PutRules...), append(depot.DeletedRuleIds, budgets.DeletedRuleIds...)
		depots[budgets.DepotId] = depot
	}
	return nil
}

// fetchPreviews sends each owner template with its depots, and joins the responses.
func (s *server) fetchPreviews(ctx context.Context, depots map[string]*wire.DepotPreview, template *wire.PreviewRequest) (*wire.PreviewResponse, error) {
	pending, joined := maps.Clone(depots), &wire.PreviewResponse{}
	return retryAcrossOwners(ctx, s.directory, func(ctx context.Context, d *directory) (*wire.PreviewResponse, error) {
		groups := d.groupByOwner(maps.Keys(pending))
		responses := callControllers(ctx, d, maps.Keys(groups), previewCallTimeout,
			func(ctx context.Context, name string, owner rpc.ControllerClient) (*wire.PreviewResponse, error) {
				owned := convertAll(groups[name], func(id string) *wire.DepotPreview { return pending[id] })
				return owner.Preview(ctx, &wire.PreviewRequest{Depots: owned, Wide: template.Wide, ReturnsDemands: template.ReturnsDemands})
			})
		for name, response := range responses {
			joined.Changes, joined.Demands = append(joined.Changes, response.Changes...), append(joined.Demands, response.Demands...)
			for _, id := range groups[name] {
				delete(pending, id)
			}
		}
		if len(pending) > 0 {
			depotID := slices.Min(slices.Collect(maps.Keys(pending)))
			return nil, cmp.Or(d.checkOnline(depotID), fmt.Errorf("no preview of depot %s", depotID))
		}
		return joined, nil
	})
}

// impact classifies a change of a target, the most severe class first.
type impact int

const (
	impactPause impact = iota
	impactVehicle
	impactStandby
)

func classifyImpact(change client.TargetChange) impact {
	switch {
	case !change.Plugged:
		return impactStandby
	case change.NewTargetAmps == 0 || change.PausedFirst:
		return impactPause
	}
	return impactVehicle
}

// compareImpact orders the most affected chargers first, because clients show
// only the start of a long preview.
func compareImpact(a, b client.TargetChange) int {
	return cmp.Or(
		cmp.Compare(classifyImpact(a), classifyImpact(b)),
		cmp.Compare(a.NewTargetAmps-a.OldTargetAmps, b.NewTargetAmps-b.OldTargetAmps),
		cmp.Compare(a.Depot, b.Depot),
		cmp.Compare(a.Charger, b.Charger),
	)
}

func newEffect(changes []client.TargetChange) *client.Effect {
	slices.SortFunc(changes, compareImpact)
	effect := &client.Effect{TargetChanges: changes}
	for _, change := range changes {
		if classifyImpact(change) == impactPause {
			effect.PausedCount++
		}
	}
	return effect
}

func convertTargetChange(change *wire.TargetChange) client.TargetChange {
	return client.TargetChange{
		Depot:         change.DepotId,
		Charger:       change.ChargerId,
		OldTargetAmps: change.OldTargetAmps,
		NewTargetAmps: change.NewTargetAmps,
		Plugged:       change.Plugged,
		PausedFirst:   change.IsPausedFirst,
	}
}
