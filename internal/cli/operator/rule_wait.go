package operator

import (
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	defaultWaitTimeout = 10 * time.Second
	// maxSettlingWait extends the default timeout. An OCPP charger's 15 s of settling exceed it.
	maxSettlingWait    = topology.MaxSettleSeconds * time.Second
	statusPollInterval = 200 * time.Millisecond
	// reportTimeout is the time for the owners and the store to report a change of a rule's status.
	reportTimeout = 2 * time.Second
)

func (s *session) addWaitFlags(command *cobra.Command) {
	command.Flags().BoolVar(&s.shouldWait, "wait", false, "wait until the rule is enforced or its start is secured, and otherwise exit with 5")
	command.Flags().DurationVar(&s.waitTimeout, "wait-timeout", defaultWaitTimeout, "limit of --wait, at most 2m; the default is extended while vehicles settle")
}

// getWaitTimeout returns 0 without --wait.
func (s *session) getWaitTimeout() time.Duration {
	if !s.shouldWait {
		return 0
	}
	return max(s.waitTimeout, time.Millisecond)
}

// continueWait takes the status with which the server has ended a wait that began at startTime, and
// returns the final one. The server waits neither for a start to be secured, nor past the timeout.
func (s *session) continueWait(ctx context.Context, status *client.RuleStatus, startTime time.Time) (*client.RuleStatus, error) {
	deadline := startTime.Add(s.waitTimeout)
	for s.shouldWait && s.isPending(status) {
		if !s.command.Flags().Changed("wait-timeout") && isSettling(status) && time.Since(startTime) < defaultWaitTimeout+maxSettlingWait {
			deadline = slices.MaxFunc([]time.Time{deadline, time.Now().Add(reportTimeout)}, time.Time.Compare)
		}
		if time.Now().After(deadline) {
			break
		}
		if s.isDistantDepot == nil && slices.ContainsFunc(status.UnsecuredDepots, isUninformed) {
			if s.isDistantDepot = s.listDistantDepots(ctx, status.ID, deadline.Add(rules.Lookahead)); !s.isPending(status) {
				break
			}
		}
		_ = wait.Sleep(ctx, statusPollInterval) // The request reports the end of ctx.
		next, err := s.api.GetRuleStatus(ctx, status.ID, 0)
		if client.HasStatus(err, http.StatusNotFound) || err == nil && next.Version != status.Version {
			return &client.RuleStatus{ID: status.ID, Version: status.Version, Status: client.RuleSuperseded}, nil
		}
		if err != nil {
			// Exit code 4 would say that the rule may not be saved.
			return nil, newExitError(ExitNotEnforced, "rule %q is saved as version %d, but its status is unknown: %s", status.ID, status.Version, err.Error())
		}
		status = next
	}
	return status, nil
}

// isUninformed reports whether the depot's chargers may not have been told of a scheduled rule.
func isUninformed(depot client.UnsecuredDepot) bool {
	return len(depot.UnconfirmedChargers) == 0
}

// listDistantDepots returns the depots in which the rule's next start is known to be after instant.
// A failed read returns nil, which only makes the wait last until its timeout.
func (s *session) listDistantDepots(ctx context.Context, ruleID string, instant time.Time) map[string]bool {
	rule, ruleErr := s.api.GetRule(ctx, ruleID)
	fleet, _, fleetErr := s.api.GetTopology(ctx)
	if ruleErr != nil || fleetErr != nil {
		return nil
	}
	schedule, isDistant := rule.GetSchedule(), map[string]bool{}
	for _, depot := range fleet.Depots {
		if location, err := topology.LoadLocation(depot.TimeZone); err == nil {
			start, _ := schedule.FindFirstActiveInstant(time.Now(), location)
			isDistant[depot.ID] = start.After(instant)
		}
	}
	return isDistant
}

// hasOnlyDistantStarts reports whether all that is not secured cannot be secured yet.
func (s *session) hasOnlyDistantStarts(status *client.RuleStatus) bool {
	isNear := func(depot client.UnsecuredDepot) bool { return !s.isDistantDepot[depot.ID] }
	return len(status.UnsecuredDepots) > 0 && !slices.ContainsFunc(status.UnsecuredDepots, isNear)
}

func isSecured(status *client.RuleStatus) bool {
	return status.Status == client.RuleScheduled && status.Secured != nil && *status.Secured
}

// isPending also holds for a rule that is enforced in one time zone, and not secured in another.
func (s *session) isPending(status *client.RuleStatus) bool {
	isUnsecured := status.Secured != nil && !*status.Secured
	return status.Status == client.RuleSaved || status.Status == client.RuleBlocked || isUnsecured && !s.hasOnlyDistantStarts(status)
}

// isSettling reports whether a charger that blocks the rule has accepted its cut.
func isSettling(status *client.RuleStatus) bool {
	return slices.ContainsFunc(status.PendingDepots, func(depot client.PendingDepot) bool {
		return slices.ContainsFunc(depot.Blockers, func(blocker client.Blocker) bool { return blocker.Reason == client.BlockerSettling })
	})
}

// checkWaitResult returns an error if --wait has ended with a rule that is neither enforced nor secured.
func (s *session) checkWaitResult(status *client.RuleStatus) error {
	switch {
	case !s.shouldWait || status.Status == client.RuleEnforced && !s.isPending(status) || isSecured(status):
		return nil
	case status.Status == client.RuleEnforced:
		return newExitError(ExitNotEnforced, "rule %q is enforced where it is active, but its start in other depots is not secured", status.ID)
	case status.Status == client.RuleScheduled:
		return newExitError(ExitNotEnforced, "rule %q is scheduled, but its start is not secured", status.ID)
	}
	return newExitError(ExitNotEnforced, "rule %q is not enforced; its status is %s", status.ID, status.Status)
}
