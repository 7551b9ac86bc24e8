package load

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/testbed/workload"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const maxDepartureBatchSize = 2000

func convertDeparture(put *workload.DeparturePut, now time.Time) client.Departure {
	departureTime := now.Add(time.Duration(put.StaySeconds) * time.Second).Truncate(time.Second).UTC()
	return client.Departure{ID: put.Charger, Charger: put.Charger, DepartureTime: departureTime, EnergyWh: put.EnergyWh}
}

// newDepartureRequest returns an operator's write that counts as no rule change.
func (g *Generator) newDepartureRequest(put *workload.DeparturePut, scheduled time.Time) *Request {
	request := g.newRequest(http.MethodPut, "/v1/departures/"+url.PathEscape(put.Charger), convertDeparture(put, scheduled), scheduled)
	request.tier = rules.TierOperator
	if operatorToken := g.config.Tokens[string(request.tier)]; operatorToken != "" {
		request.Token = operatorToken
	}
	g.addIdempotencyKey(request)
	return request
}

// saveDepartures saves those of the setup.
func (g *Generator) saveDepartures(ctx context.Context) error {
	var departures []client.Departure
	for _, event := range g.config.Workload.Setup {
		if event.Departure != nil && g.isCoordinator() {
			departures = append(departures, convertDeparture(event.Departure, time.Now()))
		}
	}
	for batch := range slices.Chunk(departures, maxDepartureBatchSize) {
		request := g.newRequest(http.MethodPost, "/v1/departures:batch", client.DepartureBatch{Put: batch}, time.Now())
		if err := sendOnce(ctx, g.apiEndpoints, request).decode(request, nil); err != nil {
			return err
		}
	}
	return nil
}
