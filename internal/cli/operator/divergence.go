package operator

import (
	"context"
	"fmt"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// discardedDifference has the changes that would turn the cluster's state into one that a member has discarded.
type discardedDifference struct {
	Rules    []ruleChange     `json:"rules"`
	Topology []topologyChange `json:"topology"`
	// Tokens lists those that only one of the two states has with that role.
	Tokens []tokenChange `json:"tokens"`
}

type tokenChange struct {
	ID     string `json:"id"`
	Role   string `json:"role"`
	Action string `json:"action"`
}

func (s *session) compareDiscardedState(ctx context.Context, dataDirectory string, tokens []client.Token) (*discardedDifference, error) {
	discarded, err := store.ReadDiscardedState(dataDirectory)
	if err != nil {
		return nil, fmt.Errorf("read the discarded state in %s: %w", dataDirectory, err)
	}
	storedRules, err := s.api.ListAllRules(ctx, client.RuleFilter{})
	if err != nil {
		return nil, err
	}
	storedFleet, _, err := s.api.GetTopology(ctx)
	if err != nil {
		return nil, err
	}
	var discardedRules []client.RuleEntry
	for _, rule := range discarded.Rules {
		discardedRules = append(discardedRules, client.RuleEntry{ID: rule.Id, Version: rule.Version, Rule: rule.Decode()})
	}
	var discardedFleet client.Fleet
	for _, depot := range discarded.Depots {
		discardedFleet.Depots = append(discardedFleet.Depots, depot.Decode())
	}
	return &discardedDifference{diffRules(storedRules, discardedRules, true), diffTopology(storedFleet, &discardedFleet), diffTokens(tokens, discarded.Tokens)}, nil
}

func diffTokens(stored []client.Token, discarded []*wire.Token) []tokenChange {
	changes := []tokenChange{}
	isSame := func(a client.Token, b *wire.Token) bool { return a.ID == b.Id && a.Role == b.Role }
	for _, entry := range stored {
		if !slices.ContainsFunc(discarded, func(other *wire.Token) bool { return isSame(entry, other) }) {
			changes = append(changes, tokenChange{entry.ID, entry.Role, actionRemove})
		}
	}
	for _, entry := range discarded {
		if !slices.ContainsFunc(stored, func(other client.Token) bool { return isSame(other, entry) }) {
			changes = append(changes, tokenChange{entry.Id, entry.Role, actionAdd})
		}
	}
	return changes
}

func (d *discardedDifference) render(r *report) {
	if len(d.Rules)+len(d.Topology)+len(d.Tokens) == 0 {
		r.addLine("The discarded state has the same rules, topology and tokens.")
		return
	}
	r.addLine("These changes would give the discarded state. They include the undoing of every write since it was discarded.")
	if len(d.Rules) > 0 {
		r.startTable("ACTION", "RULE", "IN THE CLUSTER", "DISCARDED")
	}
	formatOptional := func(rule *client.Rule) string {
		if rule == nil {
			return ""
		}
		return formatRule(rule)
	}
	for _, change := range d.Rules {
		r.addRow(change.Action, change.ID, formatOptional(change.Old), formatOptional(change.New))
	}
	if len(d.Topology) > 0 {
		r.addTopologyChanges(d.Topology)
	}
	if len(d.Tokens) > 0 {
		r.startTable("ACTION", "TOKEN", "ROLE")
	}
	for _, change := range d.Tokens {
		r.addRow(change.Action, change.ID, change.Role)
	}
}
