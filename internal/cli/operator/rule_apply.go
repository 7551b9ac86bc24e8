package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// maxSingleReadCount is the most rules that are read one at a time.
const maxSingleReadCount = 50

type ruleApplyOptions struct {
	path                              string
	filter                            client.RuleFilter
	isDryRun, shouldPrune, skipsEnded bool
	loosenedRuleIDs                   []string
	replacedRuleIDs                   []string
}

// applyResult is the JSON output of a diff or an apply. WriteResult is nil if
// nothing was written.
type applyResult[T any] struct {
	Changes []T `json:"changes"`
	*client.WriteResult
}

func newRuleApplyCommand() *cobra.Command {
	s := &session{rewritesDocuments: true}
	options := ruleApplyOptions{filter: client.RuleFilter{Limit: maxPageSize}}
	command := &cobra.Command{
		Use:   "apply -f FILE",
		Short: "Apply a rule file atomically",
		Long: `Show how a rule file differs from the stored rules, and save all differences or none.

Nothing is saved if that would loosen or delete a safety rule which
--loosen-safety-rule does not name, if it would change the scope or tier of another
rule which --replace-rule does not name, or if an affected rule changes meanwhile.`,
		Example: `  ampgrant rule apply -f rules.yaml --dry-run
  ampgrant rule apply -f tariffs.yaml --tier utility --prune
  ampgrant rule apply -f rules.yaml --loosen-safety-rule hot-panel`,
		Args: cobra.NoArgs,
	}
	flags := command.Flags()
	addFileFlag(command, &options.path)
	addTierFlag(command, &options.filter.Tier, "limit the file and --prune to this `tier`")
	flags.StringVar(&options.filter.IDPrefix, "prefix", "", "limit the file and --prune to ids with this `prefix`")
	flags.BoolVar(&options.isDryRun, "dry-run", false, "show the differences and the targets that would change, and save nothing")
	flags.BoolVar(&options.shouldPrune, "prune", false, "delete stored rules that the file lacks")
	flags.BoolVar(&options.skipsEnded, "skip-ended", false, "do not add the rules whose end_time has passed, or operator rules whose target is gone, instead of refusing the file")
	flags.StringSliceVar(&options.loosenedRuleIDs, "loosen-safety-rule", nil, "`ids` of safety rules that this may loosen or delete")
	flags.StringSliceVar(&options.replacedRuleIDs, "replace-rule", nil, "`ids` of rules that this may give another scope or tier")
	setFlagCompletion(command, "replace-rule", s.completeIDs(listRuleIDs))
	setFlagCompletion(command, "loosen-safety-rule", s.completeIDs(listRuleIDs))
	return s.bindCommand(command, func(ctx context.Context, _ []string) error { return s.applyRules(ctx, options) })
}

func (s *session) applyRules(ctx context.Context, options ruleApplyOptions) error {
	zones := &fleetZones{ctx: ctx, api: s.api}
	file, err := parseFile(s.command, options.path, func(data []byte) (*rules.File, error) {
		return rules.ParseWithLocalTimes(data, time.Now(), zones.findLocation)
	})
	if err := cmp.Or(zones.readErr, err); err != nil {
		return err
	}
	printNotices(s.command, file.Notices...)
	changes, err := s.planRuleChanges(ctx, file, options)
	if err != nil {
		return err
	}
	result := applyResult[ruleChange]{Changes: changes}
	if len(changes) == 0 {
		return s.printMessage(result, "No changes.")
	}
	if err = errors.Join(checkLoosening(changes, options.loosenedRuleIDs), checkRetargeting(changes, options.replacedRuleIDs)); err == nil {
		result.WriteResult, err = s.api.ApplyRuleBatch(ctx, newRuleBatch(changes), client.WriteOptions{DryRun: options.isDryRun})
	}
	if client.HasStatus(err, http.StatusUnprocessableEntity) && slices.ContainsFunc(changes, addsEndedRule) {
		err = fmt.Errorf("%w; to apply the file without the rules that have ended, add --skip-ended", err)
	}
	return cmp.Or(err, s.printResult(result, func(r *report) {
		r.startTable("ACTION", "RULE", "OLD", "NEW")
		for _, change := range changes {
			r.addRow(change.Action, change.ID, formatRule(change.Old), formatRule(change.New))
		}
		if result.WriteResult != nil {
			r.addRuleWriteResult(result.WriteResult)
		}
	}))
}

