package api

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

type recordedDepotsInput struct {
	EnergyPeriodParameters
	Labels []string `query:"label,explode" maxItems:"64" doc:"KEY=VALUE, which may be repeated. Only the quarters of an hour at whose start a depot had all of these"`
}

func (s *server) listRecordedDepots(ctx context.Context, caller *wire.Token, input *recordedDepotsInput) (*output[client.RecordedDepotList], error) {
	query, err := s.newEnergyQuery(ctx, caller, wire.EnergyQuery_KIND_DEPOTS, "", input.EnergyPeriodParameters)
	if err != nil {
		return nil, err
	}
	query.Labels = map[string]string{}
	for _, label := range input.Labels {
		key, value, hasValue := strings.Cut(label, "=")
		if _, isRepeated := query.Labels[key]; !hasValue || isRepeated {
			return nil, invalid.Errorf("label", label, "must be KEY=VALUE, with each key once")
		}
		query.Labels[key] = value
	}
	page, err := s.queryEnergy(ctx, caller, query)
	if err != nil {
		return nil, err
	}
	list, present := client.RecordedDepotList{Depots: []client.RecordedDepot{}}, s.directory.getLatest().depots
	depots := map[string]*wire.RecordedDepot{}
	whole := &wire.RecordedPeriod{From: wire.GetNextEnergyIntervalStart(query.From), Until: wire.GetNextEnergyIntervalStart(query.Until)}
	for id, entry := range present {
		if query.SelectsLabels(entry.Labels) && caller.CanAccessDepot(id, entry.Labels) { // This stays for a depot that has never reported.
			depots[id] = &wire.RecordedDepot{Id: id, Periods: []*wire.RecordedPeriod{whole}}
		}
	}
	for _, stored := range page.Depots {
		depots[stored.Id] = stored
	}
	for _, id := range slices.Sorted(maps.Keys(depots)) {
		stored := depots[id]
		depot := client.RecordedDepot{ID: stored.Id}
		for _, period := range stored.Periods {
			if present[stored.Id] == nil { // A removed depot has ended with its last report.
				period.Until = min(period.Until, stored.ReportedUntil)
			}
			if period.From < period.Until {
				depot.Periods = append(depot.Periods, client.RecordedPeriod{From: time.UnixMicro(period.From).UTC(), Until: clampTime(time.UnixMicro(period.Until).UTC())})
			}
		}
		if len(depot.Periods) > 0 {
			list.Depots = append(list.Depots, depot)
		}
	}
	return &output[client.RecordedDepotList]{list}, nil
}
