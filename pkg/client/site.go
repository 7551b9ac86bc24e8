package client

import (
	"context"
	"net/http"
	"net/url"
	"time"
)

// SiteOutage describes a depot whose site node the store does not hear.
type SiteOutage struct {
	Since   time.Time `json:"since" doc:"When the store last heard from the site node"`
	MaxAmps int32     `json:"max_amps" doc:"What the depot may draw until then, on each phase and with its base load"`
}

// SiteStatus is the state of a site node.
type SiteStatus struct {
	// Name is empty if a depot is delegated to a site that is no longer registered.
	Name      string `json:"name"`
	Depot     string `json:"depot"`
	OwnsDepot bool   `json:"owns_depot"`
	// Reachable means that a store has had the site's report in the last 10 s, and that it has no Outage.
	Reachable         bool        `json:"reachable"`
	UnavailableReason string      `json:"unavailable_reason,omitempty"`
	Version           uint32      `json:"version,omitempty"`
	Outage            *SiteOutage `json:"outage,omitempty"`
}

// CloseSite attests that the site node to which a depot is delegated is off, so that the
// depot gets another owner. If that site still runs, its circuits can be overdrawn.
func (c *Client) CloseSite(ctx context.Context, depotID string, options WriteOptions) (*WriteResult, error) {
	return fetchJSON[WriteResult](ctx, c, newWriteRequest(http.MethodPost, "/v1/depots/"+url.PathEscape(depotID)+"/close-site", nil, options))
}
