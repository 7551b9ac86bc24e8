package client

import (
	"context"
	"net/http"
	"net/url"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// The types of the topology.
type (
	// Fleet is the whole topology.
	Fleet = topology.Fleet
	// Depot is one site: a tree of circuits with chargers attached.
	Depot = topology.Depot
	// Circuit is a fuse, a panel or a transformer.
	Circuit = topology.Circuit
	// Charger is a charge point.
	Charger = topology.Charger
	// Protocol is what a charger speaks.
	Protocol = topology.Protocol
)

// The values of Charger.Protocol.
const (
	ProtocolNative = topology.ProtocolNative
	ProtocolOCPP   = topology.ProtocolOCPP
)

func getDepotPath(id string) string {
	return "/v1/depots/" + url.PathEscape(id)
}

func getChargerPath(id string) string {
	return "/v1/chargers/" + url.PathEscape(id)
}

// GetTopology returns the fleet and the topology's revision.
func (c *Client) GetTopology(ctx context.Context) (*Fleet, uint64, error) {
	return fetchVersionedJSON[Fleet](ctx, c, newEditableRequest("/v1/topology", nil))
}

// PutTopology replaces the whole topology. If fleet lacks a stored depot, it fails
// unless options.AllowRemoval is set.
func (c *Client) PutTopology(ctx context.Context, fleet *Fleet, options WriteOptions) (*WriteResult, error) {
	return fetchJSON[WriteResult](ctx, c, newWriteRequest(http.MethodPut, "/v1/topology", fleet, options))
}

// TopologyPatch changes some depots of the topology.
type TopologyPatch struct {
	// Depots are created or replaced.
	Depots        []Depot  `json:"depots,omitempty"`
	RemovedDepots []string `json:"removed_depots,omitempty"`
	// ConfirmRewired is like WriteOptions.ConfirmRewired, for any number of chargers.
	ConfirmRewired []string `json:"confirm_rewired,omitempty"`
}

// PatchTopology applies patch atomically, and keeps the depots that it does not name.
func (c *Client) PatchTopology(ctx context.Context, patch *TopologyPatch, options WriteOptions) (*WriteResult, error) {
	return fetchJSON[WriteResult](ctx, c, newWriteRequest(http.MethodPatch, "/v1/topology", patch, options))
}

// PreviewTopology returns the charging vehicles that would stop if depots replaced the stored ones. It changes nothing.
func (c *Client) PreviewTopology(ctx context.Context, depots []Depot) (*Effect, error) {
	return fetchJSON[Effect](ctx, c, request{method: http.MethodPost, path: "/v1/topology:preview", isPreview: true, body: &Fleet{Depots: depots}})
}

// GetDepot returns a depot's configuration and the topology's revision.
func (c *Client) GetDepot(ctx context.Context, id string) (*Depot, uint64, error) {
	return fetchVersionedJSON[Depot](ctx, c, newEditableRequest(getDepotPath(id), nil))
}

// PutDepot creates or replaces one depot.
func (c *Client) PutDepot(ctx context.Context, depot *Depot, options WriteOptions) (*WriteResult, error) {
	return fetchJSON[WriteResult](ctx, c, newWriteRequest(http.MethodPut, getDepotPath(depot.ID), depot, options))
}

// DeleteDepot removes a depot. Its chargers drain.
func (c *Client) DeleteDepot(ctx context.Context, id string, options WriteOptions) (*WriteResult, error) {
	return fetchJSON[WriteResult](ctx, c, newWriteRequest(http.MethodDelete, getDepotPath(id), nil, options))
}

// RetireCharger drains the device that is bound to a charger id, after which
// another device may bind.
func (c *Client) RetireCharger(ctx context.Context, id string, options WriteOptions) (*WriteResult, error) {
	return fetchJSON[WriteResult](ctx, c, newWriteRequest(http.MethodPost, getChargerPath(id)+"/retire", nil, options))
}

// IsolateCharger attests that a draining charger is electrically isolated, which
// releases its current. A false attestation can overdraw a circuit.
func (c *Client) IsolateCharger(ctx context.Context, id string, options WriteOptions) (*WriteResult, error) {
	return fetchJSON[WriteResult](ctx, c, newWriteRequest(http.MethodPost, getChargerPath(id)+"/isolate", nil, options))
}

// ResetCharger stops counting a repaired charger at its hardware maximum, which began
// when it was measured above its limit.
func (c *Client) ResetCharger(ctx context.Context, id string, options WriteOptions) (*WriteResult, error) {
	return fetchJSON[WriteResult](ctx, c, newWriteRequest(http.MethodPost, getChargerPath(id)+"/reset", nil, options))
}
