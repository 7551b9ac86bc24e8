package controller

import (
	"context"
	"runtime"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/batching"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
)

const (
	// helperDelay is how long a goroutine steps depots before it wakes another. That costs about a tenth of it.
	helperDelay = 250 * time.Microsecond
	// maxFlushDelay bounds how long a frame waits for the steps of other depots.
	maxFlushDelay = 2 * time.Millisecond
	// messageSpacing is about twice the CPU time of sending a relay message. A controller that sends more of them than
	// that allows spaces its rounds, by at most batching.Routine. Each message then carries more frames, also where only gateways lack CPU.
	messageSpacing = 40 * time.Microsecond
	// maxMessageCredit lets a burst of 250 messages pass without spacing.
	maxMessageCredit = 250 * messageSpacing
)

// queueState says whether a depot is in a queue of the scheduler.
type queueState uint8

const (
	notQueued queueState = iota
	queuedRoutine
	queuedUrgent
)

// depotQueue is a FIFO queue. It may hold stale entries, whose depots have been stepped since.
type depotQueue struct {
	depots    []*depot
	nextIndex int
}

// popDepot returns nil if no depot in the queue has this state.
func (q *depotQueue) popDepot(state queueState) *depot {
	for q.nextIndex < len(q.depots) {
		d := q.depots[q.nextIndex]
		if q.depots[q.nextIndex], q.nextIndex = nil, q.nextIndex+1; q.nextIndex > len(q.depots)/2 {
			count := copy(q.depots, q.depots[q.nextIndex:])
			clear(q.depots[count:])
			q.depots, q.nextIndex = q.depots[:count], 0
		}
		if d.queueState == state {
			d.queueState = notQueued
			return d
		}
	}
	return nil
}

// scheduler decides when and on which goroutine a depot is stepped. An urgent depot is stepped at once, by the goroutine that
// has applied its event. The others are stepped in rounds, each once for all its events, and share their messages.
// Without load a round starts with each event, on that same goroutine. See journal/controller-density.md.
type scheduler struct {
	policy *batching.Policy
	// startTime is the origin of all durations.
	startTime time.Time
	// wakeWorker has one more goroutine take depots.
	wakeWorker chan struct{}
	timer      *time.Timer

	mutex sync.Mutex
	// ready has the depots of the rounds that have started, and pending those of the next.
	urgent, ready depotQueue
	pending       []*depot
	// timerAt is when timer fires or has fired.
	timerAt        time.Duration
	roundStartedAt time.Duration
	// spacedUntil advances by messageSpacing for each message.
	spacedUntil time.Duration
	nextScanAt  time.Duration
}

func newScheduler(policy *batching.Policy, startTime time.Time) *scheduler {
	return &scheduler{policy: policy, startTime: startTime, wakeWorker: make(chan struct{}, 1), timer: time.NewTimer(0), spacedUntil: -maxMessageCredit}
}

// queueDepots starts a round if one is due, and otherwise leaves that to the timer.
func (s *scheduler) queueDepots(now time.Duration, depots []*depot) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, d := range depots {
		// An earlier deadline remains, since the health check measures the delay from it.
		if int64(now) < d.deadline.Load() {
			d.deadline.Store(int64(now))
		}
		if d.queueState == notQueued {
			d.queuedAt.Store(int64(now))
		}
		switch {
		case d.queueState != queuedUrgent && d.isUrgent.Load():
			d.queueState, s.urgent.depots = queuedUrgent, append(s.urgent.depots, d)
		case d.queueState == notQueued:
			d.queueState, s.pending = queuedRoutine, append(s.pending, d)
		}
	}
	if len(s.pending) == 0 {
		return
	}
	if roundAt := s.getNextRoundTimeLocked(); now < roundAt {
		s.advanceTimerLocked(now, roundAt)
		return
	}
	s.ready.depots = append(s.ready.depots, s.pending...)
	clear(s.pending)
	s.pending, s.roundStartedAt = s.pending[:0], now
}

func (s *scheduler) getNextRoundTimeLocked() time.Duration {
	return max(s.spacedUntil, s.policy.GetNextBatchTime(batching.Routine, s.startTime.Add(s.roundStartedAt)).Sub(s.startTime))
}

