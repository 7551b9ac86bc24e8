package store

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/clocksync"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

// clockComparisonInterval is short because the first sessions after a start of the clock wait for a comparison.
const clockComparisonInterval = 20 * time.Millisecond

// logClock dates one term's entries. It is ahead of the state by the corrections that are not applied yet.
type logClock struct {
	stepSumMicros, latestMicros int64
	// start is for the term's first entry, if the leader has started a steady clock.
	start *wire.ClockUpdate
}

func readSteadyClock(log replicatedLog) int64 {
	host, steady := log.ReadClocks()
	return steady.Read(host.BootMicros)
}

// getDate returns the date for an entry with update, which may be nil.
func (c *logClock) getDate(log replicatedLog, update *wire.ClockUpdate) time.Time {
	return time.UnixMicro(max(readSteadyClock(log)+c.stepSumMicros, c.latestMicros) + update.GetStepMicros())
}

// recordProposal follows getDate, once the log has accepted the entry.
func (c *logClock) recordProposal(date time.Time, update *wire.ClockUpdate) {
	c.stepSumMicros, c.latestMicros, c.start = c.stepSumMicros+update.GetStepMicros(), date.UnixMicro(), nil
}

// resumeClock returns the clock of a new term. It starts a steady clock if this member has not carried the state's.
func (s *server) resumeClock(term uint64) logClock {
	replicated := readState(s.machine, (*state.State).GetClockState)
	clock := logClock{stepSumMicros: replicated.GetStepSumMicros(), latestMicros: readState(s.machine, (*state.State).GetUnixMicros)}
	if _, steady := s.replica.ReadClocks(); steady.IsKnown() && steady.Origin == replicated.GetOrigin() {
		return clock
	}
	median, host := findVoterMedian(s.replica.ListMemberClocks()), s.readHostClocks()
	wallMicros := host.UnixMicros + median.Subtract(host.UnixMicros-host.BootMicros).GetDeviation()
	clock.start = &wire.ClockUpdate{StartedOrigin: replica.DrawClockOrigin()}
	s.replica.StartSteadyClock(term, clocksync.StartSteady(clock.start.StartedOrigin, term, host.BootMicros, max(wallMicros, clock.latestMicros), replicated))
	s.node.Logger.Info("no member has carried the store's clock; starting it from the wall clocks")
	return clock
}

// readClock returns the store's clock on the leader, and otherwise the wall clock.
func (s *server) readClock() time.Time {
	if term := s.latestTerm.Load(); term != nil {
		return term.proposer.readClock()
	}
	return time.Now()
}

func findVoterMedian(members []replica.MemberClock) clocksync.Offset {
	var offsets []clocksync.Offset
	for _, member := range members {
		if member.IsVoter {
			offsets = append(offsets, member.Offset)
		}
	}
	return clocksync.FindMedian(offsets)
}

// compareClocks works on every member. It returns a nil status unless this one has the state's steady clock.
func (s *server) compareClocks() (clocksync.Comparison, *wire.ClockStatus) {
	members, reports := s.replica.ListMemberClocks(), s.presence.listClocks(time.Now())
	s.machine.mutex.RLock()
	host, steady := s.replica.ReadClocks()
	result := &wire.ClockStatus{UnixMicros: s.machine.state.ReadClock(steady.Read(host.BootMicros)).UnixMicros, State: s.machine.state.GetClockState()}
	expected := s.machine.state.ListExpectedNodes()
	s.machine.mutex.RUnlock()
	if !steady.IsKnown() || steady.Origin != result.State.GetOrigin() {
		return clocksync.Comparison{}, nil
	}

	referenceMicros := result.UnixMicros - host.BootMicros
	addNode := func(name string, role pki.Role, offset clocksync.Offset) {
		if offset.IsKnown {
			result.Nodes = append(result.Nodes, &wire.NodeClock{Name: name, Role: string(role), OffsetMicros: offset.Subtract(referenceMicros).GetDeviation()})
		}
	}
	for _, member := range members {
		addNode(member.Name, pki.RoleStore, member.Offset)
	}
	var controllers, others []clocksync.Offset
	for _, report := range reports {
		if addNode(report.peer.Name, report.peer.Role, report.offset); report.peer.Role == pki.RoleController {
			controllers = append(controllers, report.offset)
		} else if report.peer.Role != pki.RoleStore {
			others = append(others, report.offset)
		}
	}
	expected = slices.DeleteFunc(expected, func(node *wire.ExpectedNode) bool { return node.Role != string(pki.RoleController) })
	comparison := clocksync.Comparison{
		UnixMicros: result.UnixMicros, HasControllerMajority: 2*len(controllers) > len(expected),
		Stores: findVoterMedian(members).Subtract(referenceMicros), Controllers: clocksync.FindMedian(controllers).Subtract(referenceMicros),
		Others: clocksync.FindMedian(others).Subtract(referenceMicros),
	}
	if comparison.Stores.IsKnown {
		result.StoresOffsetMicros = new(comparison.Stores.GetDeviation())
	}
	if comparison.Controllers.IsKnown {
		result.ControllersOffsetMicros = new(comparison.Controllers.GetDeviation())
	}
	return comparison, result
}

