package api

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/danielgtaylor/huma/v2"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// siteStore is the part of the store's client that reaches site nodes.
type siteStore interface {
	QuerySite(context.Context, *wire.SiteQuery) (*wire.SiteAnswer, error)
	ListSites(context.Context) ([]*wire.ReportingSite, error)
}

func (s *server) registerSiteOperations(r *router) {
	register(r, operation{
		id: "close-site", route: "POST /v1/depots/{id}/close-site", summary: "Attest that a depot's site node is off, so that the depot gets another owner", access: accessAdmin,
	}, s.closeSite)
}

// closeSite refuses an attestation that the store can see to be false.
func (s *server) closeSite(ctx context.Context, caller *wire.Token, input *actionInput) (*output[client.WriteResult], error) {
	if err := topology.ValidateID("id", input.ID); err != nil {
		return nil, err
	}
	entry := s.directory.getLatest().depots[input.ID]
	if entry.GetIsDelegated() && entry.Owner != "" && entry.Outage == nil && caller.CanAccessDepot(entry.Id, entry.Labels) {
		return nil, newFieldProblem(http.StatusConflict, "id", input.ID,
			"has the site node %s, from which the store has heard in the last %v; stop it, or revoke its key", entry.Owner, wire.SiteSilenceTimeout)
	}
	return s.applyRecoveryWrite(ctx, caller, input.WriteParameters, &wire.Write{Change: &wire.Write_CloseSiteDepotId{CloseSiteDepotId: input.ID}})
}

// fetchAllSummaries adds the latest report of each site that owns a depot to the result of fetchSummaries. It returns all sites that report.
func (s *server) fetchAllSummaries(ctx context.Context, d *directory) (responses map[string]*wire.ListDepotsResponse, sites []*wire.ReportingSite) {
	var call sync.WaitGroup
	call.Go(func() {
		ctx, cancel := context.WithTimeout(ctx, summaryCallTimeout)
		defer cancel()
		sites, _ = s.store.ListSites(ctx) // Their depots then have no owner.
	})
	responses = fetchSummaries(ctx, d)
	call.Wait()
	for _, site := range sites {
		if summary := site.Report.GetSummary(); summary != nil && d.sites[site.Name] != nil && d.depots[site.DepotId].GetOwner() == site.Name {
			responses[site.Name] = &wire.ListDepotsResponse{Depots: []*wire.DepotSummary{summary}}
		}
	}
	return responses, sites
}

// describeOutage accepts a nil entry.
func describeOutage(entry *wire.DepotEntry) (header client.DepotHeader, isOffline bool) {
	if entry.GetOutage() == nil {
		return header, false
	}
	return client.DepotHeader{
		ID: entry.Id, Labels: entry.Labels, Condition: client.ConditionOffline, Owner: entry.Owner, Epoch: entry.Epoch,
		Outage: &client.SiteOutage{Since: time.UnixMicro(entry.Outage.SinceUnixMicros).UTC().Round(time.Second), MaxAmps: entry.Outage.MaxAmps},
	}, true
}

func formatOutage(header client.DepotHeader) string {
	return fmt.Sprintf("depot %s has been offline since %s, and may draw %d A", header.ID, header.Outage.Since.Format(time.RFC3339), header.Outage.MaxAmps)
}

// checkOnline ends the attempts of retryAcrossOwners if the depot's site is offline.
func (d *directory) checkOnline(depotID string) error {
	if header, isOffline := describeOutage(d.depots[depotID]); isOffline {
		return backoff.Permanent(newProblem(http.StatusServiceUnavailable, formatOutage(header)))
	}
	return nil
}

// findOwner is getOwner for a query of retryAcrossOwners.
func (d *directory) findOwner(depotID string) (rpc.ControllerClient, error) {
	owner := d.getOwner(depotID)
	if err := d.checkOnline(depotID); err != nil || owner != nil {
		return owner, err
	}
	return nil, fmt.Errorf("depot %s has no owner", depotID)
}

// newOutageResponse is a client.DepotStatus without figures.
func newOutageResponse(header client.DepotHeader) *huma.StreamResponse {
	status := struct {
		client.DepotHeader
		Circuits    [0]struct{} `json:"circuits"`
		Chargers    [0]struct{} `json:"chargers"`
		ActiveRules [0]struct{} `json:"active_rules"`
		Samples     [0]struct{} `json:"samples"`
	}{DepotHeader: header}
	return &huma.StreamResponse{Body: func(response huma.Context) {
		_ = huma.DefaultJSONFormat.Marshal(startJSONResponse(response), status) // A failure means that the client has left.
	}}
}

// addSites lists the sites of caller's depots, and their problems.
func (d *directory) addSites(status *client.ClusterStatus, reporting []*wire.ReportingSite, caller *wire.Token) {
	for _, entry := range d.entries.GetDepots() {
		isReporting := slices.ContainsFunc(reporting, func(site *wire.ReportingSite) bool { return site.Name == entry.Owner })
		if entry.IsDelegated && !isReporting {
			status.Sites = append(status.Sites, client.SiteStatus{Name: entry.Owner, Depot: entry.Id})
		}
	}
	for _, site := range reporting {
		status.Sites = append(status.Sites, client.SiteStatus{
			Name: site.Name, Depot: site.DepotId, Reachable: true, UnavailableReason: site.Report.GetUnavailableReason(), Version: site.Report.GetVersion(),
		})
	}
	status.Sites = slices.DeleteFunc(status.Sites, func(site client.SiteStatus) bool {
		return !caller.CanAccessDepot(site.Depot, d.depots[site.Depot].GetLabels())
	})
	slices.SortFunc(status.Sites, func(a, b client.SiteStatus) int {
		return cmp.Or(cmp.Compare(a.Depot, b.Depot), cmp.Compare(a.Name, b.Name))
	})
	for index := range status.Sites {
		site, entry := &status.Sites[index], d.depots[status.Sites[index].Depot]
		site.OwnsDepot = entry.GetIsDelegated() && entry.Owner == site.Name
		switch header, isOffline := describeOutage(entry); {
		case isOffline && site.OwnsDepot:
			site.Reachable, site.Outage = false, header.Outage
			status.Problems = append(status.Problems, "The "+formatOutage(header)+".")
		case !site.Reachable:
			status.Problems = append(status.Problems, fmt.Sprintf("The site node of depot %s does not report.", site.Depot))
		case site.UnavailableReason != "":
			status.Problems = append(status.Problems, fmt.Sprintf("The site node %s is not ready: %s.", site.Name, site.UnavailableReason))
		}
	}
}
