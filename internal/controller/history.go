package controller

import "github.com/veltra-depots/ampgrant/pkg/chargerpb"

// Recorder receives the events by which a verifier checks the controller. Its methods run
// concurrently, while a depot is locked, and must not keep their arguments.
type Recorder interface {
	// RecordGrant is called before grant can leave the process.
	RecordGrant(chargerID string, grant *chargerpb.Grant)
	// RecordReceipt is called before a grant can use the headroom that status released. The verifier
	// then orders the cut before that grant, whatever the offset between the clocks of the two hosts.
	RecordReceipt(chargerID string, status *chargerpb.Status)
}

func (c *Controller) recordGrant(chargerID string, grant *chargerpb.Grant) {
	if c.config.Recorder != nil {
		c.config.Recorder.RecordGrant(chargerID, grant)
	}
}

func (c *Controller) recordReceipt(chargerID string, status *chargerpb.Status) {
	if c.config.Recorder != nil {
		c.config.Recorder.RecordReceipt(chargerID, status)
	}
}
