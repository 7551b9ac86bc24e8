package operator

import (
	"cmp"
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const lostEpochPollInterval = 100 * time.Millisecond

// confirmation is the state that an admin attests to be current.
type confirmation struct {
	Recovery    *client.Recovery   `json:"recovery"`
	Depots      []confirmedDepot   `json:"depots"`
	SafetyRules []client.RuleEntry `json:"safety_rules"`
	Tokens      []client.Token     `json:"tokens"`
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
	command := &cobra.Command{
		Use:   "confirm [--confirm-current]",
		Short: "After a restore or override, review the state and let limits rise again",
		Long: `Show the depots, safety rules and tokens that a restore or override recovered.

First repeat every later change of them: 'topology apply', 'topology retire', 'rule apply',
'token revoke' and 'key revoke'. Then add --confirm-current. Limits rise again, and the
listed tokens regain their rights. Only the token that the restore printed can do this.`,
		Example: "  ampgrant cluster confirm --token-file recovery.token\n  ampgrant cluster confirm --token-file recovery.token --confirm-current",
		Args:    cobra.NoArgs,
	}
	command.Flags().BoolVar(&isAttested, "confirm-current", false, "attest that the topology, the safety rules and the tokens are current")
	return s.bindCommand(command, func(ctx context.Context, _ []string) error {
		result, err := s.fetchConfirmation(ctx)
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
		return s.printResult(result, result.render)
	})
}

func (s *session) fetchConfirmation(ctx context.Context) (*confirmation, error) {
	// This read is linearizable, so the api node has reached the restored store afterwards.
	fleet, _, err := s.api.GetTopology(ctx)
	if err != nil {
		return nil, err
	}
	recovery, err := s.waitForReports(ctx)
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
	result := &confirmation{Recovery: recovery, SafetyRules: safetyRules, Tokens: tokens.Tokens}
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

// waitForReports returns the recovery once no depot is unreported, or after wire.LostEpochTimeout.
func (s *session) waitForReports(ctx context.Context) (*client.Recovery, error) {
	for deadline := time.Now().Add(wire.LostEpochTimeout); ; {
		status, err := s.api.GetCluster(ctx)
		switch {
		case err != nil:
			return nil, err
		case status.Recovery == nil:
			return nil, newExitError(ExitRefused, "no restore or override awaits a confirmation")
		case len(status.Recovery.UnreportedDepots) == 0 || time.Now().After(deadline):
			return status.Recovery, nil
		}
		if err := wait.Sleep(ctx, lostEpochPollInterval); err != nil {
			return nil, err
		}
	}
}

func (c *confirmation) render(r *report) {
	r.addLine("The store was restored to revision %d of %s. Later writes are lost unless you have repeated them.",
		c.Recovery.RecoveredRevision, c.Recovery.RecoveredTime.Format(time.RFC3339))
	r.startTable("DEPOT", "ROOT RATING", "CIRCUITS", "CHARGERS")
	for _, depot := range c.Depots {
		r.addRow(depot.ID, formatAmps(depot.RootRatingAmps), depot.CircuitCount, depot.ChargerCount)
	}
	if ids := c.Recovery.UnreportedDepots; len(ids) > 0 {
		r.addLine("No controller has reported on %s from before the restore. Check there that every meter reports and every charger is connected, "+
			"that no removed charger still has power, and that none has lost its trust since the backup.", strings.Join(ids, ", "))
	}
	if len(c.SafetyRules) == 0 {
		r.addLine("There are no safety rules.")
	} else {
		r.addRules(c.SafetyRules)
	}
	r.startTable("TOKEN", "ROLE", "DEPOTS", "LABELS")
	for _, entry := range c.Tokens {
		r.addRow(entry.ID, entry.Role, strings.Join(entry.Depots, ","), formatLabels(entry.Labels))
	}
	if c.Version != 0 {
		r.addLine("Confirmed as revision %d. Limits rise again, and these tokens have their rights. Token %s may now be revoked.", c.Version, c.Recovery.TokenID)
	}
}
