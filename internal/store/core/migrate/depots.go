package migrate

import (
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/audit"
)

// RecoverRemovedConfigs returns, by id, the last configs of depots that were removed before version 4. Their labels are in the spans of the
// cap history, and their other fields in the removed elements or else in the audit entries of their deletions. Without either, they
// get one unlimited circuit. The lists are oldest first. The configs may have chargers.
func RecoverRemovedConfigs(ids []string, deletions []*wire.AuditEntry, removed []*wire.Depot, spans []*wire.CapRecord) map[string]*wire.Depot {
	configs := make(map[string]*wire.Depot, len(ids))
	for _, id := range ids {
		configs[id] = &wire.Depot{Id: id, Circuits: []*wire.Circuit{{Id: wire.PlaceholderRootID, RatingAmps: topology.MaxCircuitAmps}}}
	}
	for _, entry := range deletions {
		if circuitCount := len(entry.PreviousDepot.GetCircuits()); configs[entry.SubjectId] != nil && circuitCount > 0 && circuitCount < audit.MaxElementCount {
			configs[entry.SubjectId] = entry.PreviousDepot.CloneVT()
		}
	}
	for _, entry := range removed {
		if earlier := configs[entry.Id]; earlier != nil {
			configs[entry.Id] = entry.CloneVT()
			configs[entry.Id].Labels = earlier.Labels
		}
	}
	for _, record := range spans {
		if config := configs[record.DepotId]; config != nil {
			config.Labels, config.TimeZone = record.Span.GetLabels(), record.Span.GetTimeZone()
		}
	}
	return configs
}
