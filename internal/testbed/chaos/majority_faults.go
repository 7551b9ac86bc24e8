package chaos

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/testbed/bench/load"
	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
)

const (
	// refusalTimeout is how long a write may take to fail without a majority.
	refusalTimeout = 5 * time.Second
	probeInterval  = 500 * time.Millisecond
)

// drawMajority returns the smallest majority, with or without the leader.
func (i *injection) drawMajority() []*node {
	stores := i.cluster.GetNodes(localcluster.RoleStore)
	i.random.Shuffle(len(stores), func(a, b int) { stores[a], stores[b] = stores[b], stores[a] })
	return stores[:len(stores)/2+1]
}

func (i *injection) loseMajorityPastLease(ctx context.Context) error {
	undo, err := i.drawDisruption()(i.drawMajority()...)
	if err != nil {
		return err
	}
	lossTime := time.Now()
	i.generator.RecordMarker(history.MarkerUplinkCut, "")
	i.checkWritesAreRefused(ctx, leaseDuration-2*refusalTimeout)
	if err := wait.Sleep(ctx, time.Until(lossTime.Add(leaseDuration))); err != nil {
		return err
	}
	i.check(expectFallback, i.checkFleetIsAtFallbacks(ctx))
	i.generator.RecordMarker(history.MarkerUplinkRepair, "")
	return undo()
}

// loseMajorityBriefly also checks that the return of one store is enough.
func (i *injection) loseMajorityBriefly(ctx context.Context) error {
	majority, disrupt := i.drawMajority(), i.drawDisruption()
	undoFirst, err := i.killNodes(majority[0])
	if err != nil {
		return err
	}
	undoOthers, err := disrupt(majority[1:]...)
	if err != nil {
		return err
	}
	i.checkWritesAreRefused(ctx, probeInterval)
	if err := undoFirst(); err != nil {
		return err
	}
	i.check(expectRecovery, i.waitUntilWritable(ctx))
	return undoOthers()
}

// electOnOldDisks commits writes on a bare majority, rolls one of its followers
// back and stops the rest of it. The stores that are up then form a majority
// that lacks those writes, and must not elect a leader.
func (i *injection) electOnOldDisks(ctx context.Context) error {
	leader, followers, err := i.findStoreRoles(ctx)
	if err != nil {
		return err
	}
	minorityCount := len(followers) / 2
	rolledBack, lagging := followers[0], followers[1:1+minorityCount]
	current := append([]*node{leader}, followers[1+minorityCount:]...)
	startLagging, err := i.killNodes(lagging...)
	if err != nil {
		return err
	}
	if err := i.killAndRollBack(ctx, rolledBack); err != nil {
		return err
	}
	startCurrent, err := i.killNodes(current...)
	if err != nil {
		return err
	}
	if err := startLagging(); err != nil {
		return err
	}
	if err := i.startOnDamagedDisk(rolledBack); err != nil {
		return err
	}
	i.checkWritesAreRefused(ctx, 3*probeInterval)
	return startCurrent()
}

// checkWritesAreRefused starts a probe every probeInterval for duration, and
// waits for their answers.
func (i *injection) checkWritesAreRefused(ctx context.Context, duration time.Duration) {
	var probes sync.WaitGroup
	defer probes.Wait()
	for range duration / probeInterval {
		probes.Go(func() { i.check(expectRefusal, checkRefusal(i.generator.ProbeWrite(ctx))) })
		if wait.Sleep(ctx, probeInterval) != nil {
			return
		}
	}
}

func checkRefusal(reply *load.Reply) error {
	elapsed := reply.Received.Sub(reply.Sent)
	if reply.StatusCode != http.StatusServiceUnavailable && reply.StatusCode != http.StatusGatewayTimeout || elapsed > refusalTimeout {
		return fmt.Errorf("a write returned status %d after %v, expected 503 or 504 within %v", reply.StatusCode, elapsed, refusalTimeout)
	}
	return nil
}

// waitUntilWritable takes the probe's 404 as proof that a write was committed.
func (i *injection) waitUntilWritable(ctx context.Context) error {
	for deadline := time.Now().Add(recoveryTimeout); ; {
		reply := i.generator.ProbeWrite(ctx)
		if reply.StatusCode == http.StatusNotFound {
			return nil
		}
		if time.Now().After(deadline) || wait.Sleep(ctx, probeInterval) != nil {
			return fmt.Errorf("a write still gets status %d, %v after a majority of the stores returned", reply.StatusCode, recoveryTimeout)
		}
	}
}

func (i *injection) checkFleetIsAtFallbacks(ctx context.Context) error {
	// The verifier checks these against their own leases.
	hasLongLease := map[string]bool{}
	for _, charger := range i.getLongLeaseDepot().Chargers {
		hasLongLease[charger.ID] = charger.OCPP != nil
	}
	hasSite := map[string]bool{}
	for _, depot := range i.depots {
		for _, charger := range depot.Chargers {
			hasSite[charger.ID] = depot.HasSite
		}
	}
	chargers, err := i.generator.ListChargers(ctx)
	for _, charger := range chargers {
		if hasSite[charger.ID] {
			if charger.OCPPVersion == "" && !charger.HasLease {
				return fmt.Errorf("charger %s has no lease, although its depot has a site", charger.ID)
			}
			continue
		}
		if charger.ActiveAmps != charger.FallbackAmps && !hasLongLease[charger.ID] {
			return fmt.Errorf("charger %s is at %d A, expected its fallback of %d A", charger.ID, charger.ActiveAmps, charger.FallbackAmps)
		}
	}
	return err
}
