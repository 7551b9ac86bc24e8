package wire

import "github.com/veltra-depots/ampgrant/internal/common/core/topology"

// PlaceholderRootID names the only circuit of a removed depot whose config an earlier release did not keep.
const PlaceholderRootID = "unknown"

// IsPlaceholder reports whether d stands for such a depot. Its voltage, ratings and base load are
// unknown, so no cap is proven to hold while its chargers drain. It accepts nil.
func (d *Depot) IsPlaceholder() bool {
	if len(d.GetChargers()) > 0 || len(d.GetCircuits()) != 1 {
		return false
	}
	root := d.Circuits[0]
	return root.Id == PlaceholderRootID && root.RatingAmps == topology.MaxCircuitAmps && root.MaxBaseLoadAmps == 0
}
