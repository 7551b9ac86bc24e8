package api

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	defaultWaitTimeout = 10 * time.Second
	// maxWaitTimeout is well above a lease, after which waiting rarely helps.
	maxWaitTimeout = 2 * time.Minute
)

// WaitParameters ask to wait until a rule is enforced.
type WaitParameters struct {
	Wait    string `query:"wait" enum:"enforced" doc:"Responds with 200 once the rule's caps hold, and otherwise with 202"`
	Timeout string `query:"timeout" doc:"The longest wait: seconds, or a duration such as 500ms. 10s by default and at most 2m"`
}

func (p *WaitParameters) getWaitTimeout() (time.Duration, error) {
	if p.Timeout == "" {
		return defaultWaitTimeout, nil
	}
	text := p.Timeout
	if _, err := strconv.ParseFloat(text, 64); err == nil {
		text += "s"
	}
	timeout, err := time.ParseDuration(text)
	switch {
	case err != nil || timeout < 0 || timeout > maxWaitTimeout:
		return 0, invalid.Errorf("timeout", p.Timeout, "must be a duration such as 5s, from 0s to %s", maxWaitTimeout)
	case p.Wait == "":
		return 0, invalid.Errorf("timeout", p.Timeout, "needs wait=enforced")
	}
	return timeout, nil
}

func getWaitStatusCode(status client.RuleStatus) int {
	if status.Status == client.RuleEnforced {
		return http.StatusOK
	}
	return http.StatusAccepted
}

type ruleStatusInput struct {
	ID string `path:"id" maxLength:"128"`
	WaitParameters
}

type ruleStatusOutput struct {
	Status int
	Body   client.RuleStatus
}

func (s *server) getRuleStatus(ctx context.Context, caller *wire.Token, input *ruleStatusInput) (*ruleStatusOutput, error) {
	waitTimeout, err := input.getWaitTimeout()
	if err != nil {
		return nil, err
	}
	result, err := s.readRule(ctx, caller, input.ID)
	if err != nil {
		return nil, err
	}
	tracker := newEnforcementTracker(input.ID, result.Rules[0].Version)
	if input.Wait != "" {
		status := s.waitForEnforcement(ctx, caller, tracker, waitTimeout)
		return &ruleStatusOutput{Status: getWaitStatusCode(status), Body: status}, nil
	}
	// "saved" also covers an owner that is changing, or whose report on a total is on its way, so the query is retried.
	isRetry := false
	_, _ = retryAcrossOwners(ctx, s.directory, func(ctx context.Context, d *directory) (struct{}, error) {
		if isRetry {
			result = s.refreshTotal(ctx, caller, result)
		}
		tracker.update(ctx, d, result)
		if isRetry = true; tracker.status.Status == client.RuleSaved {
			return struct{}{}, errOwnerUnavailable
		}
		return struct{}{}, nil
	})
	return &ruleStatusOutput{Status: http.StatusOK, Body: tracker.status}, nil
}

// waitForEnforcement polls until the status can no longer become enforced by
// waiting, timeout passes or the node drains. It returns the last known status.
func (s *server) waitForEnforcement(ctx context.Context, caller *wire.Token, tracker *enforcementTracker, timeout time.Duration) client.RuleStatus {
	deadline := time.Now().Add(timeout)
	// The poll at the deadline gets time to finish, so that the status is current.
	ctx, cancel := context.WithDeadline(ctx, deadline.Add(ownerCallTimeout))
	defer cancel()
	releaseAnswers := markMemory(ctx)
	for intervals := newPollBackOff(); ; releaseAnswers() {
		if !time.Now().Before(deadline) {
			// pending_depots must also name a depot that has stopped fitting the cap.
			maps.DeleteFunc(tracker.reports, func(_ string, report *wire.Enforcement) bool { return report.Enforced })
		}
		result, err := s.readRule(ctx, caller, tracker.status.ID)
		if err == nil {
			tracker.update(ctx, s.directory.getLatest(), result)
		} else if hasRefusalCode(err, wire.Refusal_CODE_NOT_FOUND) {
			tracker.finish(client.RuleSuperseded)
		}
		remaining := time.Until(deadline)
		if !tracker.isPending() || remaining <= 0 {
			return tracker.status
		}
		if s.isDraining() {
			markDegraded(ctx)
			return tracker.status
		}
		if wait.Sleep(ctx, min(intervals.NextBackOff(), remaining)) != nil {
			return tracker.status
		}
	}
}

// enforcementTracker combines the owners' reports on one version of a rule.
type enforcementTracker struct {
	status client.RuleStatus
	// reports has the latest report by depot id.
	reports map[string]*wire.Enforcement
}

func newEnforcementTracker(id string, version uint64) *enforcementTracker {
	return &enforcementTracker{
		status:  client.RuleStatus{ID: id, Version: version, Status: client.RuleSaved},
		reports: map[string]*wire.Enforcement{},
	}
}

