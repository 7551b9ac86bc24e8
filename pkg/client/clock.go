package client

import (
	"context"
	"net/http"
	"time"
)

// The sources of time. Each counts by the median of its wall clocks.
const (
	ClockSourceStores      = "stores"
	ClockSourceControllers = "controllers"
)

// ClockStatus compares the store's clock, by which rules start and end, with the wall clocks of the nodes.
type ClockStatus struct {
	// Time is the store's clock.
	Time time.Time `json:"time"`
	// Disputed means that the clocks disagree. Rules then start LeadSeconds early and end LagSeconds late.
	Disputed    bool    `json:"disputed"`
	LeadSeconds float64 `json:"lead_seconds"`
	LagSeconds  float64 `json:"lag_seconds"`
	// Verified is false after a reboot of all stores, until a controller's clock has been compared.
	Verified bool `json:"verified"`
	// OverruledSource is the source against which an admin has decided, until it agrees again.
	OverruledSource string `json:"overruled_source,omitempty" enum:"stores,controllers"`
	CorrectionCount uint64 `json:"correction_count"`
	// StoresOffsetSeconds and ControllersOffsetSeconds say how far each source is ahead of Time. They are absent if too few of its clocks report.
	StoresOffsetSeconds      *float64    `json:"stores_offset_seconds,omitempty"`
	ControllersOffsetSeconds *float64    `json:"controllers_offset_seconds,omitempty"`
	Nodes                    []NodeClock `json:"nodes"`
}

// NodeClock is the wall clock of a reachable node.
type NodeClock struct {
	Name string `json:"name"`
	Role string `json:"role"`
	// OffsetSeconds is how far it is ahead of the store's clock.
	OffsetSeconds float64 `json:"offset_seconds"`
}

// ClockCorrection names the source whose time is right.
type ClockCorrection struct {
	Source string `json:"source" enum:"stores,controllers"`
}

// GetClock returns the store leader's comparison of the clocks.
func (c *Client) GetClock(ctx context.Context) (*ClockStatus, error) {
	return fetchJSON[ClockStatus](ctx, c, newGetRequest("/v1/cluster/clock", nil))
}

// CorrectClock sets the store's clock to a source, and ignores the other until that agrees again. A repeat changes nothing.
func (c *Client) CorrectClock(ctx context.Context, source string) error {
	return c.changeMembership(ctx, http.MethodPost, "/v1/cluster/clock/corrections", ClockCorrection{source})
}
