package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/testbed/bench/load"
	"github.com/veltra-depots/ampgrant/internal/testbed/workload"
)

const (
	writeConnectionCount = 4
	setupBatchSize       = 1000
	// drainTimeout is how long writes and the watch may continue after the trace ends.
	drainTimeout = 30 * time.Second
)

// replay is one run of a trace.
type replay struct {
	options options
	header  workload.Header
	members *cluster
	changes []change

	start             time.Time // Of the measured interval.
	deliveredRevision atomic.Int64
	requestCount      atomic.Int64
	firstWriteError   atomic.Pointer[error]
	// Each of these has one writer, and is read after execute.
	deliveryTimes        map[int64]time.Time
	compactionCount      int
	startUsage, endUsage usage
}

func (r *replay) execute(ctx context.Context, setup []operation) error {
	var clients []*clientv3.Client
	for range 1 + writeConnectionCount {
		client, err := r.members.connectToLeader(ctx)
		if err != nil {
			return err
		}
		defer client.Close()
		clients = append(clients, client)
	}
	for operations := range slices.Chunk(setup, setupBatchSize) {
		if _, err := commitOperations(ctx, clients[0], operations); err != nil {
			return fmt.Errorf("write the initial state: %w", err)
		}
	}

	ctx, finish := context.WithCancel(ctx)
	defer finish()
	group, ctx := errgroup.WithContext(ctx)
	watch := clients[0].Watch(ctx, keyPrefix, clientv3.WithPrefix(), clientv3.WithCreatedNotify())
	if response := <-watch; !response.Created {
		return errors.Join(errors.New("the watch was not created"), response.Err())
	}
	r.start = time.Now().Add(r.header.GetWarmUp())
	group.Go(func() error { return r.recordDeliveries(watch) })
	group.Go(func() error { return r.compactPeriodically(ctx, clients[0]) })
	err := r.writeChanges(ctx, clients[1:])
	finish()
	return errors.Join(err, group.Wait())
}

// writeChanges returns when the watch has delivered all, or after drainTimeout.
// A change that is not delivered by then is reported as failed.
func (r *replay) writeChanges(parent context.Context, clients []*clientv3.Client) error {
	ctx, cancel := context.WithDeadline(parent, r.start.Add(r.header.GetDuration()+drainTimeout))
	defer cancel()
	queue := make(chan *change, len(r.changes)) // It never blocks, so the load is open loop.
	var group errgroup.Group
	group.Go(func() error { return r.scheduleChanges(ctx, queue) })
	group.Go(func() error { return r.measureUsage(ctx) })
	for index := range r.options.WriterCount {
		group.Go(func() error {
			r.runWriter(ctx, clients[index%len(clients)], queue)
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return err
	}
	for index := range r.changes {
		for r.deliveredRevision.Load() < r.changes[index].revision && ctx.Err() == nil {
			time.Sleep(time.Millisecond)
		}
	}
	return parent.Err()
}

func (r *replay) scheduleChanges(ctx context.Context, queue chan<- *change) error {
	defer close(queue)
	for index := range r.changes {
		next := &r.changes[index]
		scheduledAt := r.start.Add(next.offset)
		if err := load.SleepPrecisely(ctx, scheduledAt); err != nil {
			return err
		}
		next.sendLag = time.Since(scheduledAt)
		queue <- next
	}
	return nil
}

// runWriter batches only the changes that are already waiting.
func (r *replay) runWriter(ctx context.Context, client *clientv3.Client, queue <-chan *change) {
	for first := range queue {
		batch := takeWaitingChanges([]*change{first}, queue, r.options.BatchSize)
		var operations []operation
		for _, member := range batch {
			operations = append(operations, member.operations...)
		}
		revision, err := commitOperations(ctx, client, operations)
		if err != nil {
			r.firstWriteError.CompareAndSwap(nil, &err)
		}
		r.requestCount.Add(1)
		for _, member := range batch {
			member.revision = revision
		}
	}
}

func takeWaitingChanges(batch []*change, queue <-chan *change, batchSize int) []*change {
	for len(batch) < batchSize {
		select {
		case next, isOpen := <-queue:
			if !isOpen {
				return batch
			}
			batch = append(batch, next)
		default:
			return batch
		}
	}
	return batch
}

// commitOperations sends one request, with the last operation on each key.
func commitOperations(ctx context.Context, client *clientv3.Client, operations []operation) (revision int64, err error) {
	if first := operations[0]; len(operations) == 1 && first.value != "" {
		response, err := client.Put(ctx, first.key, first.value)
		if err != nil {
			return 0, err
		}
		return response.Header.Revision, nil
	}
	var requests []clientv3.Op
	isWritten := make(map[string]bool, len(operations))
	for _, next := range slices.Backward(operations) {
		switch {
		case isWritten[next.key]:
		case next.value == "":
			requests = append(requests, clientv3.OpDelete(next.key))
		default:
			requests = append(requests, clientv3.OpPut(next.key, next.value))
		}
		isWritten[next.key] = true
	}
	response, err := client.Txn(ctx).Then(requests...).Commit()
	if err != nil {
		return 0, err
	}
	return response.Header.Revision, nil
}

func (r *replay) recordDeliveries(watch clientv3.WatchChan) error {
	r.deliveryTimes = make(map[int64]time.Time, len(r.changes))
	for response := range watch {
		now := time.Now()
		if err := response.Err(); err != nil && !errors.Is(err, context.Canceled) {
			return fmt.Errorf("watch: %w", err)
		}
		for _, event := range response.Events {
			r.deliveryTimes[event.Kv.ModRevision] = now
			r.deliveredRevision.Store(event.Kv.ModRevision)
		}
	}
	return nil
}

// compactPeriodically discards only revisions that the watch has delivered.
func (r *replay) compactPeriodically(ctx context.Context, client *clientv3.Client) error {
	var compactedRevision int64
	for wait.Sleep(ctx, r.options.CompactionInterval) == nil {
		if revision := r.deliveredRevision.Load(); revision > compactedRevision {
			if _, err := client.Compact(ctx, revision); err == nil { // An overloaded etcd may refuse.
				compactedRevision = revision
				r.compactionCount++
			}
		}
	}
	return nil
}

func (r *replay) measureUsage(ctx context.Context) (err error) {
	for index, sample := range []*usage{&r.startUsage, &r.endUsage} {
		if err := wait.Sleep(ctx, time.Until(r.start.Add(time.Duration(index)*r.header.GetDuration()))); err != nil {
			return err
		}
		if *sample, err = r.members.getUsage(); err != nil {
			return err
		}
	}
	return nil
}
