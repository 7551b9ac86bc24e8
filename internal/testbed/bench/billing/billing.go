// Package billing is the benchmark of the billing outbox. OCPP chargers send numbered messages through real gateways
// to a CSMS that checks each, while that CSMS, stores and gateways fail and safety caps are cut. See docs/billing.md.
package billing

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	minPayloadBytes, maxPayloadBytes = 300, 64 << 10
	maxChargerCount                  = 10_000
	// backlogStepCount is the number of phases in which the backlog is built, each with its own figures for memory.
	backlogStepCount = 4
	// stallTimeout fails a run in which the backlog does not shrink, or a node does not return.
	stallTimeout = 5 * time.Minute
	pollInterval = 100 * time.Millisecond
)

// Config describes a run.
type Config struct {
	// Rate is the messages a second of all connected chargers.
	Rate         int
	PayloadBytes int
	ChargerCount int
	// BacklogCount messages of chargers that no longer exist are written straight to the outbox, as fast as it takes them.
	BacklogCount int
	// PhaseDuration is the length of each phase that waits for nothing else.
	PhaseDuration time.Duration
	// Binary and Directory are as in localcluster.Config.
	Binary, Directory string
	Progress          *log.Logger
}

func (c Config) validate() error {
	switch {
	case c.Rate < 1 || c.BacklogCount < 0 || c.PhaseDuration <= 0:
		return fmt.Errorf("rate %d and phase duration %v must be positive, and backlog %d not negative", c.Rate, c.PhaseDuration, c.BacklogCount)
	case c.PayloadBytes < minPayloadBytes || c.PayloadBytes > maxPayloadBytes:
		return fmt.Errorf("payload bytes %d must be from %d to %d", c.PayloadBytes, minPayloadBytes, maxPayloadBytes)
	case c.ChargerCount < 1 || c.ChargerCount > maxChargerCount:
		return fmt.Errorf("charger count %d must be from 1 to %d", c.ChargerCount, maxChargerCount)
	}
	return nil
}

// run is the state of one call of Run.
type run struct {
	Config
	cluster  *localcluster.Cluster
	api      *client.Client
	csms     *csms
	recorder *recorder
	chargers []*charger
	backlog  *backlog
}

// Run returns an error if the run could not be completed. Result.CheckValidity judges one that was.
func Run(ctx context.Context, config Config) (_ *Result, err error) {
	if err := config.validate(); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	r := &run{Config: config, recorder: &recorder{}}
	if r.csms, err = startCSMS(); err != nil {
		return nil, err
	}
	defer r.csms.close()
	if err := r.startCluster(ctx, cancel); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, r.cluster.Stop()) }()
	if err := r.addChargers(ctx); err != nil {
		return nil, err
	}
	if r.backlog, err = openBacklog(r.cluster, config); err != nil {
		return nil, err
	}
	defer r.backlog.close()
	if err := r.runLoad(ctx); err != nil {
		return nil, err
	}
	return r.buildResult(ctx)
}

func (r *run) runLoad(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	loadCtx, stopLoad := context.WithCancel(ctx)
	defer stopLoad()
	for _, c := range r.chargers {
		group.Go(func() error { return c.run(ctx, loadCtx.Done()) })
	}
	for depotIndex := range cutDepotCount {
		group.Go(func() error { return r.runCuts(loadCtx, depotIndex) })
	}
	group.Go(func() error { r.recorder.sampleMemory(loadCtx, r.cluster); return nil })
	group.Go(func() error {
		defer stopLoad()
		return r.runPhases(ctx)
	})
	return group.Wait()
}

type phase struct {
	name string
	run  func(context.Context) error
}

func (r *run) listPhases() []phase {
	phases := []phase{
		{"connecting", r.waitForChargers},
		{"CSMS up", r.waitForPhase},
		{"CSMS down", func(ctx context.Context) error { return errors.Join(r.csms.startOutage(ctx), r.waitForPhase(ctx)) }},
	}
	for step := 1; step <= backlogStepCount; step++ {
		phases = append(phases, phase{fmt.Sprintf("backlog to %d%%", 100*step/backlogStepCount), func(ctx context.Context) error {
			return r.backlog.fill(ctx, r.BacklogCount*step/backlogStepCount)
		}})
	}
	return append(phases,
		phase{"full backlog", func(ctx context.Context) error { r.backlog.endLease(); return r.waitForPhase(ctx) }},
		phase{"store killed", func(ctx context.Context) error { return r.failRecordLeader(ctx, false) }},
		phase{"store with an empty disk", func(ctx context.Context) error { return r.failRecordLeader(ctx, true) }},
		phase{"gateway killed", func(ctx context.Context) error { return r.failGateway(ctx, 0) }},
		phase{"draining, store killed", func(ctx context.Context) error { r.csms.setAvailable(true); return r.failRecordLeader(ctx, false) }},
		phase{"draining, gateway killed", func(ctx context.Context) error { return r.failGateway(ctx, 1) }},
		phase{"draining", func(ctx context.Context) error { return r.waitForBacklog(ctx, uint64(r.ChargerCount)) }},
	)
}