// superviseClock slews and corrects the clock until the term ends.
func (s *server) superviseClock(term *leaderTerm) {
	var supervisor clocksync.Supervisor
	for wait.Sleep(term.ctx, clockComparisonInterval) == nil {
		// After a failure, a later comparison has the same result.
		_ = s.updateClock(term, func(replicated *wire.ClockState, comparison clocksync.Comparison) (*wire.ClockUpdate, error) {
			slewPPM, update := supervisor.Compare(s.readHostClocks().BootMicros, replicated, comparison)
			s.replica.SlewSteadyClock(term.number, slewPPM)
			return update, nil
		})
	}
}

// updateClock commits what decide returns, unless that is nil. One update is in the log at a time, so each rests on the present clock.
func (s *server) updateClock(term *leaderTerm, decide func(*wire.ClockState, clocksync.Comparison) (*wire.ClockUpdate, error)) error {
	term.clockMutex.Lock()
	defer term.clockMutex.Unlock()
	comparison, current := s.compareClocks()
	if current == nil {
		return errClockNotStarted
	}
	update, err := decide(current.State, comparison)
	if update == nil {
		return err
	}
	if update.SizeVT() > 0 || !current.State.IsUnverified {
		s.node.Logger.Warn("changing the store's clock; rules start early by the lead and end late by the lag", "step", toDuration(update.StepMicros),
			"lead", toDuration(update.LeadMicros), "lag", toDuration(update.LagMicros), "token", update.TokenId)
	}
	return term.commitEntry(term.ctx, &wire.Entry{ClockUpdate: update})
}

func toDuration(micros int64) time.Duration {
	return time.Duration(micros) * time.Microsecond
}

var errClockNotStarted = status.Error(codes.Unavailable, "the store's clock has not started yet")

// isClockVerified reports whether owners may read the clock.
func (t *leaderTerm) isClockVerified() bool {
	replicated := readState(t.machine, (*state.State).GetClockState)
	_, steady := t.log.ReadClocks()
	return replicated.GetOrigin() == steady.Origin && !replicated.GetIsUnverified()
}

func (s *server) GetClock(ctx context.Context, _ *wire.GetClockRequest) (*wire.ClockStatus, error) {
	if err := s.requireCurrentState(ctx); err != nil {
		return nil, err
	}
	if _, current := s.compareClocks(); current != nil {
		return current, nil
	}
	return nil, errClockNotStarted
}

// CorrectClock is idempotent: the repeat of a correction finds no offset to remove.
func (s *server) CorrectClock(ctx context.Context, request *wire.CorrectClockRequest) (*wire.ClockStatus, error) {
	ctx, err := s.authorizeCaller(ctx, request.Caller, (*state.State).AuthorizeMembershipChange)
	if err != nil {
		return nil, err
	}
	term, err := s.requireLeader(ctx, pki.RoleAPI)
	if err != nil {
		return nil, err
	}
	err = s.updateClock(term, func(_ *wire.ClockState, comparison clocksync.Comparison) (*wire.ClockUpdate, error) {
		update, err := clocksync.BuildCorrection(request.Source, comparison)
		if err != nil {
			return nil, status.Errorf(codes.FailedPrecondition, "cannot set the clock to that source: %v", err)
		}
		update.TokenId = request.Caller.GetTokenId()
		return update, nil
	})
	if err != nil {
		return nil, err
	}
	return s.GetClock(ctx, nil)
}

var (
	clockOffsetDescription = prometheus.NewDesc(metricPrefix+"clock_offset_seconds",
		"How far the wall clock of a node is ahead of the store's clock.", []string{"role", "name"}, nil)
	clockDisputeDescription = prometheus.NewDesc(metricPrefix+"clock_dispute_seconds",
		"By how much rules start early and end late in all, because clocks disagree.", nil, nil)
	clockCorrectionsDescription = prometheus.NewDesc(metricPrefix+"clock_corrections_total", "Steps of the store's clock.", nil, nil)
)

type clockCollector struct{ *server }

func (clockCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{clockOffsetDescription, clockDisputeDescription, clockCorrectionsDescription} {
		descriptions <- description
	}
}

func (s clockCollector) Collect(samples chan<- prometheus.Metric) {
	replicated := readState(s.machine, (*state.State).GetClockState)
	samples <- prometheus.MustNewConstMetric(clockDisputeDescription, prometheus.GaugeValue, toDuration(replicated.GetLeadMicros()+replicated.GetLagMicros()).Seconds())
	samples <- prometheus.MustNewConstMetric(clockCorrectionsDescription, prometheus.CounterValue, float64(replicated.GetCorrectionCount()))
	_, current := s.compareClocks()
	for _, node := range current.GetNodes() {
		samples <- prometheus.MustNewConstMetric(clockOffsetDescription, prometheus.GaugeValue, toDuration(node.OffsetMicros).Seconds(), node.Role, node.Name)
	}
}
