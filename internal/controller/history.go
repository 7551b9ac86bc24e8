package controller

import (
	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// recordGrant must be called before grant can leave the process.
func (c *Controller) recordGrant(chargerID string, grant *chargerpb.Grant) {
	c.history.Record(&historypb.Event{ChargerId: chargerID, GrantSent: grant})
}

// recordReceipt must be called before a grant can use the headroom that status
// released. The verifier then orders the cut before that grant, whatever the
// offset between the clocks of the two hosts.
func (r *relay) recordReceipt(chargerID string, status *chargerpb.Status) {
	r.receipt.BootId, r.receipt.Clock = status.BootId, status.Clock
	r.controller.history.Record(&historypb.Event{ChargerId: chargerID, StatusReceived: &r.receipt})
}
