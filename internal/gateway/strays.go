package gateway

import (
	"context"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
)

// strayReportInterval leaves a report half of a sweep for its round trip.
const strayReportInterval = routing.SweepInterval / 2

// StrayReporter is the part of the store's client that starts takeovers from site nodes.
type StrayReporter interface {
	// ReportStrayChargers makes one attempt, and returns the ids of the chargers to keep.
	ReportStrayChargers(ctx context.Context, chargerIDs []string) ([]string, error)
}

// runStrayReports does not repeat a failed report, since the next sweep finds the same chargers.
func (g *gateway) runStrayReports(ctx context.Context, store StrayReporter) {
	for wait.Sleep(ctx, strayReportInterval) == nil {
		g.mutex.Lock()
		ids := g.router.TakeStrayChargers()
		g.mutex.Unlock()
		if len(ids) == 0 {
			continue
		}
		keptIDs, err := store.ReportStrayChargers(ctx, ids)
		if err != nil {
			g.logger.Debug("stray chargers not reported", "charger_count", len(ids), "error", err)
		}
		g.mutex.Lock()
		g.router.KeepStrayChargers(keptIDs)
		g.mutex.Unlock()
	}
}
