package controller

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
)

// collectWitnesses takes the request of a complete update, which may be nil, before that update ends any epoch.
func (c *Controller) collectWitnesses(request *wire.WitnessRequest) {
	var added []*wire.EpochWitness
	for _, d := range c.listDepots() {
		if d.epoch < request.GetGap().GetGenerationRevision() {
			d.useReconciler(func(r *reconciler.Reconciler) { added = r.AppendWitness(added, request) })
		}
	}
	c.session.mutex.Lock()
	defer c.session.mutex.Unlock()
	c.session.witnesses.StartStream(request, added)
	c.session.isHeartbeatDue = c.session.isHeartbeatDue || len(added) > 0
}
