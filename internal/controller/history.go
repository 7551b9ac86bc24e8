package controller

import (
	"maps"

	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// Recorder receives the events by which a verifier checks the controller. Its methods run
// concurrently, while a depot is locked, and must not keep their arguments.
type Recorder interface {
	// RecordGrant is called before grant can leave the process.
	RecordGrant(chargerID string, grant *chargerpb.Grant)
	// RecordReceipt is called before a grant can use the headroom that status released. The verifier
	// then orders the cut before that grant, whatever the offset between the clocks of the two hosts.
	RecordReceipt(chargerID string, status *chargerpb.Status)
	// RecordOrder is called before a grant can follow the directives, which are by charger id. Without replacesAll, it has only those that have changed.
	RecordOrder(depotID string, epoch uint64, replacesAll bool, directives map[string]chargeplan.Directive)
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

func (c *Controller) recordOrderLocked(d *depot) {
	if c.config.Recorder == nil {
		return
	}
	previous, changed := d.recordedDirectives, map[string]chargeplan.Directive{}
	d.recordedDirectives = make(map[string]chargeplan.Directive, len(previous))
	maps.Insert(d.recordedDirectives, d.reconciler.IterateDirectives)
	for id, directive := range d.recordedDirectives {
		if previous[id] != directive {
			changed[id] = directive
		}
	}
	for id := range previous {
		if _, exists := d.recordedDirectives[id]; !exists {
			changed[id] = chargeplan.Directive{}
		}
	}
	if previous == nil || len(changed) > 0 {
		c.config.Recorder.RecordOrder(d.id, d.epoch, previous == nil, changed)
	}
}
