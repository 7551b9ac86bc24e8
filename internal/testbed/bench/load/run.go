package load

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
	"github.com/veltra-depots/ampgrant/internal/testbed/sim"
	"github.com/veltra-depots/ampgrant/internal/testbed/workload"
)

const (
	// lookaheadCount requests are encoded before they are due.
	lookaheadCount           = 8192
	simulatorConnectionCount = 8
	// minDispatchInterval lets the requests of a high rate share the wake-ups of the generator's threads. Their
	// latency still counts from the scheduled time, so it includes this delay.
	minDispatchInterval = 300 * time.Microsecond
	// startDelay lets the encoder get ahead of the sender.
	startDelay       = 100 * time.Millisecond
	progressInterval = 5 * time.Second
)

// action is a request for a pool, or a fault.
type action struct {
	scheduled time.Time
	pool      *pool
	request   *Request
	fault     workload.Fault
}

// Sender holds the open connections of a run.
type Sender struct {
	generator               *Generator
	safetyPool, routinePool *pool
	floodPool, bulkPool     *pool
	floodCount              int
	simulatorPools          []*pool
	healthChecks            sync.WaitGroup
	stopHealthChecks        context.CancelFunc
	// start is the start of the measured interval. Run sets it before the first request.
	start time.Time
}

// Connect opens the connections for the timed events. The caller must call Run,
// which closes them.
func (g *Generator) Connect(ctx context.Context) *Sender {
	sender := &Sender{generator: g}
	sender.startHealthChecks(ctx)
	if len(g.apiEndpoints) > 0 {
		sender.safetyPool = openPool(ctx, g.apiEndpoints, (g.config.ConnectionCount+3)/4, g.recordWriteStart, sender.handleWriteReply)
		sender.routinePool = openPool(ctx, g.apiEndpoints, g.config.ConnectionCount, g.recordWriteStart, sender.handleWriteReply)
	}
	if len(g.apiEndpoints) > 0 && g.config.WritesInBulk {
		sender.bulkPool = g.openBulkPool(ctx, sender.handleWriteReply)
	}
	if len(g.floodTokens) > 0 {
		sender.floodPool = openPool(ctx, g.apiEndpoints, floodConnectionCount, g.recordWriteStart, sender.handleFloodReply)
	}
	for _, simulator := range g.simulators {
		sender.simulatorPools = append(sender.simulatorPools, openPool(ctx, []endpoint{simulator}, simulatorConnectionCount, nil, g.recorder.recordChargerEvent))
	}
	return sender
}

func (s *Sender) startHealthChecks(ctx context.Context) {
	ctx, s.stopHealthChecks = context.WithCancel(ctx)
	if !s.generator.canFailOver() {
		return
	}
	for _, api := range s.generator.apiEndpoints {
		started := make(chan struct{})
		s.healthChecks.Go(func() { api.checkHealth(ctx, sync.OnceFunc(func() { close(started) })) })
		select {
		case <-started:
		case <-ctx.Done():
		}
	}
}

// GetEarliestStart returns the first time at which the measured interval can
// start, which leaves time for the warm-up.
func (s *Sender) GetEarliestStart() time.Time {
	return s.alignStart(time.Now().Add(startDelay + s.generator.config.Workload.GetWarmUp()))
}

// Run sends each event at start plus its offset, and returns when the measured
// interval is over and every request has its outcome. It calls handleFault,
// which must not block, for the workload's faults. If ctx ends, so does the
// measured interval; requests in flight end with the context of Connect.
func (s *Sender) Run(ctx context.Context, start time.Time, handleFault func(workload.Fault)) error {
	defer s.close()
	s.start = start
	warmUp, duration := s.generator.config.Workload.GetWarmUp(), s.generator.config.Workload.GetDuration()
	if lateness := time.Since(start.Add(-warmUp)); lateness > 0 {
		return fmt.Errorf("the warm-up of %v before start time %s should have begun %v ago", warmUp, start.Format(time.RFC3339), lateness)
	}
	if err := s.checkStartIsAligned(); err != nil {
		return err
	}
	actions := make(chan action, lookaheadCount)
	group, groupContext := errgroup.WithContext(ctx)
	group.Go(func() error {
		defer close(actions)
		return s.encodeEvents(groupContext, actions)
	})
	group.Go(func() error { return dispatchActions(groupContext, actions, handleFault) })
	group.Go(func() error { return s.recordMarkerAt(groupContext, start, history.MarkerMeasureStart) })
	group.Go(func() error { return s.recordMarkerAt(groupContext, start.Add(duration), history.MarkerMeasureEnd) })
	group.Go(func() error { return s.reportProgress(groupContext, duration) })
	return group.Wait()
}

