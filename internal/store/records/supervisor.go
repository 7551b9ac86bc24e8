package records

import (
	"context"
	"errors"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

// How the group is created exactly once. While the control state has no established group, each control leader creates
// one with itself as the only member, and records it. The others join, and the leader then marks it as established.
// Only an established group accepts commands, so replacing any other loses nothing, and an established one is never replaced.

const (
	superviseInterval = 50 * time.Millisecond
	// establishTimeout is how long the creator waits for all healthy members, instead of a majority, to vote.
	establishTimeout = 5 * time.Second
	// shutdownTimeout bounds the wait for a replica whose disk hangs. One that has failed before is not waited for as long.
	shutdownTimeout       = 10 * time.Second
	failedShutdownTimeout = time.Second
	maxRestartDelay       = 10 * time.Second
)

var errNoGroup = errors.New("waiting for the control state to name the record group")

// supervisor opens the group that the control state names, and opens it again after a failure.
type supervisor struct {
	*Store
	// running is nil unless a group is starting, open or stopping.
	running        *group
	startedAt      time.Time
	restartAt      time.Time
	restartBackoff *backoff.ExponentialBackOff
	// createdID is the latest group that this process has created on disk.
	createdID string
	// isCleanedUp is set once running has caught up and the unused directories are deleted.
	isCleanedUp bool
}

// Run serves until ctx ends. No failure of the record store ends it.
func (s *Store) Run(ctx context.Context) {
	defer s.client.Close()
	v := &supervisor{Store: s, restartBackoff: backoff.NewExponentialBackOff()}
	v.restartBackoff.MaxInterval = maxRestartDelay
	for {
		s.disk.measure(s.config)
		v.supervise(ctx)
		if wait.Sleep(ctx, superviseInterval) != nil {
			break
		}
	}
	if g := v.running; g != nil {
		timeout := shutdownTimeout
		if g.getFailure() != nil {
			timeout = failedShutdownTimeout
		}
		g.fail(nil)
		select {
		case <-g.done:
		case <-time.After(timeout):
			s.logger.Error("the record store has not stopped in time", "timeout", timeout.String())
		}
	}
}

func (v *supervisor) supervise(ctx context.Context) {
	control := v.config.Control.GetStatus()
	stored, leaderTerm := v.config.Control.GetRecordGroup()
	current := stored
	if !isGroupOf(control.ClusterID, current.GetId()) {
		current = nil
	}
	v.superviseGroup(ctx, current)
	if v.running != nil && current.GetIsEstablished() {
		v.cleanUp(control.ClusterID, current.Id)
	}
	if leaderTerm == 0 || current.GetIsEstablished() {
		return
	}
	next := &wire.RecordGroup{Id: buildGroupID(control.ClusterID, leaderTerm)}
	next.IsEstablished = current.GetId() == next.Id
	if next.IsEstablished && v.canEstablish(control, next.Id) || !next.IsEstablished && v.createOnce(control, next.Id) {
		// After a failure, the next round or the next leader tries again.
		_ = v.config.Control.CommitGroupChange(ctx, leaderTerm, &wire.RecordGroupChange{Previous: stored, Next: next})
	}
}

func (v *supervisor) createOnce(control replica.Status, groupID string) (exists bool) {
	if v.createdID != groupID && v.canStart() {
		err := deleteGroup(v.config.DataDirectory, groupID)
		if err == nil {
			err = createGroup(v.config, groupID, findAddress(control, control.Name))
		}
		if err != nil {
			v.recordFailure(err)
			return false
		}
		v.createdID = groupID
	}
	return v.createdID == groupID
}

// canEstablish requires a majority of the control group's members to vote, so that the first command is on a majority.
func (v *supervisor) canEstablish(control replica.Status, groupID string) bool {
	g := v.group.Load()
	if g == nil || g.id != groupID {
		return false
	}
	status, voterCount := g.replica.GetStatus(), 0
	for _, member := range control.Members {
		if findMember(status, member.Name).Healthy {
			voterCount++
		} else if member.Healthy && time.Since(v.startedAt) < establishTimeout {
			return false
		}
	}
	return voterCount > len(control.Members)/2
}

// superviseGroup takes one step toward running expected, which may be nil.
func (v *supervisor) superviseGroup(ctx context.Context, expected *wire.RecordGroup) {
	if g := v.running; g != nil {
		if g.id != expected.GetId() {
			g.fail(nil)
		} else if err := v.checkHealth(); err != nil {
			g.fail(err)
		} else if expected.IsEstablished && !g.isEstablished.Swap(true) {
			v.announceChange()
		}
		if g.ctx.Err() == nil || !v.finishStop(ctx, g) {
			return
		}
	}
	if expected != nil && v.canStart() {
		v.startGroup(expected)
	}
}

func (v *supervisor) checkHealth() error {
	if g := v.group.Load(); g != nil {
		return errors.Join(v.disk.checkReserve(), g.machine.checkProgress())
	}
	return nil
}

func (v *supervisor) canStart() bool {
	if err := v.disk.checkRestart(); err != nil {
		v.stopReason.Store(new(err.Error()))
		return false
	}
	return time.Now().After(v.restartAt)
}

func (v *supervisor) startGroup(expected *wire.RecordGroup) {
	g := &group{
		config: v.config, id: expected.Id, logger: v.logger, registry: prometheus.NewRegistry(), disk: v.disk,
		announceChange: v.announceChange, done: make(chan struct{}),
	}
	g.ctx, g.fail = context.WithCancelCause(context.Background())
	g.isEstablished.Store(expected.IsEstablished)
	v.running, v.startedAt, v.isCleanedUp = g, time.Now(), false
	v.stopReason.Store(new("opening the record database"))
	go g.run(func() { v.group.Store(g) })
}

// finishStop reports whether g has released its directory.
func (v *supervisor) finishStop(ctx context.Context, g *group) bool {
	err := g.getFailure()
	if err != nil {
		v.stopReason.Store(new(err.Error()))
	}
	select {
	case <-g.done:
	case <-ctx.Done():
		return false
	case <-time.After(g.getDrainTimeout()):
		if v.group.Swap(nil) != nil {
			v.logger.Error("the record store is stopping slowly", "error", err)
		}
		return false
	}
	v.running = nil
	v.group.Store(nil)
	if errors.Is(err, errCorrupt) {
		path, moveErr := quarantineGroup(v.config.DataDirectory, g.id)
		v.logger.Error("the record store is corrupt; rejoining as an empty member", "moved_to", path)
		err = errors.Join(err, moveErr)
	}
	if err != nil {
		v.recordFailure(err)
	}
	return true
}

func (v *supervisor) recordFailure(err error) {
	v.metrics.failures.Inc()
	v.stopReason.Store(new(err.Error()))
	v.restartAt = time.Now().Add(v.restartBackoff.NextBackOff())
	v.logger.Error("the record store has stopped on this member, and will start again", "error", err)
}

func (v *supervisor) cleanUp(clusterID, groupID string) {
	if time.Since(v.startedAt) > maxRestartDelay {
		v.restartBackoff.Reset()
	}
	if g := v.group.Load(); !v.isCleanedUp && g != nil && g.id == groupID && g.replica.CheckReady() == nil {
		v.isCleanedUp = true
		if err := deleteUnusedGroups(v.config.DataDirectory, clusterID, groupID); err != nil {
			v.logger.Warn("cannot delete an unused record directory", "error", err)
		}
	}
}
