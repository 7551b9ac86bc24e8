package api

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	// localLeaseDuration leaves 2% for the difference between this node's clock rate and the leader's.
	localLeaseDuration   = wire.TokenLeaseDuration * 98 / 100
	leaseRenewalInterval = time.Second
	// revocationWaitTimeout is how long the response to a revocation waits for the other api nodes.
	revocationWaitTimeout  = time.Second
	revocationPollInterval = 10 * time.Millisecond
)

// tokenLease is this node's right to answer by its directory's tokens. An operation with
// isCheckedByStore needs none. See journal/revocation.md.
type tokenLease struct {
	store     storeClient
	directory *directoryCache
	clock     storeClock

	mutex sync.Mutex
	// startTime is when the latest granted request was sent, so a delayed grant extends nothing.
	startTime time.Time
}

// isValid asks both clocks, since the monotonic one stops in a suspend.
func (l *tokenLease) isValid() bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return max(time.Since(l.startTime), time.Since(l.startTime.Round(0))) < localLeaseDuration
}

// requestRenewal returns the leases of all api nodes.
func (l *tokenLease) requestRenewal(ctx context.Context) ([]*wire.TokenLease, error) {
	startTime := time.Now()
	grant, err := l.store.RenewTokenLease(ctx, l.directory.getLatest().entries.GetRevision())
	if err != nil {
		return nil, err
	}
	l.clock.recordGrant(grant.ClockMicros)
	isCurrent := func(d *directory) bool { return d.entries != nil && d.entries.Revision >= grant.MinRevision }
	if isCurrent(l.directory.waitUntil(ctx, isCurrent)) {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if startTime.After(l.startTime) {
			l.startTime = startTime
		}
	}
	return grant.Leases, nil
}

// runRenewals also renews after each change of the directory, which tells the leader that this node has it.
func (l *tokenLease) runRenewals(ctx context.Context) {
	for ctx.Err() == nil {
		replaced := l.directory.getLatest().replaced
		_, _ = l.requestRenewal(ctx) // After a failure, the lease runs out.
		select {
		case <-replaced:
		case <-time.After(leaseRenewalInterval):
		case <-ctx.Done():
		}
	}
}

// requireLease precedes the lookup of a caller's token.
func (l *tokenLease) requireLease(ctx context.Context) *problem {
	if l.isValid() {
		return nil
	}
	// A node that has just started is about to get its first directory.
	isStarting := l.directory.getLatest().entries == nil
	if isStarting && l.directory.waitUntil(ctx, func(d *directory) bool { return d.entries != nil }).entries != nil || l.store.IsDirectoryFresh() {
		ctx, cancel := context.WithTimeout(ctx, storeCheckTimeout)
		defer cancel()
		if _, err := l.requestRenewal(ctx); err == nil && l.isValid() {
			return nil
		}
	}
	return newProblem(http.StatusServiceUnavailable, "the node has reached no store leader in the last 30 s, so it cannot check tokens; "+
		"use another api node, or read status with a token from 'ampgrant token sign'")
}

// completeRevocation adds to result, which is that of a saved revocation, the api nodes that may still lack it.
func (l *tokenLease) completeRevocation(ctx context.Context, result *client.WriteResult) {
	ctx, cancel := context.WithTimeout(ctx, revocationWaitTimeout)
	defer cancel()
	// No lease that was granted without the revocation lasts longer.
	remaining := wire.TokenLeaseDuration
	for {
		if leases, err := l.requestRenewal(ctx); err == nil {
			remaining, result.PendingAPINodes = 0, nil
			for _, lease := range leases {
				if lease.Revision < result.Version {
					remaining = max(remaining, time.Duration(lease.RemainingMicros)*time.Microsecond)
					result.PendingAPINodes = append(result.PendingAPINodes, lease.NodeName)
				}
			}
		}
		if remaining == 0 || wait.Sleep(ctx, revocationPollInterval) != nil {
			result.CompletesInSeconds = new(int((remaining + time.Second - 1) / time.Second))
			return
		}
	}
}
