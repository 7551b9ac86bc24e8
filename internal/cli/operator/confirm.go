package operator

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// confirmation is the state that an admin attests to be current.
type confirmation struct {
	Recovery    *client.Recovery     `json:"recovery"`
	Discarded   *discardedDifference `json:"discarded,omitempty"`
	Depots      []confirmedDepot     `json:"depots"`
	SafetyRules []client.RuleEntry   `json:"safety_rules"`
	Tokens      []client.Token       `json:"tokens"`
	// Review is from before the confirmation, except for its depots.
	Review *client.RecoveryReview `json:"review"`
	// Version is the revision of the confirmation, or 0 if there was none.
	Version uint64 `json:"version,omitempty"`
}

type confirmedDepot struct {
	ID             string `json:"id"`
	RootRatingAmps int32  `json:"root_rating_amps"`
	CircuitCount   int    `json:"circuit_count"`
	ChargerCount   int    `json:"charger_count"`
}

func newClusterConfirmCommand() *cobra.Command {
	s := new(session)
	var isAttested bool
	var discardedDirectory string
	command := &cobra.Command{
		Use:   "confirm [--confirm-current]",
		Short: "After a restore, override or divergence, review the state and let limits rise again",
		Long: `Show the depots, safety rules, tokens and node keys that a restore or override recovered.

First repeat every lost change, in order: 'topology apply', 'topology retire', 'rule apply' and
'key revoke'. Then add --confirm-current. Only the token that the restore printed can do this.

If the restore may lack writes, this revokes the node keys that are not in use, and enables no
token. Limits then rise in each depot once it has its evidence; see 'cluster attest'.

After a divergence of the stores, any admin may confirm. On the machine of the member that has
exited, --compare shows how the state that it has discarded differs from the cluster's.`,
		Example: "  ampgrant cluster confirm --token-file recovery.token\n  ampgrant cluster confirm --token-file recovery.token --confirm-current",
		Args:    cobra.NoArgs,
	}
	command.Flags().BoolVar(&isAttested, "confirm-current", false, "attest that the topology, the rules and the running nodes are current")
	command.Flags().StringVar(&discardedDirectory, "compare", "", "data `directory` of a member that has discarded its state as diverged")
	return s.bindCommand(command, func(ctx context.Context, _ []string) error {
		result, err := s.fetchConfirmation(ctx)
		if err == nil && discardedDirectory != "" {
			result.Discarded, err = s.compareDiscardedState(ctx, discardedDirectory, result.Tokens)
		}
		if err != nil {
			return err
		}
		if !isAttested {
			err = newExitError(ExitRefused, "nothing was confirmed: a rating or a safety rule that is out of date can overdraw a circuit; "+
				"check the topology with 'topology diff', and if all is current, add --confirm-current")
			return cmp.Or(s.printResult(result, result.render), err)
		}
		saved, err := s.api.ConfirmRecovery(ctx, client.WriteOptions{})
		if err != nil {
			return err
		}
		result.Version = saved.Version
		// Without this answer, the earlier list is an upper bound.
		if review, err := s.api.GetRecoveryReview(ctx); err == nil {
			result.Review.HeldDepots = review.HeldDepots
		}
		return s.printResult(result, result.render)
	})
}

func (s *session) fetchConfirmation(ctx context.Context) (*confirmation, error) {
	// This read is linearizable, so the api node has reached the restored store afterwards.
	fleet, _, err := s.api.GetTopology(ctx)
	if err != nil {
		return nil, err
	}
	status, err := s.api.GetCluster(ctx)
	if err != nil {
		return nil, err
	}
	if status.Recovery == nil {
		return nil, newExitError(ExitRefused, "no restore or override awaits a confirmation")
	}
	review, err := s.api.GetRecoveryReview(ctx)
	if err != nil {
		return nil, err
	}
	safetyRules, err := s.api.ListAllRules(ctx, client.RuleFilter{Tier: rules.TierSafety})
	if err != nil {
		return nil, err
	}
	tokens, err := s.api.ListTokens(ctx)
	if err != nil {
		return nil, err
	}
	result := &confirmation{Recovery: status.Recovery, Review: review, SafetyRules: safetyRules, Tokens: tokens.Tokens}
	for _, depot := range fleet.Depots {
		summary := confirmedDepot{ID: depot.ID, CircuitCount: len(depot.Circuits), ChargerCount: len(depot.Chargers)}
		for _, circuit := range depot.Circuits {
			if circuit.Parent == "" {
				summary.RootRatingAmps = circuit.RatingAmps
			}
		}
		result.Depots = append(result.Depots, summary)
	}
	return result, nil
}

