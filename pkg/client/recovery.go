package client

import (
	"context"
	"net/http"
	"time"
)

// Recovery is a restore or override that awaits its confirmation. Until then no limit rises. Earlier tokens
// that are not disabled can only read, add or lower safety caps, and report a higher base load.
type Recovery struct {
	// TokenID names the token that the restore printed. No other can confirm it.
	TokenID string `json:"token_id"`
	// HasDiverged is set if there was no restore, but the stores had different states at RecoveredTime. Any admin may then confirm.
	HasDiverged bool `json:"has_diverged,omitempty"`
	// MayLackWrites is set unless the recovered log is proven complete. Writes after
	// RecoveredRevision and RecoveredTime are then lost.
	MayLackWrites     bool      `json:"may_lack_writes,omitempty"`
	RecoveredRevision uint64    `json:"recovered_revision"`
	RecoveredTime     time.Time `json:"recovered_time"`
	// UnreportedDepots lists the held depots, which a RecoveryReview describes.
	UnreportedDepots []string `json:"unreported_depots,omitempty"`
}

// RecoveryReview lists what waits for evidence or for an admin after a restore that may lack writes.
type RecoveryReview struct {
	HeldDepots []HeldDepot `json:"held_depots"`
	// NodeKeys is empty after the confirmation, which revokes those that are not in use.
	NodeKeys       []NodeKey `json:"node_keys"`
	DisabledTokens []string  `json:"disabled_tokens"`
}

// HeldDepot is a depot whose limits do not rise. With empty lists, it waits only for the confirmation, or for a depot under the same total.
type HeldDepot struct {
	ID string `json:"id"`
	// SilentChargers have not answered since the restore.
	SilentChargers []string `json:"silent_chargers,omitempty"`
	// UnreportedCircuits have a base load, and no valid reading since the restore.
	UnreportedCircuits []string `json:"unreported_circuits,omitempty"`
	// UnprovenChargers were first bound after the restore, or are trusted for one firmware version. They need AttestDepots.
	UnprovenChargers []string `json:"unproven_chargers,omitempty"`
	// MissingChargers had current under the depot's former owner, but the recovered state lacks the charger or binds it to
	// another device. Selection.All skips such a depot, which the topology may lack too.
	MissingChargers []string `json:"missing_chargers,omitempty" doc:"Chargers whose device had current before the restore, and which the recovered state does not count."`
	// LacksWitness is set if no owner from before the restore has listed the depot's chargers, so MissingChargers may be incomplete.
	LacksWitness bool `json:"lacks_witness,omitempty" doc:"No owner from before the restore has listed the depot's chargers, so missing_chargers may be incomplete."`
}

// NodeKey is a key with which a node has joined the cluster.
type NodeKey struct {
	ID    string `json:"id"`
	Node  string `json:"node"`
	Role  string `json:"role"`
	InUse bool   `json:"in_use"`
}

// Selection names depots or tokens. Exactly one field must be set.
type Selection struct {
	IDs []string `json:"ids,omitempty"`
	All bool     `json:"all,omitempty"`
}

// GetRecoveryReview works before and after the confirmation.
func (c *Client) GetRecoveryReview(ctx context.Context) (*RecoveryReview, error) {
	return fetchJSON[RecoveryReview](ctx, c, newGetRequest("/v1/cluster/recovery", nil))
}

// ConfirmRecovery attests that the topology, the rules and the running nodes are
// current. If they are not, circuits can be overdrawn.
func (c *Client) ConfirmRecovery(ctx context.Context, options WriteOptions) (*WriteResult, error) {
	return fetchJSON[WriteResult](ctx, c, newWriteRequest(http.MethodPost, "/v1/cluster/confirm", nil, options))
}

// AttestDepots states that the chargers and circuits which a HeldDepot lists draw no more than the recovered state assumes.
func (c *Client) AttestDepots(ctx context.Context, depots Selection, options WriteOptions) (*WriteResult, error) {
	return fetchJSON[WriteResult](ctx, c, newWriteRequest(http.MethodPost, "/v1/cluster/attest", depots, options))
}

// EnableTokens states that no lost write has revoked the tokens, and gives them their rights back.
func (c *Client) EnableTokens(ctx context.Context, tokens Selection, options WriteOptions) (*WriteResult, error) {
	return fetchJSON[WriteResult](ctx, c, newWriteRequest(http.MethodPost, "/v1/tokens:enable", tokens, options))
}
