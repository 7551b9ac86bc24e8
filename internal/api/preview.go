package api

import (
	"cmp"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// impact classifies a change of a target, the most severe class first.
type impact int

const (
	impactPause impact = iota
	impactVehicle
	impactStandby
)

func classifyImpact(change client.TargetChange) impact {
	switch {
	case !change.Plugged:
		return impactStandby
	case change.NewTargetAmps == 0:
		return impactPause
	}
	return impactVehicle
}

// compareImpact orders the most affected chargers first, because clients show
// only the start of a long preview.
func compareImpact(a, b client.TargetChange) int {
	return cmp.Or(
		cmp.Compare(classifyImpact(a), classifyImpact(b)),
		cmp.Compare(a.NewTargetAmps-a.OldTargetAmps, b.NewTargetAmps-b.OldTargetAmps),
		cmp.Compare(a.Depot, b.Depot),
		cmp.Compare(a.Charger, b.Charger),
	)
}

func newPreviewResult(changes []client.TargetChange) client.WriteResult {
	result := client.WriteResult{DryRun: true, TargetChanges: changes}
	for _, change := range changes {
		if classifyImpact(change) == impactPause {
			result.PausedCount++
		}
	}
	return result
}

func convertTargetChange(change *wire.TargetChange) client.TargetChange {
	return client.TargetChange{
		Depot:         change.DepotId,
		Charger:       change.ChargerId,
		OldTargetAmps: change.OldTargetAmps,
		NewTargetAmps: change.NewTargetAmps,
		Plugged:       change.Plugged,
	}
}