func (s *scheduler) advanceTimerLocked(now, timerAt time.Duration) {
	if timerAt < s.timerAt {
		s.timerAt = timerAt
		s.timer.Reset(timerAt - now)
	}
}

// restartTimer follows its firing, and reports whether the depots' deadlines are to be checked.
func (s *scheduler) restartTimer(now time.Duration) (isScanDue bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if isScanDue = now >= s.nextScanAt; isScanDue {
		s.nextScanAt = now + tickPeriod
	}
	s.timerAt = s.nextScanAt
	// While rounds follow each other, no receiver needs to set the timer, which would wake a thread.
	if roundAt := s.policy.GetNextBatchTime(batching.Routine, s.startTime.Add(now)).Sub(s.startTime); roundAt > now && len(s.pending) > 0 {
		s.timerAt = roundAt
	}
	s.timer.Reset(s.timerAt - now)
	return isScanDue
}

// takeDepot returns nil if no depot is to be stepped now.
func (s *scheduler) takeDepot(includesRoutine bool) (d *depot, isUrgent, hasMore bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	d = s.urgent.popDepot(queuedUrgent)
	if isUrgent = d != nil; !isUrgent && includesRoutine {
		d = s.ready.popDepot(queuedRoutine)
	}
	return d, isUrgent, len(s.urgent.depots)+len(s.ready.depots) > 0
}

func (s *scheduler) recordMessages(now time.Duration, messageCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.spacedUntil = min(max(s.spacedUntil, now-maxMessageCredit)+time.Duration(messageCount)*messageSpacing, now+time.Duration(batching.Routine))
}

// requestSteps follows events for depots. The caller steps the urgent depots, and others for at most inlineBudget,
// so that it can receive its next message, which may hold a safety rule.
func (c *Controller) requestSteps(depots []*depot, inlineBudget time.Duration) {
	if len(depots) > 0 {
		now := c.readClock()
		c.scheduler.queueDepots(now, depots)
		c.stepQueuedDepots(now, inlineBudget)
	}
}

// stepQueuedDepots leaves to the workers the routine steps that exceed routineBudget.
func (c *Controller) stepQueuedDepots(startedAt, routineBudget time.Duration) {
	now, helpedAt, flushedAt := startedAt, startedAt, startedAt
	hasOutput, hasUrgentOutput := false, false
	for {
		d, isUrgent, hasMore := c.scheduler.takeDepot(now-startedAt < routineBudget)
		if hasMore && (d == nil || now-helpedAt >= helperDelay) {
			helpedAt = now
			wait.Notify(c.scheduler.wakeWorker)
		}
		if hasOutput && (d == nil || hasUrgentOutput && !isUrgent || now-flushedAt >= maxFlushDelay) {
			c.flushOutput()
			flushedAt, hasUrgentOutput = now, false
		}
		if d == nil {
			return
		}
		queuedAt := time.Duration(d.queuedAt.Load())
		c.stepDepot(d)
		now, hasOutput, hasUrgentOutput = c.readClock(), true, hasUrgentOutput || isUrgent
		c.metrics.stepDurations.RecordDuration(now - queuedAt)
	}
}

// runStepWorkers steps the depots that the receivers leave, and those whose deadlines have passed, until ctx ends.
func (c *Controller) runStepWorkers(ctx context.Context) {
	var workers sync.WaitGroup
	// The runtime polls the network only while a processor is idle.
	for range max(runtime.GOMAXPROCS(0)-1, 1) {
		workers.Go(func() {
			for {
				select {
				case <-ctx.Done():
					return
				case <-c.scheduler.wakeWorker:
				case <-c.scheduler.timer.C:
					c.queueDueDepots()
				}
				c.stepQueuedDepots(c.readClock(), unlimitedBudget)
			}
		})
	}
	workers.Wait()
}

func (c *Controller) queueDueDepots() {
	now, due := c.readClock(), make([]*depot, 0, 128)
	if c.scheduler.restartTimer(now) {
		for _, d := range c.listDepots() {
			if d.deadline.Load() <= int64(now) {
				due = append(due, d)
			}
		}
	}
	c.scheduler.queueDepots(now, due)
}
