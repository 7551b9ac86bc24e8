package authority

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// decodeSuspectedAmps also reads the records of v0.4.0, which kept the suspected draw of an overdrawing charger as its limit ceiling.
// The store cannot convert them when its version rises, because an owner of this release rewrites them before that.
func decodeSuspectedAmps(stored *wire.ChargerRecord) unit.Amps {
	if stored.SuspectedAmps == 0 && stored.IsOverdrawing && stored.LimitCeilingAmps > stored.FallbackCeilingAmps && !stored.IsEstimate {
		return unit.Amps(stored.LimitCeilingAmps)
	}
	return unit.Amps(stored.SuspectedAmps)
}
