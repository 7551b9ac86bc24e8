package client

import (
	"context"
	"net/http"
	"time"
)

// Recovery is a restore or override that awaits its confirmation. Until then no
// limit rises, and earlier tokens can only read, add or lower safety caps, and report a higher base load.
type Recovery struct {
	// TokenID names the token that the restore printed. No other can confirm it.
	TokenID string `json:"token_id"`
	// Writes after RecoveredRevision and RecoveredTime are lost.
	RecoveredRevision uint64    `json:"recovered_revision"`
	RecoveredTime     time.Time `json:"recovered_time"`
	// UnreportedDepots lists the depots whose controller has not outlived the restore. What
	// their chargers and meters have shown since RecoveredTime is lost.
	UnreportedDepots []string `json:"unreported_depots,omitempty"`
}

// ConfirmRecovery attests that the topology, the safety rules and the tokens are
// current. If they are not, circuits can be overdrawn.
func (c *Client) ConfirmRecovery(ctx context.Context, options WriteOptions) (*WriteResult, error) {
	return fetchJSON[WriteResult](ctx, c, newWriteRequest(http.MethodPost, "/v1/cluster/confirm", nil, options))
}
