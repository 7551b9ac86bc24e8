package api

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

type listShortfallsInput struct {
	Depot  string `query:"depot" maxLength:"128"`
	Night  string `query:"night" doc:"The local date on which the night began. The default is the latest night that has begun in each depot."`
	Paused bool   `query:"paused" doc:"Ranks by the time paused alone"`
	Limit  int    `query:"limit" default:"20" minimum:"1" maximum:"10000"`
	Offset int    `query:"offset" minimum:"0" doc:"The number of vehicles to skip"`
}

func (s *server) listShortfalls(ctx context.Context, caller *wire.Token, input *listShortfallsInput) (*output[client.ShortfallList], error) {
	if _, err := time.Parse(time.DateOnly, input.Night); err != nil && input.Night != "" {
		return nil, newFieldProblem(http.StatusUnprocessableEntity, "night", input.Night, "must be a date such as 2027-01-07")
	}
	now := time.Now()
	filter := &wire.ShortfallFilter{DepotId: input.Depot, Night: input.Night, UnixMicros: now.UnixMicro()}
	result, err := s.readStore(ctx, caller, &wire.Read{Query: &wire.Read_Shortfalls{Shortfalls: filter}})
	if err != nil {
		return nil, err
	}
	list := client.ShortfallList{Shortfalls: []client.Shortfall{}, Nights: []client.DepotNight{}}
	for _, depot := range result.Shortfalls {
		night, totals := findNight(depot, input.Night, now)
		list.Nights = append(list.Nights, night)
		for _, total := range totals {
			if total.PausedSeconds > 0 || !input.Paused {
				list.Shortfalls = append(list.Shortfalls, client.Shortfall{
					Charger: total.ChargerId, Depot: depot.DepotId, Night: night.Night, PausedSeconds: total.PausedSeconds, LimitedSeconds: total.LimitedSeconds,
				})
			}
		}
	}
	slices.SortFunc(list.Shortfalls, func(a, b client.Shortfall) int {
		byPaused, byTotal := cmp.Compare(b.PausedSeconds, a.PausedSeconds), cmp.Compare(b.PausedSeconds+b.LimitedSeconds, a.PausedSeconds+a.LimitedSeconds)
		if input.Paused {
			return cmp.Or(byPaused, byTotal, cmp.Compare(a.Charger, b.Charger))
		}
		return cmp.Or(byTotal, byPaused, cmp.Compare(a.Charger, b.Charger))
	})
	remaining := list.Shortfalls[min(input.Offset, len(list.Shortfalls)):]
	list.OmittedCount = max(len(remaining)-input.Limit, 0)
	list.Shortfalls = remaining[:len(remaining)-list.OmittedCount]
	return &output[client.ShortfallList]{list}, nil
}

// findNight takes a depot with only that night's totals, and an empty date for the latest night that has begun in the depot.
func findNight(depot *wire.DepotShortfalls, date string, now time.Time) (client.DepotNight, []*wire.Shortfall) {
	location := caphistory.LoadLocation(depot.TimeZone)
	latestDate, _ := caphistory.FindNight(now.In(location))
	night := client.DepotNight{Depot: depot.DepotId, Night: cmp.Or(date, latestDate)}
	day, _ := time.Parse(time.DateOnly, night.Night) // The caller has checked it.
	night.Start = time.Date(day.Year(), day.Month(), day.Day(), caphistory.NightStartHour, 0, 0, 0, location)
	night.End = clampTime(time.Date(day.Year(), day.Month(), day.Day()+1, caphistory.NightEndHour, 0, 0, 0, location))
	sum := caphistory.SumShortfalls(depot.Nights...)
	elapsed := min(night.End.Sub(night.Start), now.Sub(night.Start))
	night.MissingSeconds = uint32(max(elapsed.Seconds()-float64(sum.GetObservedSeconds()), 0))
	night.IsTruncated = len(sum.GetChargers()) >= caphistory.MaxShortfallCount
	return night, sum.GetChargers()
}
