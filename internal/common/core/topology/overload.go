package topology

import "github.com/veltra-depots/ampgrant/internal/common/core/invalid"

const (
	// nativeLeaseSeconds is the lease of every native charger.
	nativeLeaseSeconds = 30
	// maxOverloadSeconds admits the longest lease and settle time.
	maxOverloadSeconds = MaxLeaseSeconds + MaxSettleSeconds
)

// validateOverloadDurations checks that the limit of every charger below a circuit with MaxOverloadSeconds ends within that time.
func (d *Depot) validateOverloadDurations(circuitIndexes map[string]int, parents []int) error {
	var errs invalid.List
	isRefused := map[int]bool{}
	for index := range d.Chargers {
		charger := &d.Chargers[index]
		circuit, exists := circuitIndexes[charger.Circuit]
		for ; exists && circuit != noParent; circuit = parents[circuit] {
			if seconds := d.Circuits[circuit].MaxOverloadSeconds; seconds > 0 && !isRefused[circuit] {
				err := charger.checkOverloadDuration(seconds)
				isRefused[circuit] = err != nil
				errs.AddElement("circuits", circuit, err)
			}
		}
	}
	return errs.Err()
}

func (c *Charger) checkOverloadDuration(seconds int32) error {
	leaseSeconds := int32(nativeLeaseSeconds)
	if c.Protocol == ProtocolOCPP {
		switch model := c.GetOCPPModel(); model.Trust {
		case TrustUncontrolled: // It counts at its hardware maximum, which the rating carries.
			return nil
		case TrustLeased:
			leaseSeconds = model.LeaseSeconds
		default:
			return invalid.Errorf("max_overload_seconds", seconds, "needs limits that end, but charger %s has trust %s", invalid.Shorten(c.ID), model.Trust)
		}
	}
	if neededSeconds := leaseSeconds + c.GetSettleSeconds(); seconds < neededSeconds {
		return invalid.Errorf("max_overload_seconds", seconds, "is below the %d s of the lease and settle_seconds of charger %s", neededSeconds, invalid.Shorten(c.ID))
	}
	return nil
}