func (c *confirmation) render(r *report) {
	loss := "No acknowledged write is lost."
	if c.Recovery.MayLackWrites {
		loss = "Later writes are lost unless you have repeated them."
	}
	if recoveredTime := c.Recovery.RecoveredTime.Format(time.RFC3339); c.Recovery.HasDiverged {
		r.addLine("The stores had different states at revision %d of %s. This is that of the majority.", c.Recovery.RecoveredRevision, recoveredTime)
	} else {
		r.addLine("The store was restored to revision %d of %s. %s", c.Recovery.RecoveredRevision, recoveredTime, loss)
	}
	r.startTable("DEPOT", "ROOT RATING", "CIRCUITS", "CHARGERS")
	for _, depot := range c.Depots {
		r.addRow(depot.ID, formatAmps(depot.RootRatingAmps), depot.CircuitCount, depot.ChargerCount)
	}
	if len(c.SafetyRules) == 0 {
		r.addLine("There are no safety rules.")
	} else {
		r.addRules(c.SafetyRules)
	}
	r.startTable("TOKEN", "ROLE", "DEPOTS", "LABELS")
	for _, entry := range c.Tokens {
		r.addRow(entry.ID, formatRole(entry), strings.Join(entry.Depots, ","), formatLabels(entry.Labels))
	}
	if len(c.Review.DisabledTokens) > 0 {
		r.addLine("The confirmation enables no token. Run 'ampgrant token enable ID...' for those that were not revoked.")
	}
	r.addNodeKeys(c.Review.NodeKeys)
	r.addHeldDepots(c.Review.HeldDepots)
	if c.Discarded != nil {
		c.Discarded.render(r)
	}
	if c.Version != 0 && c.Recovery.HasDiverged {
		r.addLine("Confirmed as revision %d. Limits rise again.", c.Version)
	} else if c.Version != 0 {
		r.addLine("Confirmed as revision %d. Limits rise again in each depot that is not held. Token %s may be revoked once another admin token works.",
			c.Version, c.Recovery.TokenID)
	}
}

func (r *report) addNodeKeys(keys []client.NodeKey) {
	if len(keys) == 0 {
		return
	}
	r.startTable("NODE", "KEY", "CONFIRMATION")
	for _, key := range keys {
		effect := "keeps it: the node is running"
		if !key.InUse {
			effect = "revokes it: no node is using it"
		}
		r.addRow(key.Node, key.ID, effect)
	}
	if slices.ContainsFunc(keys, func(key client.NodeKey) bool { return !key.InUse }) {
		r.addLine("To keep the key of a stopped node, start that node before the confirmation, or run 'ampgrant key reinstate KEY' after it.")
	}
}

func (r *report) addHeldDepots(depots []client.HeldDepot) {
	if len(depots) == 0 {
		return
	}
	r.startTable("HELD DEPOT", "SILENT CHARGERS", "CIRCUITS WITHOUT A READING", "CHARGERS TO CHECK", "MISSING CHARGERS")
	var unwitnessedIDs []string
	for _, depot := range depots {
		r.addRow(depot.ID, formatFirstIDs(depot.SilentChargers), formatFirstIDs(depot.UnreportedCircuits), formatFirstIDs(depot.UnprovenChargers), formatFirstIDs(depot.MissingChargers))
		if depot.LacksWitness {
			unwitnessedIDs = append(unwitnessedIDs, depot.ID)
		}
	}
	if len(unwitnessedIDs) > 0 {
		r.addLine("No controller remembers these depots, so only you know of a charger that was added and removed, or of a replaced device: %s.", formatFirstIDs(unwitnessedIDs))
	}
	r.addLine("No limit rises in a held depot, or under a total with one, until its row is empty or you run 'ampgrant cluster attest DEPOT'.")
}

// formatFirstIDs leaves the whole list to --json.
func formatFirstIDs(ids []string) string {
	const maxCount = 5
	if len(ids) <= maxCount {
		return strings.Join(ids, ",")
	}
	return fmt.Sprintf("%s and %d more", strings.Join(ids[:maxCount], ","), len(ids)-maxCount)
}

func newClusterAttestCommand() *cobra.Command {
	s := new(session)
	var selection client.Selection
	command := &cobra.Command{
		Use:   "attest [DEPOT... | --all]",
		Short: "List the depots that a restore holds, or release them without their evidence",
		Long: `Without arguments, list the depots that wait for evidence after a restore that may lack writes.

Name a depot once you have checked what its row lists, for the time that the restore has lost:
  silent charger              it did not draw above its limit, and is wired as the topology says
  circuit without a reading   its other load is within max_base_load_amps
  charger to check            no other device has had its id, and its firmware has not changed
  missing charger             its device from before the restore is disconnected from power

A missing charger also leaves the list once the topology has its id and that device has connected.`,
		Example:           "  ampgrant cluster attest\n  ampgrant cluster attest north south",
		Args:              cobra.ArbitraryArgs,
		ValidArgsFunction: s.completeIDs(listDepotIDs),
	}
	command.Flags().BoolVar(&selection.All, "all", false, "attest every held depot that has no missing charger")
	return s.bindCommand(command, func(ctx context.Context, arguments []string) error {
		if selection.IDs = arguments; selection.All && len(arguments) > 0 {
			return newExitError(ExitUsage, "give either depot ids or --all")
		}
		if !selection.All && len(arguments) == 0 {
			return s.printHeldDepots(ctx)
		}
		result, err := s.api.AttestDepots(ctx, selection, client.WriteOptions{})
		if err != nil {
			return err
		}
		return s.printMessage(result, "Attested %s.", cmp.Or(strings.Join(arguments, ", "), "all depots without a missing charger"))
	})
}

func (s *session) printHeldDepots(ctx context.Context) error {
	review, err := s.api.GetRecoveryReview(ctx)
	if err != nil {
		return err
	}
	return s.printResult(review, func(r *report) {
		if r.addHeldDepots(review.HeldDepots); len(review.HeldDepots) == 0 {
			r.addLine("No depot is held.")
		}
	})
}
