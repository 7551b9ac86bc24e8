package chaos

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// waitForDepotStatus fails unless the status of the site's depot satisfies condition within timeout.
func (i *injection) waitForDepotStatus(ctx context.Context, site *node, timeout time.Duration, expectation string, condition func(*client.DepotStatus) bool) error {
	for deadline := time.Now().Add(timeout); ; {
		status, err := i.generator.GetDepotStatus(ctx, site.DepotID)
		if err == nil && condition(&status) {
			return nil
		}
		if time.Now().After(deadline) || wait.Sleep(ctx, probeInterval) != nil {
			return errors.Join(err, fmt.Errorf("after %v, depot %s has the owner %q; expected %s", timeout, site.DepotID, status.Owner, expectation))
		}
	}
}

func (i *injection) awaitHandback(ctx context.Context, site *node) {
	i.check(expectSiteHandback, i.waitForDepotStatus(ctx, site, recoveryTimeout, "its site", func(status *client.DepotStatus) bool {
		return status.Outage == nil && status.Owner == site.Name
	}))
}

func (i *injection) killSitePastLease(ctx context.Context) error {
	site := i.drawNode(localcluster.RoleSite)
	i.allowExpiries(site)
	start, err := i.killNodes(site)
	if err != nil {
		return err
	}
	err = undoAfter(ctx, pastLeaseDuration, start)
	i.awaitHandback(ctx, site)
	return err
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
	err = errors.Join(spare.Start(), undoAfter(ctx, pastLeaseDuration, resume))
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
