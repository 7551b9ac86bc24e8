package operator

import (
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

// The actions of a rule or topology change.
const (
	actionAdd    = "add"
	actionChange = "change"
	actionMove   = "move"
	actionRemove = "remove"
)

// ruleChange is the difference between a stored rule and the requested one.
type ruleChange struct {
	ID     string `json:"id"`
	Action string `json:"action"`
	// OldVersion is the write's precondition. It is 0 if there is no stored rule.
	OldVersion uint64       `json:"old_version,omitempty"`
	Old        *client.Rule `json:"old,omitempty"`
	New        *client.Rule `json:"new,omitempty"`
	// Loosening says how the change weakens a safety rule, if it does.
	Loosening string `json:"loosening,omitempty"`
	// Retargeting says how the change gives the rule another tier or scope, if it does.
	Retargeting string `json:"retargeting,omitempty"`
	// DisplacesOld is set if the old rule is of a lower tier, and stays in force under another id.
	DisplacesOld bool `json:"displaces_old,omitempty"`
}

// newRuleChange takes a nil stored for an addition, and a nil requested for a removal.
func newRuleChange(id string, stored *client.RuleEntry, requested *client.Rule) ruleChange {
	if stored == nil {
		return ruleChange{ID: id, Action: actionAdd, New: requested}
	}
	change := ruleChange{ID: id, Action: actionChange, OldVersion: stored.Version, Old: &stored.Rule, New: requested}
	if requested == nil {
		change.Action = actionRemove
	}
	change.Loosening, change.Retargeting = describeLoosening(change.Old, requested), describeRetargeting(change.Old, requested)
	return change
}

// diffRules omits unchanged rules. With shouldPrune it removes the stored rules
// that requested lacks.
func diffRules(stored, requested []client.RuleEntry, shouldPrune bool) []ruleChange {
	unmatched := make(map[string]*client.RuleEntry, len(stored))
	for index := range stored {
		unmatched[stored[index].ID] = &stored[index]
	}
	changes := []ruleChange{}
	for _, entry := range requested {
		if old := unmatched[entry.ID]; old == nil || !isSameRule(&old.Rule, &entry.Rule) {
			changes = append(changes, newRuleChange(entry.ID, old, &entry.Rule))
		}
		delete(unmatched, entry.ID)
	}
	for _, entry := range stored {
		if shouldPrune && unmatched[entry.ID] != nil {
			changes = append(changes, newRuleChange(entry.ID, &entry, nil))
		}
	}
	return changes
}

func newRuleBatch(changes []ruleChange) client.RuleBatch {
	batch := client.RuleBatch{IfVersions: map[string]uint64{}}
	for _, change := range changes {
		batch.IfVersions[change.ID] = change.OldVersion
		if change.New == nil {
			batch.Delete = append(batch.Delete, change.ID)
		} else {
			batch.Put = append(batch.Put, client.RuleEntry{ID: change.ID, Rule: *change.New})
		}
	}
	return batch
}

func isSameRule(a, b *client.Rule) bool {
	return isSameScope(a.Scope, b.Scope) && formatRule(a) == formatRule(b)
}

func isSameScope(a, b client.Scope) bool {
	return a.Fleet == b.Fleet && a.Depot == b.Depot && a.Circuit == b.Circuit && a.Charger == b.Charger && maps.Equal(a.Labels, b.Labels)
}

// describeRetargeting returns "" unless requested has another tier or scope. Such a
// write is usually meant as a second rule, and would lift the first one.
func describeRetargeting(old, requested *client.Rule) string {
	switch {
	case requested == nil:
		return ""
	case requested.Tier != old.Tier:
		return fmt.Sprintf("changes its tier from %s to %s", old.Tier, requested.Tier)
	case !isSameScope(old.Scope, requested.Scope):
		return fmt.Sprintf("changes its scope from %s to %s", formatScope(old.Scope), formatScope(requested.Scope))
	}
	return ""
}

// needsReplaceFlag is false for a safety rule, whose own flag confirms a retargeting.
func (c *ruleChange) needsReplaceFlag() bool {
	return c.Retargeting != "" && c.Loosening == "" && !c.DisplacesOld
}

func (c *ruleChange) raisesTier() bool {
	return c.Old != nil && c.New != nil && c.New.Tier != c.Old.Tier && (c.New.Tier == client.TierSafety || c.Old.Tier == client.TierOperator)
}

// markDisplacements sets DisplacesOld, so that no lower tier's id makes a cut wait for a flag. Only an
// admin replaces a rule of another tier, and a dry run of its deletion shows whether the token is one.
func (s *session) markDisplacements(ctx context.Context, changes []ruleChange) {
	index := slices.IndexFunc(changes, func(change ruleChange) bool { return change.raisesTier() })
	if index < 0 {
		return
	}
	// The version that fails spares an admin the preview. The store checks it after the token's rights.
	_, err := s.api.DeleteRule(ctx, changes[index].ID, client.WriteOptions{DryRun: true, IfVersion: new(changes[index].OldVersion + 1)})
	for index := range changes {
		changes[index].DisplacesOld = changes[index].raisesTier() && client.HasStatus(err, http.StatusForbidden)
	}
}

// describeLoosening returns "" if old is not a safety rule, or if requested is at
// least as strict whatever the topology and the time.
func describeLoosening(old, requested *client.Rule) string {
	switch {
	case old.Tier != client.TierSafety:
		return ""
	case requested == nil:
		return "deletes it"
	case describeRetargeting(old, requested) != "":
		return describeRetargeting(old, requested)
	case !requested.GetSchedule().Covers(old.GetSchedule()):
		return fmt.Sprintf("narrows its schedule from %q to %q", formatSchedule(old), formatSchedule(requested))
	}
	// All effects of a safety rule are caps.
	requestedEffects := listEffects(requested)
	for index, oldEffect := range listEffects(old) {
		switch value := requestedEffects[index].value; {
		case oldEffect.value == nil:
		case value == nil:
			return "removes " + oldEffect.name
		case *value > *oldEffect.value:
			return fmt.Sprintf("raises %s from %d to %d", oldEffect.name, *oldEffect.value, *value)
		}
	}
	return ""
}
