package e2e

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// auditExport counts the saved versions in an export of the audit trail.
type auditExport struct {
	mutex        sync.Mutex
	counts       map[uint64]int
	latestNumber uint64
}

// addPage refuses a gap, and any number but the next.
func (e *auditExport) addPage(page *client.AuditExportPage) error {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if len(page.Gaps) > 0 {
		return fmt.Errorf("the audit trail has gaps: %+v", page.Gaps)
	}
	for _, entry := range page.Entries {
		if e.latestNumber++; entry.Number != e.latestNumber {
			return fmt.Errorf("expected entry %d, got %d", e.latestNumber, entry.Number)
		}
		e.counts[entry.Version]++
	}
	return nil
}

func TestAuditTrailHasEachAcknowledgedWriteOnceAfterStoresAreKilled(t *testing.T) {
	const writerCount, writesPerPhase = 4, 150
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 64, "a"))
	api := &client.Client{BaseURL: c.APIURL, Token: c.Tokens[token.RoleAdmin]}
	ctx, stopLoad := context.WithCancel(t.Context())
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	defer stopLoad()

	followed := &auditExport{counts: map[uint64]int{}}
	followCtx, stopFollowing := context.WithCancel(t.Context())
	defer stopFollowing()
	go func() {
		if err := api.ExportAuditEntries(followCtx, client.AuditFilter{}, client.AuditExportOptions{Follow: true}, followed.addPage); followCtx.Err() == nil {
			t.Errorf("follow the audit trail: %v", err)
		}
	}()
	var acknowledged [writerCount][]uint64
	var acknowledgedCount atomic.Int64
	for writer := range writerCount {
		goroutines.Go(func() {
			ruleID := fmt.Sprint("load-", writer)
			rule := client.Rule{Tier: []client.Tier{client.TierOperator, client.TierSafety}[writer%2], Scope: client.Scope{Depot: "north"}, MaxAmps: new(int32(50))}
			for ctx.Err() == nil {
				result, err := api.PutRule(ctx, ruleID, rule, client.WriteOptions{})
				if err != nil {
					continue
				}
				acknowledged[writer] = append(acknowledged[writer], result.Version)
				acknowledgedCount.Add(1)
				// An abandoned write may commit later, so the newest entry need not be this one.
				if page, err := api.ListAuditEntries(ctx, client.AuditFilter{Rule: ruleID, Limit: 1}); err == nil && assert.Len(t, page.Entries, 1) {
					assert.GreaterOrEqual(t, page.Entries[0].Version, result.Version, "a writer sees its own write at once")
				}
			}
		})
	}
	waitForWrites := func() {
		target := acknowledgedCount.Load() + writesPerPhase
		waitUntil(t, func() error {
			if count := acknowledgedCount.Load(); count < target {
				return fmt.Errorf("%d of %d writes are acknowledged", count, target)
			}
			return nil
		})
	}

	// Each group's leader is among the stores that are killed in turn, and then all are killed at once.
	stores := c.GetNodes(localcluster.RoleStore)
	for _, killed := range [][]*localcluster.Node{stores[:1], stores[1:2], stores[2:], stores} {
		waitForWrites()
		killNodes(t, killed)
		if len(killed) == 1 {
			waitForWrites()
		}
		c.startNodes(killed)
		c.waitForProblems()
	}
	waitForWrites()
	stopLoad()
	goroutines.Wait()

	waitUntil(t, func() error {
		if ratio := c.sumMetric(localcluster.RoleStore, "ampgrant_store_history_queue_fill_ratio"); ratio > 0 {
			return fmt.Errorf("the queues are filled to %g", ratio)
		}
		return nil
	})
	stored := &auditExport{counts: map[uint64]int{}}
	require.NoError(t, api.ExportAuditEntries(t.Context(), client.AuditFilter{}, client.AuditExportOptions{}, stored.addPage))
	for _, versions := range acknowledged {
		for _, version := range versions {
			require.Equal(t, 1, stored.counts[version], "entries of version %d", version)
		}
	}
	waitUntil(t, func() error {
		followed.mutex.Lock()
		defer followed.mutex.Unlock()
		if followed.latestNumber < stored.latestNumber {
			return fmt.Errorf("the follower has %d of %d entries", followed.latestNumber, stored.latestNumber)
		}
		return nil
	})
	t.Logf("%d acknowledged writes, %d entries", acknowledgedCount.Load(), stored.latestNumber)
}
