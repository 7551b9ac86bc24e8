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
	deadline, checkedDepotID := startTime.Add(s.waitTimeout), ""
	for s.shouldWait && isPending(status) {
		if !s.command.Flags().Changed("wait-timeout") && isSettling(status) && time.Since(startTime) < defaultWaitTimeout+maxSettlingWait {
			deadline = slices.MaxFunc([]time.Time{deadline, time.Now().Add(reportTimeout)}, time.Time.Compare)
		}
		if time.Now().After(deadline) {
			break
		}
		if id := findUninformedDepot(status); id != "" && id != checkedDepotID {
			if checkedDepotID = id; s.startsAfter(ctx, status.ID, id, deadline.Add(rules.Lookahead)) {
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

// findUninformedDepot returns the id of a depot whose chargers may not have been told of a scheduled rule, or "".
func findUninformedDepot(status *client.RuleStatus) string {
	for _, depot := range status.UnsecuredDepots {
		if status.Status == client.RuleScheduled && len(depot.UnconfirmedChargers) == 0 {
			return depot.ID
		}
	}
	return ""
}

// startsAfter reports whether the rule's next start in the depot is known to be after instant.
// A failed read only makes the wait last until its timeout.
func (s *session) startsAfter(ctx context.Context, ruleID, depotID string, instant time.Time) bool {
	rule, ruleErr := s.api.GetRule(ctx, ruleID)
	depot, _, depotErr := s.api.GetDepot(ctx, depotID)
	if ruleErr != nil || depotErr != nil {
		return false
	}
	location, err := topology.LoadLocation(depot.TimeZone)
	if err != nil {
		return false
	}
	start, _ := rule.GetSchedule().FindFirstActiveInstant(time.Now(), location)
	return start.After(instant)
}

func isSecured(status *client.RuleStatus) bool {
	return status.Status == client.RuleScheduled && status.Secured != nil && *status.Secured
}

func isPending(status *client.RuleStatus) bool {
	return status.Status == client.RuleSaved || status.Status == client.RuleBlocked || status.Status == client.RuleScheduled && !isSecured(status)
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
	case !s.shouldWait || status.Status == client.RuleEnforced || isSecured(status):
		return nil
	case status.Status == client.RuleScheduled:
		return newExitError(ExitNotEnforced, "rule %q is scheduled, but its start is not secured", status.ID)
	}
	return newExitError(ExitNotEnforced, "rule %q is not enforced; its status is %s", status.ID, status.Status)
}