func (s *session) planRuleChanges(ctx context.Context, file *rules.File, options ruleApplyOptions) ([]ruleChange, error) {
	filter := options.filter
	stored, err := s.api.ListAllRules(ctx, filter)
	if err != nil {
		return nil, err
	}
	for _, entry := range file.Rules {
		if (filter.Tier != "" && entry.Tier != filter.Tier) || !strings.HasPrefix(entry.ID, filter.IDPrefix) {
			return nil, newExitError(ExitRefused, "%s: rule %q does not match --tier %q and --prefix %q", options.path, entry.ID, filter.Tier, filter.IDPrefix)
		}
	}
	changes := diffRules(stored, file.Rules, options.shouldPrune)
	if err := s.findRulesOfOtherTiers(ctx, filter, changes); err != nil {
		return nil, err
	}
	s.markDisplacements(ctx, changes)
	if options.skipsEnded {
		return s.skipOrphanedRules(ctx, slices.DeleteFunc(changes, addsEndedRule))
	}
	return changes, nil
}

// findRulesOfOtherTiers corrects the additions whose id has a rule that filter.Tier has hidden.
func (s *session) findRulesOfOtherTiers(ctx context.Context, filter client.RuleFilter, changes []ruleChange) error {
	if filter.Tier == "" {
		return nil
	}
	var additions []*ruleChange
	for index := range changes {
		if changes[index].Old == nil {
			additions = append(additions, &changes[index])
		}
	}
	stored, err := s.readRules(ctx, filter.IDPrefix, additions)
	for _, addition := range additions {
		*addition = newRuleChange(addition.ID, stored[addition.ID], addition.New)
	}
	return err
}

// readRules returns, by id, at least the stored rules of changes. A list of all tiers would delay a few safety cuts by every operator's rules.
func (s *session) readRules(ctx context.Context, idPrefix string, changes []*ruleChange) (map[string]*client.RuleEntry, error) {
	prefixes := []string{idPrefix}
	if len(changes) <= maxSingleReadCount {
		prefixes = nil
		for _, change := range changes {
			prefixes = append(prefixes, change.ID)
		}
	}
	byID := map[string]*client.RuleEntry{}
	for _, prefix := range prefixes {
		entries, err := s.api.ListAllRules(ctx, client.RuleFilter{IDPrefix: prefix})
		if err != nil {
			return nil, err
		}
		for index := range entries {
			byID[entries[index].ID] = &entries[index]
		}
	}
	return byID, nil
}

// skipOrphanedRules drops the additions of operator rules whose scope matches nothing. An export has those,
// because the removal of their target needs no confirmation. A cap of a higher tier is never skipped.
func (s *session) skipOrphanedRules(ctx context.Context, changes []ruleChange) ([]ruleChange, error) {
	fleet, _, err := s.api.GetTopology(ctx)
	if err != nil {
		return nil, err
	}
	elements := indexElements(slices.Collect(maps.Values(indexDepots(fleet)))...)
	return slices.DeleteFunc(changes, func(change ruleChange) bool {
		if change.Old != nil || change.New.Tier != client.TierOperator || hasTarget(&change.New.Scope, fleet, elements) {
			return false
		}
		printNotices(s.command, fmt.Sprintf("skipped rule %s, whose scope matches nothing: %s", change.ID, formatRule(change.New)))
		return true
	}), nil
}

func hasTarget(scope *client.Scope, fleet *client.Fleet, elements map[elementKey]element) bool {
	key := elementKey{kind: kindDepot, id: scope.Depot}
	switch {
	case scope.Charger != "":
		key = elementKey{kind: kindCharger, id: scope.Charger}
	case scope.Circuit != "":
		key = elementKey{kindCircuit, scope.Depot, scope.Circuit}
	case scope.Depot == "":
		return scope.Fleet || slices.ContainsFunc(fleet.Depots, func(depot client.Depot) bool { return scope.MatchesLabels(depot.Labels) })
	}
	_, exists := elements[key]
	return exists
}

func addsEndedRule(change ruleChange) bool {
	return change.Old == nil && change.New.EndTime != nil && change.New.EndTime.Before(time.Now())
}

func checkLoosening(changes []ruleChange, allowedIDs []string) error {
	var ids, reasons []string
	for _, change := range changes {
		if change.Loosening != "" && !slices.Contains(allowedIDs, change.ID) {
			ids, reasons = append(ids, change.ID), append(reasons, change.ID+" is a safety rule, and this "+change.Loosening)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	return newExitError(ExitRefused, "nothing was saved: %s; to confirm, add --loosen-safety-rule %s", strings.Join(reasons, "; "), strings.Join(ids, ","))
}

func checkRetargeting(changes []ruleChange, allowedIDs []string) error {
	var ids, reasons []string
	for _, change := range changes {
		if change.needsReplaceFlag() && !slices.Contains(allowedIDs, change.ID) {
			ids, reasons = append(ids, change.ID), append(reasons, "rule "+change.ID+" exists, and this "+change.Retargeting)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	return newExitError(ExitRefused, "nothing was saved: %s; to confirm, add --replace-rule %s", strings.Join(reasons, "; "), strings.Join(ids, ","))
}
