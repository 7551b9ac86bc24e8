package client

import "context"

// ChargerList is a page of the fleet's chargers.
type ChargerList struct {
	Chargers         []ChargerStatus `json:"chargers" doc:"By depot, then by id"`
	UnreportedDepots []string        `json:"unreported_depots,omitempty" doc:"The depots of this page whose chargers are missing, because they are offline or have no owner"`
	NextAfter        string          `json:"next_after,omitempty" doc:"The after of the next page. It is absent on the last, and may follow a short or empty page"`
}

// ChargerFilter selects a page of chargers. A zero field has its default.
type ChargerFilter struct {
	Depot string
	// State is "disconnected", "faulty", "paused" or "demanding".
	State string
	After string
	Limit uint32
}

// ListChargers returns one page.
func (c *Client) ListChargers(ctx context.Context, filter ChargerFilter) (*ChargerList, error) {
	query := newQuery(map[string]string{"depot": filter.Depot, "state": filter.State, "after": filter.After}, map[string]uint64{"limit": uint64(filter.Limit)})
	return fetchJSON[ChargerList](ctx, c, newGetRequest("/v1/chargers", query))
}
