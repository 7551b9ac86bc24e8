package history

import (
	"sync"

	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan"
	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// receipts spares an allocation for each status.
var receipts = sync.Pool{New: func() any { return new(historypb.StatusReceipt) }}

// RecordGrant records that a controller is about to send grant.
func (w *Writer) RecordGrant(chargerID string, grant *chargerpb.Grant) {
	w.Record(&historypb.Event{ChargerId: chargerID, GrantSent: grant})
}

// RecordReceipt records that a controller has received status.
func (w *Writer) RecordReceipt(chargerID string, status *chargerpb.Status) {
	receipt := receipts.Get().(*historypb.StatusReceipt)
	defer receipts.Put(receipt)
	receipt.BootId, receipt.Clock = status.BootId, status.Clock
	w.Record(&historypb.Event{ChargerId: chargerID, StatusReceived: receipt})
}

// RecordOrder records the directives of a charging plan that have changed.
func (w *Writer) RecordOrder(depotID string, epoch uint64, replacesAll bool, directives map[string]chargeplan.Directive) {
	order := &historypb.Order{DepotId: depotID, Epoch: epoch, ReplacesAll: replacesAll, Directives: make([]*historypb.Directive, 0, len(directives))}
	for id, d := range directives {
		order.Directives = append(order.Directives, &historypb.Directive{
			ChargerId: id, Rank: int32(d.Rank), UsableAmps: int32(d.UsableAmps), ProtectedAmps: int32(d.ProtectedAmps), CeilingAmps: int32(d.CeilingAmps),
			SteadyAmps: int32(d.SteadyAmps),
		})
	}
	w.Record(&historypb.Event{OrderChanged: order})
}