func (t *enforcementTracker) isPending() bool {
	return t.status.Status == client.RuleSaved || t.status.Status == client.RuleBlocked
}

func (t *enforcementTracker) finish(state client.RuleState) {
	t.status = client.RuleStatus{ID: t.status.ID, Version: t.status.Version, Status: state}
}

// update sets the status from a read of the rule and a round of calls to its owners.
func (t *enforcementTracker) update(ctx context.Context, d *directory, read *wire.ReadResult) {
	rule := read.Rules[0]
	switch {
	case rule.Version != t.status.Version:
		t.finish(client.RuleSuperseded)
		return
	case len(read.ActiveDepotIds) > 0:
		pendingBudgets := listPendingBudgets(read.Total, false)
		for _, budget := range pendingBudgets {
			delete(t.reports, budget.DepotId)
		}
		t.collectReports(ctx, d, rule, read.ActiveDepotIds)
		applyPendingBudgets(t.reports, pendingBudgets)
		t.summarizeReports(d, read.ActiveDepotIds)
	case len(read.ScheduledDepotIds) > 0:
		t.finish(client.RuleScheduled)
	default:
		t.finish(client.RuleInactive)
	}
	t.checkSecured(ctx, d, rule, read)
	t.addTotal(read.Total)
	t.status.CapScope = getCapScope(rule)
}

// collectReports asks only the pending depots while there are any. The last step to enforced takes
// one round of reports from all, because a reading or an edit can exceed a cap that has held.
func (t *enforcementTracker) collectReports(ctx context.Context, d *directory, rule *wire.Rule, depotIDs []string) {
	isEnforced := func(id string) bool { return t.reports[id].GetEnforced() }
	pendingIDs := slices.DeleteFunc(slices.Clone(depotIDs), isEnforced)
	maps.Copy(t.reports, fetchEnforcement(ctx, d, rule, pendingIDs))
	if len(pendingIDs) < len(depotIDs) && len(slices.DeleteFunc(pendingIDs, isEnforced)) == 0 {
		t.reports = fetchEnforcement(ctx, d, rule, depotIDs)
	}
}

// fetchEnforcement returns the owners' reports by depot id. It has none for an owner that does not answer, or whose depot a restore holds.
func fetchEnforcement(ctx context.Context, d *directory, rule *wire.Rule, depotIDs []string) map[string]*wire.Enforcement {
	groups := d.groupByOwner(slices.Values(depotIDs))
	responses := callControllers(ctx, d, maps.Keys(groups), ownerCallTimeout,
		func(ctx context.Context, name string, owner rpc.ControllerClient) (*wire.GetEnforcementResponse, error) {
			return owner.GetEnforcement(ctx, &wire.GetEnforcementRequest{Rule: rule, DepotIds: groups[name]})
		})
	reports := map[string]*wire.Enforcement{}
	for _, response := range responses {
		for _, report := range response.Depots {
			if !d.depots[report.DepotId].GetIsHeld() {
				reports[report.DepotId] = report
			}
		}
	}
	return reports
}

func (t *enforcementTracker) summarizeReports(d *directory, depotIDs []string) {
	t.finish(client.RuleEnforced)
	t.status.DepotCount = len(depotIDs)
	for _, id := range depotIDs {
		report := t.reports[id]
		t.addBaseLoadExcess(report)
		if report.GetEnforced() {
			continue
		}
		header, _ := describeOutage(d.depots[id])
		pending := client.PendingDepot{ID: id, Status: client.RuleSaved, Outage: header.Outage}
		if report.GetApplied() {
			pending.Status, pending.ExcessAmps, pending.Blockers = client.RuleBlocked, report.ExcessAmps, convertAll(report.Blockers, convertBlocker)
		}
		if t.status.Status != client.RuleBlocked {
			t.status.Status = pending.Status
		}
		t.status.PendingDepots = append(t.status.PendingDepots, pending)
	}
	slices.SortFunc(t.status.PendingDepots, func(a, b client.PendingDepot) int {
		return cmp.Or(cmp.Compare(b.ExcessAmps, a.ExcessAmps), cmp.Compare(a.ID, b.ID))
	})
}

// addBaseLoadExcess adds the report's excess, if it has one. report may be nil.
func (t *enforcementTracker) addBaseLoadExcess(report *wire.Enforcement) {
	excess := report.GetBaseLoadExcess()
	if excess == nil {
		return
	}
	t.status.BaseLoadExcesses = append(t.status.BaseLoadExcesses, client.BaseLoadExcess{
		Depot: report.DepotId, Circuit: excess.CircuitId, CapAmps: excess.CapAmps, IsBudget: excess.IsBudget, BaseLoadAmps: excess.BaseLoadAmps, Source: excess.Source,
	})
}
