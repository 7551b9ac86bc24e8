package client

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
)

// ClusterStatus is one api node's view of the cluster. Without a quorum,
// Controllers and the depot counts are the last that it knew.
type ClusterStatus struct {
	// APINode is the name of the node that answered.
	APINode string `json:"api_node"`
	// HasQuorum means that the api node has heard from a store leader in the last 2 s.
	HasQuorum bool `json:"has_quorum"`
	// Healthy means that Problems is empty.
	Healthy bool `json:"healthy"`
	// Problems has one sentence for a lost quorum, for each node that is down or not
	// ready, for each role without a node, and for depots without a live controller.
	Problems []string `json:"problems"`
	// Recovery is set from a restore or override until its confirmation.
	Recovery *Recovery `json:"recovery,omitempty"`
	// ClusterVersion is 0 if no store answers.
	ClusterVersion uint32             `json:"cluster_version"`
	Stores         []StoreStatus      `json:"stores"`
	Controllers    []ControllerStatus `json:"controllers"`
	Gateways       []NodeStatus       `json:"gateways"`
	APIs           []NodeStatus       `json:"apis"`
	Sites          []SiteStatus       `json:"sites,omitempty" doc:"The site nodes that report, and those to which a depot is delegated"`
	DepotCount     int                `json:"depot_count"`
	// UnownedDepotCount counts the depots without a reachable controller.
	UnownedDepotCount int `json:"unowned_depot_count"`
}

// NodeStatus is the state of a gateway or an api node. A node is listed from its
// first contact with the store until ForgetNode.
type NodeStatus struct {
	Name string `json:"name"`
	// Reachable means that a store has had the node's heartbeat in the last 2 s.
	Reachable bool `json:"reachable"`
	// UnavailableReason says why a reachable node is not ready.
	UnavailableReason string `json:"unavailable_reason,omitempty"`
	// Version is the highest cluster version that the node supports.
	Version uint32 `json:"version,omitempty"`
}

// StoreMember identifies a store node.
type StoreMember struct {
	Name    string `json:"name"`
	Address string `json:"address"`
}

// StoreStatus is the state of a store node.
type StoreStatus struct {
	StoreMember
	// Voter is false while the member is catching up.
	Voter     bool `json:"voter"`
	Leader    bool `json:"leader"`
	Reachable bool `json:"reachable"`
	// UnavailableReason says why a member serves no clients, if that is known.
	UnavailableReason string `json:"unavailable_reason,omitempty"`
	Version           uint32 `json:"version,omitempty"`
	// LastTerm and LastIndex identify the end of the member's log. The best log has
	// the highest term, and then the highest index.
	LastTerm  uint64 `json:"last_term,omitempty"`
	LastIndex uint64 `json:"last_index,omitempty"`
	// Records is absent if the member is unreachable.
	Records *RecordStoreStatus `json:"records,omitempty"`
}

// RecordStoreStatus is a store node's part in the record store, which holds the billing outbox and the history.
type RecordStoreStatus struct {
	State string `json:"state" enum:"leader,follower,candidate,learner,recovering,removed,stopped"`
	// UnavailableReason is empty if the member votes, knows the record store's leader and has caught up.
	UnavailableReason string `json:"unavailable_reason,omitempty"`
	DiskBytes         uint64 `json:"disk_bytes"`
}

// ControllerStatus is the state of a controller. It is listed like a NodeStatus,
// without an address while it is not registered.
type ControllerStatus struct {
	Name              string `json:"name"`
	Address           string `json:"address"`
	Reachable         bool   `json:"reachable"`
	Draining          bool   `json:"draining"`
	DepotCount        int    `json:"depot_count"`
	UnavailableReason string `json:"unavailable_reason,omitempty"`
	Version           uint32 `json:"version,omitempty"`
}

// GetCluster returns the state of all nodes. It works without a quorum.
func (c *Client) GetCluster(ctx context.Context) (*ClusterStatus, error) {
	return fetchJSON[ClusterStatus](ctx, c, newGetRequest("/v1/cluster", nil))
}

// AddMember adds a store node, which votes once it has been started and has
// caught up. It is not retried.
func (c *Client) AddMember(ctx context.Context, member StoreMember) error {
	return c.changeMembership(ctx, http.MethodPost, "/v1/cluster/members", member)
}

// RemoveMember removes a store node. It is not retried.
func (c *Client) RemoveMember(ctx context.Context, name string) error {
	return c.changeMembership(ctx, http.MethodDelete, "/v1/cluster/members/"+url.PathEscape(name), nil)
}

// ForgetNode stops expecting a controller, gateway or api node that has been shut down
// for good. It is not retried.
func (c *Client) ForgetNode(ctx context.Context, name string) error {
	return c.changeMembership(ctx, http.MethodDelete, "/v1/cluster/nodes/"+url.PathEscape(name), nil)
}

// Finalization is the result of FinalizeUpgrade.
type Finalization struct {
	ClusterVersion uint32 `json:"cluster_version" doc:"The version that the cluster has now"`
}

// FinalizeUpgrade raises the cluster version to that of the nodes, after which none can go back to an earlier release.
func (c *Client) FinalizeUpgrade(ctx context.Context) (*Finalization, error) {
	return fetchJSON[Finalization](ctx, c, request{method: http.MethodPost, path: "/v1/cluster/finalize"})
}

func (c *Client) changeMembership(ctx context.Context, method, path string, body any) error {
	response, err := c.send(ctx, request{method: method, path: path, body: body, singleAttempt: true})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusNoContent {
		return fmt.Errorf("%w: %s %s: the response has status %d, so it is not from an api node", ErrOutcomeUnknown, method, path, response.StatusCode)
	}
	return nil
}
