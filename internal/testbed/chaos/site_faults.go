package chaos

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/testbed/bench"
	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	// SitesScenario draws from the faults of site nodes. It and each of them imply --sites.
	SitesScenario = "sites"
	// offlineDelay is the silence after which a site keeps to its offline limit.
	offlineDelay = 10 * time.Second
	// longOutageDuration leaves time in which only offline grants are in force.
	longOutageDuration = pastLeaseDuration + 10*time.Second
	// maxStatusError bounds how far the start of an outage in status may be from the cut: a site's period and a delayed round trip.
	maxStatusError = 2 * time.Second
	maxSiteCount   = 3
)

// drawSites returns up to maxSiteCount sites.
func (i *injection) drawSites() []*node {
	sites := i.cluster.GetNodes(localcluster.RoleSite)
	i.random.Shuffle(len(sites), func(a, b int) { sites[a], sites[b] = sites[b], sites[a] })
	return sites[:1+i.random.IntN(min(len(sites), maxSiteCount))]
}

func (r *run) getSiteDepot(site *node) *topology.Depot {
	return &r.depots[slices.IndexFunc(r.depots, func(depot topology.Depot) bool { return depot.ID == site.DepotID })]
}

// allowExpiries lets the leases of the sites' chargers expire.
func (i *injection) allowExpiries(sites ...*node) {
	i.record.faultyChargers = map[string]bool{}
	for _, site := range sites {
		for _, charger := range i.getSiteDepot(site).Chargers {
			i.record.faultyChargers[charger.ID] = true
		}
	}
}

// cutUplinks is a disruption. It blocks both directions, or either one, which also ends all confirmations.
func (i *injection) cutUplinks(sites ...*node) (func() error, error) {
	links := bench.ListUplinks(i.cluster, sites...)
	direction := i.random.IntN(4)
	if direction < 2 {
		links = links[direction*len(links)/2:][:len(links)/2]
	}
	i.logStep("block the data %s %s", []string{"from", "to", "from and to", "from and to"}[direction], joinNames(sites))
	heal := i.blockLinks(links)
	i.recordUplinkMarkers(history.MarkerUplinkCut, sites)
	return func() error { i.recordUplinkMarkers(history.MarkerUplinkRepair, sites); return heal() }, nil
}

func (i *injection) recordUplinkMarkers(kind string, sites []*node) {
	for _, site := range sites {
		i.generator.RecordMarker(kind, site.DepotID)
	}
}

// cutSitesOffBriefly ends the outage before the offline limit applies, or soon after.
func (i *injection) cutSitesOffBriefly(ctx context.Context) error {
	return i.disruptFor(ctx, i.cutUplinks, i.drawOutageDuration(), i.drawSites()...)
}

// cutSitesOff lasts well past a lease, in one case in two across a takeover at the centre, and with reboots of chargers.
func (i *injection) cutSitesOff(ctx context.Context) error {
	sites, cutTime := i.drawSites(), time.Now()
	repair, err := i.cutUplinks(sites...)
	if err = errors.Join(err, wait.Sleep(ctx, pastLeaseDuration/2)); err == nil && i.drawBool() {
		err = i.forceTakeover(ctx)
	}
	i.record.faultyChargers = map[string]bool{}
	for _, site := range sites {
		id := drawElement(i.getSiteDepot(site).Chargers, i.random).ID
		i.record.faultyChargers[id] = true
		err = errors.Join(err, i.generator.RebootCharger(ctx, id, 0))
	}
	if err = errors.Join(err, wait.Sleep(ctx, time.Until(cutTime.Add(longOutageDuration)))); err != nil {
		return err
	}
	for _, site := range sites {
		i.check(expectOfflineStatus, i.checkSiteStatus(ctx, i.getSiteDepot(site), cutTime))
	}
	return repair()
}

// checkSiteStatus allows a later start than cutTime, since a site's requests may go on arriving until it gives its stream up.
func (i *injection) checkSiteStatus(ctx context.Context, depot *topology.Depot, cutTime time.Time) error {
	status, err := i.generator.GetDepotStatus(ctx, depot.ID)
	if err != nil {
		return err
	}
	expectedAmps := depot.Circuits[0].RatingAmps * *depot.OfflinePercent / 100
	if outage := status.Outage; outage == nil || outage.MaxAmps != expectedAmps || outage.Since.Before(cutTime.Add(-maxStatusError)) || outage.Since.After(cutTime.Add(offlineDelay)) {
		return fmt.Errorf("depot %s with an offline limit of %d A was cut off at %v, and its status has %+v", depot.ID, expectedAmps, cutTime.UTC(), outage)
	}
	return nil
}

