package client

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
)

// ClusterStatus is one api node's view of the cluster. Without a quorum,
// Controllers and the depot counts are the last that it knew.
type ClusterStatus struct {
	// APINode is the name of the node that answered.
	APINode string `json:"api_node"`
	// HasQuorum means that the api node has heard from a store leader in the last 2 s.
	HasQuorum         bool               `json:"has_quorum"`
	Stores            []StoreStatus      `json:"stores"`
	Controllers       []ControllerStatus `json:"controllers"`
	DepotCount        int                `json:"depot_count"`
	UnownedDepotCount int                `json:"unowned_depot_count"`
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
	// UnavailableReason says why a reachable member serves no clients.
	UnavailableReason string `json:"unavailable_reason,omitempty"`
}

// ControllerStatus is the state of a controller.
type ControllerStatus struct {
	Name       string `json:"name"`
	Address    string `json:"address"`
	Reachable  bool   `json:"reachable"`
	Draining   bool   `json:"draining"`
	DepotCount int    `json:"depot_count"`
}

// GetCluster returns the state of the stores and controllers. It works without a quorum.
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

func (c *Client) changeMembership(ctx context.Context, method, path string, body any) error {
	response, err := c.send(ctx, request{method: method, path: path, body: body, singleAttempt: true})
	if err != nil {
		return err
	}
	return response.Body.Close()
}

// DownloadBackup writes a backup file to output. After an error it is incomplete.
func (c *Client) DownloadBackup(ctx context.Context, output io.Writer) error {
	response, err := c.send(ctx, newGetRequest("/v1/cluster/backup", nil))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err := io.Copy(output, response.Body); err != nil {
		return fmt.Errorf("download the backup: %w", err)
	}
	return nil
}