func (r *run) runPhases(ctx context.Context) error {
	for _, next := range r.listPhases() {
		r.recorder.startPhase(next.name)
		if err := next.run(ctx); err != nil {
			return fmt.Errorf("phase %q: %w", next.name, err)
		}
		status, err := r.fetchBilling(ctx)
		if err != nil {
			return err
		}
		r.Progress.Print(r.recorder.endPhase(status).formatRow("  "))
	}
	return nil
}

func (r *run) waitForPhase(ctx context.Context) error {
	return wait.Sleep(ctx, r.PhaseDuration)
}

// pollUntilSuccess returns the latest error of check once stallTimeout has passed.
func pollUntilSuccess(ctx context.Context, check func() error) error {
	deadline := time.Now().Add(stallTimeout)
	for {
		if err := check(); err == nil || time.Now().After(deadline) {
			return err
		}
		if err := wait.Sleep(ctx, pollInterval); err != nil {
			return err
		}
	}
}

func (r *run) waitForChargers(ctx context.Context) error {
	return pollUntilSuccess(ctx, func() error {
		for _, c := range r.chargers {
			if c.answeredCount.Load() == 0 {
				return fmt.Errorf("charger %s has had no message answered", c.id)
			}
		}
		return nil
	})
}

func (r *run) fetchBilling(ctx context.Context) (status *client.BillingStatus, err error) {
	err = pollUntilSuccess(ctx, func() (err error) {
		status, err = r.api.GetBilling(ctx, client.BillingFilter{Limit: 1})
		return err
	})
	return status, err
}

// waitForBacklog waits as long as the backlog keeps falling toward maxPendingCount.
func (r *run) waitForBacklog(ctx context.Context, maxPendingCount uint64) error {
	for lowestCount := ^uint64(0); lowestCount > maxPendingCount; {
		err := pollUntilSuccess(ctx, func() error {
			status, err := r.fetchBilling(ctx)
			if err == nil && status.PendingCount >= lowestCount {
				return fmt.Errorf("%d messages stay pending; the first queue is %+v", status.PendingCount, status.Queues)
			} else if err == nil {
				lowestCount = status.PendingCount
			}
			return err
		})
		if err := errors.Join(err, wait.Sleep(ctx, pollInterval)); err != nil {
			return err
		}
	}
	return nil
}

// failNode kills a node halfway through a phase, and starts it again half a phase later.
func (r *run) failNode(ctx context.Context, findNode func() (*localcluster.Node, error), afterKill func(*localcluster.Node) error) error {
	if err := wait.Sleep(ctx, r.PhaseDuration/2); err != nil {
		return err
	}
	failed, err := findNode()
	if err != nil {
		return err
	}
	if err := errors.Join(failed.Kill(), afterKill(failed), wait.Sleep(ctx, r.PhaseDuration/2)); err != nil {
		return err
	}
	if err := failed.Start(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, stallTimeout)
	defer cancel()
	return errors.Join(failed.WaitUntilReady(ctx), r.cluster.WaitForRecordStore(ctx))
}

func (r *run) failRecordLeader(ctx context.Context, losesDisk bool) error {
	return r.failNode(ctx, func() (*localcluster.Node, error) { return r.cluster.FindRecordLeader(ctx) }, func(store *localcluster.Node) error {
		if losesDisk {
			return os.RemoveAll(store.DataDirectory)
		}
		return nil
	})
}

func (r *run) failGateway(ctx context.Context, index int) error {
	return r.failNode(ctx, func() (*localcluster.Node, error) { return r.cluster.GetNodes(localcluster.RoleGateway)[index], nil }, func(*localcluster.Node) error {
		r.csms.recordLostReplies()
		return nil
	})
}
