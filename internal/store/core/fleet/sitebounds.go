package fleet

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

// A delegated record has its charger's max_amps (D2), so the sum of those may be a multiple of what a site can grant. This file has the lower bounds of its config.

// siteHoldMargin covers the errors of the clocks, and is added to 3% of a lease for their drift.
const siteHoldMargin = 5 * time.Second

// summarizeSiteBounds returns nil unless config allows a site node.
func summarizeSiteBounds(config *wire.Depot, root *wire.Circuit, baseLoadAmps int32) *wire.SiteBounds {
	if !config.HasSite {
		return nil
	}
	bounds := &wire.SiteBounds{RatedAmps: max(root.RatingAmps-baseLoadAmps, 0)}
	if bounds.OfflineAmps = bounds.RatedAmps; config.ResolveOfflineLimit(root) != nil {
		bounds.OfflineAmps = max(*config.ResolveOfflineLimit(root)-baseLoadAmps, 0)
	}
	for _, c := range config.Chargers {
		leaseSeconds := max(int32(charger.LeaseDuration/time.Second), c.Ocpp.GetLeaseSeconds()+c.Ocpp.GetReplyTimeoutSeconds())
		bounds.HoldSeconds = max(bounds.HoldSeconds, (leaseSeconds+c.SettleSeconds)*103/100+int32(siteHoldMargin/time.Second))
	}
	return bounds
}

// GetSiteBounds returns the highest bounds of the configs that the depot's site may have, or nil if those are unknown.
func (d *Depot) GetSiteBounds() *wire.SiteBounds {
	present, earlier := d.Loads.siteBounds, d.Delegation.GetEarlierBounds()
	if present == nil && earlier == nil {
		return nil
	}
	return &wire.SiteBounds{
		RatedAmps:   max(present.GetRatedAmps(), earlier.GetRatedAmps()),
		OfflineAmps: max(present.GetOfflineAmps(), earlier.GetOfflineAmps()),
		HoldSeconds: max(present.GetHoldSeconds(), earlier.GetHoldSeconds()),
	}
}

// SetEarlierSiteBounds takes the result of GetSiteBounds before an edit, or nil once the site has written under the present layout.
func (d *Depot) SetEarlierSiteBounds(bounds *wire.SiteBounds) {
	if d.Delegation != nil && !d.Delegation.EarlierBounds.EqualVT(bounds) {
		d.Delegation = d.Delegation.CloneVT()
		d.Delegation.EarlierBounds = bounds
	}
}

// HasSiteCeilings reports whether the record is delegated, or its charger has not answered since a closure or a restore.
func (r *Record) HasSiteCeilings() bool {
	return r.IsDelegated || r.IsEstimate && r.hasUnknownSteps
}

// SumUnlimitedAmps returns the most that the chargers draw which a site does not keep within its bounds, once the records in written are stored.
func (d *Depot) SumUnlimitedAmps(written []*wire.ChargerRecord) int32 {
	updated := Depot{Loads: d.Loads, Records: d.Records, IsRecordsShared: true}
	for _, encoded := range written {
		updated.GetWritableRecords()[encoded.Index] = DecodeRecord(encoded)
	}
	return updated.SumRecords(func(r *Record, slot SlotLoad) int32 {
		switch {
		case r.IsOverdrawing || slot.isUncontrolled || slot.isOCPP && !r.IsConfigured && !r.IsDrained():
			return int32(slot.highestAmps)
		case !r.HasSiteCeilings():
			return min(max(r.LimitCeilingAmps, r.FallbackCeilingAmps), int32(slot.highestAmps))
		}
		return 0
	})
}
