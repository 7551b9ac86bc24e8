package chaos

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// takeoverTimeout is the silence of 10 s, the time in which chargers leave a paused site, and a margin.
const takeoverTimeout = 20 * time.Second

func (r *run) hasOnlyNativeChargers(site *node) bool {
	return !slices.ContainsFunc(r.getSiteDepot(site).Chargers, func(charger topology.Charger) bool { return charger.Protocol == topology.ProtocolOCPP })
}

// waitForDepotStatus fails unless the status of the site's depot satisfies condition within timeout.
func (i *injection) waitForDepotStatus(ctx context.Context, site *node, timeout time.Duration, expectation string, condition func(*client.DepotStatus) bool) error {
	for deadline := time.Now().Add(timeout); ; {
		status, err := i.generator.GetDepotStatus(ctx, site.DepotID)
		if err == nil && condition(&status) {
			return nil
		}
		if time.Now().After(deadline) || wait.Sleep(ctx, probeInterval) != nil {
			return errors.Join(err, fmt.Errorf("after %v, depot %s has the owner %q and the takeover %+v; expected %s", timeout, site.DepotID, status.Owner, status.Takeover, expectation))
		}
	}
}

// awaitTakeover expects one only in a depot of native chargers, since OCPP chargers may leave no room for it.
func (i *injection) awaitTakeover(ctx context.Context, site *node) {
	err := i.waitForDepotStatus(ctx, site, takeoverTimeout, "a takeover", func(status *client.DepotStatus) bool { return status.Takeover != nil && status.Owner != site.Name })
	if i.hasOnlyNativeChargers(site) {
		i.check(expectSiteTakeover, err)
	}
}

func (i *injection) awaitHandback(ctx context.Context, site *node) {
	i.check(expectSiteHandback, i.waitForDepotStatus(ctx, site, recoveryTimeout, "its site", func(status *client.DepotStatus) bool {
		return status.Takeover == nil && status.Outage == nil && status.Owner == site.Name
	}))
}

// killSitePastLease allows no expiry in a depot of native chargers. In one case in two, the new owner may fail too.
func (i *injection) killSitePastLease(ctx context.Context) error {
	site, killTime := i.drawNode(localcluster.RoleSite), time.Now()
	if !i.hasOnlyNativeChargers(site) {
		i.allowExpiries(site)
	}
	start, err := i.killNodes(site)
	if err != nil {
		return err
	}
	i.awaitTakeover(ctx, site)
	if err = wait.Sleep(ctx, maxBriefDuration); err == nil && i.drawBool() {
		err = i.forceTakeover(ctx)
	}
	err = errors.Join(err, undoAfter(ctx, time.Until(killTime.Add(pastLeaseDuration)), start))
	i.awaitHandback(ctx, site)
	return err
}

// splitSiteChargers pauses a site until its takeover, and resumes it without its uplink. The chargers that were off meanwhile
// then get its grants, while the others get those of the central owner, and some of those reboot.
func (i *injection) splitSiteChargers(ctx context.Context) error {
	site := i.drawNode(localcluster.RoleSite)
	chargers := slices.Clone(i.getSiteDepot(site).Chargers)
	i.random.Shuffle(len(chargers), func(a, b int) { chargers[a], chargers[b] = chargers[b], chargers[a] })
	group, cutTime := countAbsentChargers(i.getSiteDepot(site), chargers), time.Now()
	i.allowExpiries(site)
	repair, err := i.cutUplinks(site)
	resume, pauseErr := i.pauseNodes(site)
	if err = errors.Join(err, pauseErr); err != nil {
		return err
	}
	rebootChargers := func(selected []topology.Charger, downtime time.Duration) (err error) {
		for _, charger := range selected {
			err = errors.Join(err, i.generator.RebootCharger(ctx, charger.ID, downtime))
		}
		return err
	}
	err = rebootChargers(chargers[:group], takeoverTimeout)
	i.awaitTakeover(ctx, site)
	err = errors.Join(err, resume(), wait.Sleep(ctx, time.Until(cutTime.Add(takeoverTimeout+maxBriefDuration))), rebootChargers(chargers[group:][:group], 0))
	err = errors.Join(err, undoAfter(ctx, pastLeaseDuration, repair))
	i.awaitHandback(ctx, site)
	return err
}

// countAbsentChargers returns how many of the first tenth of chargers may count at their maximums, and leave the others the fallbacks that a takeover needs.
func countAbsentChargers(depot *topology.Depot, chargers []topology.Charger) (count int) {
	freeAmps := depot.Circuits[0].RatingAmps * *depot.OfflinePercent / 100
	for _, charger := range chargers {
		freeAmps -= charger.FallbackAmps
	}
	for ; count <= len(chargers)/10; count++ {
		if freeAmps -= chargers[count].MaxAmps - chargers[count].FallbackAmps; freeAmps < 0 {
			break
		}
	}
	return count
}

// startSpareSite runs a second machine for a depot while its site is paused. The spare must not get the depot, and must not keep the site from it.
func (i *injection) startSpareSite(ctx context.Context) error {
	site := i.drawNode(localcluster.RoleSite)
	spare := localcluster.NewSpareSite(site)
	i.allowExpiries(site)
	resume, err := i.pauseNodes(site)
	if err != nil {
		return err
	}
	i.logStep("start a spare for %s", site.Name)
	err = spare.Start()
	i.awaitTakeover(ctx, site)
	err = errors.Join(err, undoAfter(ctx, i.drawBriefDuration(), resume))
	i.awaitHandback(ctx, site)
	return errors.Join(err, spare.Kill())
}

// removeSite takes site_node out of the topology, in one case in two while the site cannot hear of that, and then puts it back.
func (i *injection) removeSite(ctx context.Context) error {
	site, repair := i.drawNode(localcluster.RoleSite), func() error { return nil }
	putDepot := func(hasSite bool) error {
		depot := *i.getSiteDepot(site)
		depot.HasSite = hasSite
		i.logStep("set site_node of %s to %t", depot.ID, hasSite)
		return i.cluster.Request(ctx, http.MethodPut, i.cluster.APIURL+"/v1/depots/"+url.PathEscape(depot.ID)+"?allow_loosening=true", depot, nil)
	}
	var err error
	if i.drawBool() {
		repair, err = i.cutUplinks(site)
	}
	if err = errors.Join(err, putDepot(false), undoAfter(ctx, i.drawOutageDuration(), repair)); err != nil {
		return err
	}
	i.check(expectSiteHandback, i.waitForDepotStatus(ctx, site, recoveryTimeout, "a central owner", func(status *client.DepotStatus) bool {
		return status.HasFigures() && status.Owner != site.Name && status.ConnectedCount == status.ChargerCount
	}))
	err = undoAfter(ctx, i.drawBriefDuration(), func() error { return putDepot(true) })
	i.awaitHandback(ctx, site)
	return err
}
