package controller

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
)

const (
	healthCheckPeriod = 100 * time.Millisecond
	// maxWorkDelay is how long a depot's step or an update from the store may be overdue.
	maxWorkDelay = time.Second
	// maxStepDelay is how long a step may be overdue before the controller counts as saturated.
	maxStepDelay = 100 * time.Millisecond
	// maxFailedCheckCount consecutive checks must fail. They are counted and not timed,
	// so that a pause of the whole process, which the store detects, is no stall.
	maxFailedCheckCount = 20
)

var errStuck = errors.New("a depot's step or an update from the store has been overdue for 3 s; restart the controller")

// health detects a controller whose heartbeats continue while its work does not.
type health struct {
	// updateStartedAt is the clock reading at which the receiver began to apply its
	// current update, or 0.
	updateStartedAt  atomic.Int64
	failedCheckCount atomic.Int64
	// areStepsLate makes the session report a lag, so that the store throttles routine writes.
	areStepsLate atomic.Bool
}

// checkHealth takes no lock. While it fails, the session asks the store to move the depots.
func (c *Controller) checkHealth() error {
	if c.health.failedCheckCount.Load() > maxFailedCheckCount {
		return errStuck
	}
	return nil
}

// runHealthChecks counts on a goroutine of its own, because a check may itself block.
func (c *Controller) runHealthChecks(ctx context.Context) {
	var checker sync.WaitGroup
	defer checker.Wait()
	checker.Go(func() {
		for wait.Sleep(ctx, healthCheckPeriod) == nil {
			c.health.areStepsLate.Store(c.hasLateStep())
			if !c.hasOverdueWork() {
				c.health.failedCheckCount.Store(0)
			}
		}
	})
	for wait.Sleep(ctx, healthCheckPeriod) == nil {
		if c.health.failedCheckCount.Add(1) == maxFailedCheckCount+1 {
			c.config.Node.Logger.Error("the controller is stuck and hands its depots over", "error", errStuck)
		}
	}
}

func (c *Controller) hasOverdueWork() bool {
	overdueBefore := int64(c.readClock()) - int64(maxWorkDelay)
	if startedAt := c.health.updateStartedAt.Load(); startedAt != 0 && startedAt < overdueBefore {
		return true
	}
	return slices.ContainsFunc(c.listDepots(), func(d *depot) bool { return d.deadline.Load() < overdueBefore })
}

// hasLateStep ignores a depot that waits for its own large update.
func (c *Controller) hasLateStep() bool {
	lateBefore := int64(c.readClock() - maxStepDelay)
	return slices.ContainsFunc(c.listDepots(), func(d *depot) bool { return d.deadline.Load() < lateBefore && !d.events.hasWorker.Load() })
}