// delayUplinks adds round trips of up to 3 s.
func (i *injection) delayUplinks(ctx context.Context) error {
	sites, delay := i.drawSites(), i.drawDuration(100*time.Millisecond, 1500*time.Millisecond)
	i.logStep("delay each direction of %s by %v", joinNames(sites), delay)
	i.uplinks.SetAddedDelay(i.cluster, delay, sites...)
	defer i.uplinks.SetAddedDelay(i.cluster, 0, sites...)
	return wait.Sleep(ctx, i.drawDuration(maxBriefDuration, 2*offlineDelay))
}

// flapUplinks repairs the link for moments, some of which are too short for a new session.
func (i *injection) flapUplinks(ctx context.Context) error {
	sites := i.drawSites()
	for end := time.Now().Add(pastLeaseDuration); time.Now().Before(end); {
		err := i.disruptFor(ctx, i.cutUplinks, i.drawOutageDuration(), sites...)
		if err = errors.Join(err, wait.Sleep(ctx, i.drawBriefDuration()/2)); err != nil {
			return err
		}
	}
	return nil
}

// drawOutageDuration is brief, or near offlineDelay.
func (i *injection) drawOutageDuration() time.Duration {
	return drawElement([]time.Duration{i.drawBriefDuration(), i.drawDuration(offlineDelay-2*time.Second, offlineDelay+3*time.Second)}, i.random)
}

func (i *injection) pauseSites(ctx context.Context) error {
	sites, duration := i.drawSites(), i.drawPartitionDuration()
	if duration > maxBriefDuration {
		i.allowExpiries(sites...)
	}
	return i.disruptFor(ctx, i.pauseNodes, duration, sites...)
}

func (i *injection) killSites(ctx context.Context) error {
	return i.disruptFor(ctx, i.killNodes, i.drawBriefDuration()-minBriefDuration, i.drawSites()...)
}

// restartSites leaves the depots to the central controllers for a while.
func (i *injection) restartSites(ctx context.Context) error {
	sites := i.drawSites()
	i.check(expectCleanExit, i.apply("terminate", (*node).Terminate, sites...))
	return undoAfter(ctx, i.drawBriefDuration(), func() error { return i.apply("start", (*node).Start, sites...) })
}

// restartSitesOffline kills or terminates sites during an outage, and starts them before its end.
func (i *injection) restartSitesOffline(ctx context.Context) error {
	sites := i.drawSites()
	i.allowExpiries(sites...)
	repair, err := i.cutUplinks(sites...)
	if err = errors.Join(err, wait.Sleep(ctx, i.drawOutageDuration())); err != nil {
		return err
	}
	if i.drawBool() {
		i.check(expectCleanExit, i.apply("terminate", (*node).Terminate, sites...))
	} else if err := i.apply("kill", (*node).Kill, sites...); err != nil {
		return err
	}
	if err := i.apply("start", (*node).Start, sites...); err != nil {
		return err
	}
	return undoAfter(ctx, i.drawPartitionDuration(), repair)
}

// replaceSite starts a site with another lock, before or after the attestation that the first is off.
func (i *injection) replaceSite(ctx context.Context) error {
	site, startsFirst := i.drawNode(localcluster.RoleSite), i.drawBool()
	start, err := i.killNodes(site)
	if err = errors.Join(err, os.RemoveAll(site.DataDirectory)); err == nil && startsFirst {
		err = start()
	}
	if err = errors.Join(err, i.closeSite(ctx, site)); err != nil || startsFirst {
		return err
	}
	return undoAfter(ctx, i.drawBriefDuration(), start)
}

// closeSite repeats the attestation while the store has heard from the site too recently to accept it.
func (i *injection) closeSite(ctx context.Context, site *node) error {
	admin := client.New(i.cluster.APIURL, i.cluster.Tokens[token.RoleAdmin])
	for deadline := time.Now().Add(offlineDelay); ; {
		_, err := admin.CloseSite(ctx, site.DepotID, client.WriteOptions{})
		if err == nil || time.Now().After(deadline) || wait.Sleep(ctx, probeInterval) != nil {
			i.logStep("attest that %s is off", site.Name)
			return err
		}
	}
}