func (s *Sender) reportProgress(ctx context.Context, duration time.Duration) error {
	for elapsed := progressInterval; elapsed <= duration; elapsed += progressInterval {
		if err := wait.Sleep(ctx, time.Until(s.start.Add(elapsed))); err != nil {
			return err
		}
		statistics := s.generator.GetStatistics()
		s.generator.config.Progress.Printf("after %v: %d changes saved, %d writes failed", elapsed, statistics.SavedChangeCount, statistics.FailedWriteCount)
	}
	return nil
}

func (s *Sender) recordMarkerAt(ctx context.Context, at time.Time, kind string) error {
	err := wait.Sleep(ctx, time.Until(at))
	if err != nil {
		at = time.Now()
	}
	if s.generator.isCoordinator() {
		s.generator.config.History.Record(&historypb.Event{UnixNanos: at.UnixNano(), Marker: &historypb.Marker{Kind: kind}})
	}
	return err
}

func (s *Sender) encodeEvents(ctx context.Context, actions chan<- action) error {
	for event, err := range s.generator.config.Workload.Events {
		if err != nil {
			return err
		}
		if next, isOwn := s.newAction(&event); isOwn {
			select {
			case actions <- next:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
		}
	}
	return nil
}

// newAction returns false for an event that another generator sends.
func (s *Sender) newAction(event *workload.Event) (action, bool) {
	generator := s.generator
	next := action{scheduled: s.start.Add(event.GetOffset()), fault: event.Fault}
	switch {
	case event.Fault != "":
	case event.Charger != nil:
		simulatorIndex, isOwn := generator.simulatorIndexes[event.Charger.ID]
		if !isOwn {
			return action{}, false
		}
		next.pool = s.simulatorPools[simulatorIndex]
		next.request = generator.newChargerRequest([]sim.BatchItem{*event.Charger}, next.scheduled)
	case !generator.isInShard(getShardKey(event)):
		return action{}, false
	case event.Departure != nil:
		next.pool, next.request = s.routinePool, generator.newDepartureRequest(event.Departure, next.scheduled)
	case event.IsFlood && s.floodPool != nil:
		next.pool, next.request = s.floodPool, s.newFloodRequest(event, next.scheduled)
	default:
		s.shiftDailyWindows(event)
		next.pool, next.request = s.routinePool, generator.newRuleRequest(event, next.scheduled)
		if generator.canFailOver() {
			next.request.firstAttemptTimeout = failoverTimeout
		}
		if next.request.tier == rules.TierSafety {
			next.pool = s.safetyPool
		} else if s.bulkPool != nil && event.Batch == nil && !event.WaitsForEnforcement {
			next.pool, next.request.event = s.bulkPool, event
		}
	}
	return next, true
}

func (g *Generator) newChargerRequest(patches []sim.BatchItem, scheduled time.Time) *Request {
	return g.newRequest(http.MethodPost, "/v1/chargers:batch", sim.Batch{Chargers: patches}, scheduled)
}

func dispatchActions(ctx context.Context, actions <-chan action, handleFault func(workload.Fault)) error {
	var wokeAt time.Time
	for next := range actions {
		wakeAt := next.scheduled
		if earliest := wokeAt.Add(minDispatchInterval); wakeAt.After(time.Now()) {
			if wakeAt.Before(earliest) {
				wakeAt = earliest
			}
			wokeAt = wakeAt
		}
		if err := SleepPrecisely(ctx, wakeAt); err != nil {
			return err
		}
		if next.fault != "" {
			handleFault(next.fault)
		} else {
			next.pool.submit(next.request)
		}
	}
	return nil
}

// HasBacklog reports whether writes are waiting for a connection.
func (s *Sender) HasBacklog() bool {
	return len(s.safetyPool.queue)+len(s.routinePool.queue) > 0
}

func (s *Sender) handleWriteReply(request *Request, reply *Reply) {
	s.generator.recordRequest(request, reply)
	s.generator.recorder.recordWrite(request, reply, !request.Scheduled.Before(s.start))
}

func (s *Sender) close() {
	for _, pool := range append(s.simulatorPools, s.safetyPool, s.routinePool, s.floodPool, s.bulkPool) {
		if pool != nil {
			pool.close()
		}
	}
	s.stopHealthChecks()
	s.healthChecks.Wait()
}
