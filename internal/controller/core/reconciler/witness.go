package reconciler

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// AppendWitness describes this epoch to a restored store (S15), if it is from before that restore and no assertion has failed.
// request is that of a complete update which has not been applied yet, and may be nil.
func (r *Reconciler) AppendWitness(witnesses []*wire.EpochWitness, request *wire.WitnessRequest) []*wire.EpochWitness {
	gap := request.GetGap()
	if r.failure != nil || uint64(r.epoch) >= gap.GetGenerationRevision() {
		return witnesses
	}
	r.endLocalPhases()
	witness := &wire.EpochWitness{
		DepotId: r.depotID, Epoch: uint64(r.epoch), EditRevision: uint64(r.authority.GetEditRevision()),
		GenerationRevision: gap.GenerationRevision, LostCaps: r.findLostCaps(gap.RecoveredRevision),
	}
	for index := range r.chargers {
		if c := r.authority.GetCharger(index); c.GetAccount().GetExposure() > 0 {
			witness.Devices = append(witness.Devices, &wire.CountedDevice{ChargerId: r.layout.Chargers[index].ID, DeviceId: c.GetStoredDeviceID()})
		}
	}
	return append(witnesses, witness)
}

// ObserveLostEpoch takes that of a wire.Attachment, and precedes its Attach. A witness that was cut off may not know of its successor's caps.
func (r *Reconciler) ObserveLostEpoch(epoch uint64) {
	if r.failure == nil {
		r.authority.ObserveLostEpoch(unit.Epoch(epoch))
	}
}

// findLostCaps returns nil if the restored store has every scheduled cap of the depot.
func (r *Reconciler) findLostCaps(recoveredRevision uint64) *wire.LostCaps {
	lost := r.authority.GetLostCaps()
	// A lost edit of the labels or the time zone may have brought an older rule into scope, or moved its start.
	isEditLost := uint64(r.authority.GetEditRevision()) > recoveredRevision
	for rule := range r.schedule.rules.Iterate() {
		if !rule.HasCap() || rule.Version <= recoveredRevision && !isEditLost {
			continue
		}
		if !r.clock.IsKnown() {
			return &wire.LostCaps{}
		}
		if startsAt, exists := r.schedule.calendar.FindStart(rule, r.clock.GetPassedTime()); exists {
			lost = lost.Merge(&wire.LostCaps{FirstStartUnixMicros: int64(startsAt)})
		}
	}
	return lost
}

// maxWitnessBytes ends the witnesses of one request, so that they delay no other write.
const maxWitnessBytes = 256 << 10

// WitnessQueue has one process's witnesses. Each stream to the store repeats them while that
// holds any depot, and the store ignores those that it has. Its zero value is ready for use.
type WitnessQueue struct {
	witnesses []*wire.EpochWitness
	sentCount int
}

// StartStream takes the request of a complete update, which may be nil, and the witnesses of the epochs that this update ends.
func (q *WitnessQueue) StartStream(request *wire.WitnessRequest, added []*wire.EpochWitness) {
	if !request.GetHoldsDepots() {
		q.witnesses = nil
	}
	q.witnesses, q.sentCount = append(q.witnesses, added...), 0
}

// TakeUnsent returns the witnesses for the next request.
func (q *WitnessQueue) TakeUnsent() []*wire.EpochWitness {
	start := q.sentCount
	for sizeBytes := 0; q.sentCount < len(q.witnesses) && sizeBytes < maxWitnessBytes; q.sentCount++ {
		sizeBytes += q.witnesses[q.sentCount].SizeVT()
	}
	return q.witnesses[start:q.sentCount:q.sentCount]
}
