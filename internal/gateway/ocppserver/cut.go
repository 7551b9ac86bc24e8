package ocppserver

import "github.com/veltra-depots/ampgrant/pkg/chargerpb"

// cutState tells whether a lower limit waits for the charger's replies. It affects only how soon those are read.
type cutState struct {
	grantedAmps, acceptedAmps int32
	hasGrant, hasAccepted     bool
	isPending                 bool
}

// observeGrant ignores nil.
func (c *cutState) observeGrant(grant *chargerpb.Grant) {
	if grant.GetOcpp().GetEncoding() != nil {
		c.grantedAmps, c.hasGrant = grant.LimitAmps, true
	}
}

// observeStatus follows each step, whose status may be nil, and reports whether isPending has changed.
func (c *cutState) observeStatus(status *chargerpb.Status) (hasChanged bool) {
	if status != nil {
		c.acceptedAmps, c.hasAccepted = status.LimitAmps, status.Sequence != 0
	}
	wasPending := c.isPending
	c.isPending = c.hasGrant && (!c.hasAccepted || c.grantedAmps < c.acceptedAmps)
	return c.isPending != wasPending
}
