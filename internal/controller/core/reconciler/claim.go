package reconciler

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// A claim names the bound OCPP devices, so that a gateway keeps any other device with such an id from the CSMS.

// minClaimInterval bounds the claims of a depot whose chargers are being commissioned, since each goes to every gateway.
const minClaimInterval = 5 * time.Second

// claimRenewal follows the bindings that the claim lacks.
type claimRenewal struct {
	isNeeded   bool
	earliestAt unit.Instant
	// planned lists the chargers that the claim marks as planned.
	planned []Handle
}

func (r *Reconciler) buildClaim(epoch uint64) {
	r.claim, r.claimRenewal.isNeeded = &wire.Claim{DepotId: r.depotID, Epoch: epoch, ChargerIds: make([]string, len(r.chargers))}, false
	r.claimRenewal.planned = nil
	r.claim.GenerationRevision = uint64(r.authority.GetGenerationRevision())
	for index := range r.chargers {
		r.claim.ChargerIds[index] = r.layout.Chargers[index].ID
		if devices := r.authority.GetCharger(index).GetClaimedDevices(); devices != nil {
			if r.claim.Devices = append(r.claim.Devices, devices); devices.IsPlanned {
				r.claimRenewal.planned = append(r.claimRenewal.planned, r.chargers[index].handle)
			}
		}
	}
	r.claim.SetDigest()
}

// RenewClaim adds the latest bindings to the result of GetClaim, under the same epoch. It returns when it must be called again.
func (r *Reconciler) RenewClaim(now unit.Instant) (isRenewed bool, deadline unit.Instant) {
	isStored := func(handle Handle) bool { return !r.authority.GetCharger(r.handles[handle]).IsStoredAsPlanned() }
	switch {
	case r.failure != nil:
		return false, unit.DistantFuture
	case slices.ContainsFunc(r.claimRenewal.planned, isStored): // Its upgrade waits for this claim.
	case !r.claimRenewal.isNeeded:
		return false, unit.DistantFuture
	case now < r.claimRenewal.earliestAt:
		return false, r.claimRenewal.earliestAt
	}
	r.buildClaim(r.claim.Epoch)
	r.claimRenewal.earliestAt = now.Add(minClaimInterval)
	return true, unit.DistantFuture
}
