package api

import (
	"cmp"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/veltra-depots/ampgrant/internal/api/httploop"
	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	defaultEnergyPeriod = 24 * time.Hour
	// exportPageCount is the number of sessions that an export holds in memory.
	exportPageCount = 2000
)

// energyStore is the part of the record store's client that serves sessions and intervals.
type energyStore interface {
	QueryEnergy(context.Context, *wire.EnergyQuery) (*wire.EnergyPage, error)
}

func (s *server) registerEnergyOperations(r *router) {
	register(r, operation{id: "get-depot-energy", route: "GET /v1/depots/{id}/energy", summary: "Get a depot's energy, cost and peak by quarters of an hour"}, s.getEnergy)
	register(r, operation{id: "get-depot-energy-csv", route: "GET /v1/depots/{id}/energy.csv", summary: "Get a depot's energy as CSV", fileType: csvContentType}, s.exportEnergy)
	register(r, operation{id: "list-recorded-depots", route: "GET /v1/energy/depots", summary: "List the depots of a period, by the labels of that time"}, s.listRecordedDepots)
	register(r, operation{id: "list-sessions", route: "GET /v1/sessions", summary: "List charging sessions"}, s.listSessions)
	register(r, operation{id: "list-sessions-csv", route: "GET /v1/sessions.csv", summary: "List charging sessions as CSV", fileType: csvContentType}, s.exportSessions)
}

// EnergyPeriodParameters select what starts in a period.
type EnergyPeriodParameters struct {
	From  string `query:"from" doc:"RFC 3339. The default is 24 hours before until."`
	Until string `query:"until" doc:"RFC 3339. The default is now."`
}

// newEnergyQuery checks that caller is not revoked. The record store applies its limits to the labels of each record's time.
func (s *server) newEnergyQuery(ctx context.Context, caller *wire.Token, kind wire.EnergyQuery_Kind, depotID string, period EnergyPeriodParameters) (*wire.EnergyQuery, error) {
	endDecoding(ctx)
	until, err := parseTimeParameter("until", period.Until, time.Now())
	if err != nil {
		return nil, err
	}
	from, err := parseTimeParameter("from", period.From, until.Add(-defaultEnergyPeriod))
	if err != nil {
		return nil, err
	}
	query := &wire.EnergyQuery{
		Kind: kind, DepotId: depotID, TokenDepotIds: caller.DepotIds, TokenLabels: caller.Labels,
		From: max(from.UnixMicro(), 0), Until: min(until.UnixMicro(), maxJSONTime.UnixMicro()),
	}
	if query.From >= query.Until {
		return nil, invalid.Errorf("from", period.From, "must be before until, %s, which must be after 1970", until.Format(time.RFC3339))
	}
	if _, refusal := s.authenticator.checkTokenInStore(ctx, caller); refusal != nil {
		return nil, refusal
	}
	return query, nil
}

// queryEnergy refuses a depot that neither exists for caller nor has records for it.
func (s *server) queryEnergy(ctx context.Context, caller *wire.Token, query *wire.EnergyQuery) (*wire.EnergyPage, error) {
	page, err := s.store.QueryEnergy(ctx, query)
	if err != nil {
		return nil, convertRecordError(err, http.StatusServiceUnavailable)
	}
	if query.DepotId != "" && page.TimeZone == "" {
		if err := s.checkDepotExists(ctx, caller, query.DepotId); err != nil {
			return nil, err
		}
	}
	if page.RetainedFrom <= query.From {
		page.RetainedFrom = 0
	}
	return page, reserveAnswer(ctx, page)
}

func convertEnergy(amount *wire.EnergyAmount, hasGap bool) client.Energy {
	energy := client.Energy{EnergyWh: amount.GetEnergyWh(), EstimatedWh: amount.GetEstimatedWh(), UnpricedWh: amount.GetEnergyWh() - amount.GetPricedWh(), HasGap: hasGap}
	if amount.GetPricedWh() > 0 {
		energy.Cost, energy.Currency = new(client.RoundCost(amount.Cost)), amount.Currency
	}
	return energy
}

// writeCSVResponse gives the client an error unless write succeeds, since the first rows of a file look like a whole one.
func writeCSVResponse(response huma.Context, write func(io.Writer) error) {
	request, writer := humago.Unwrap(response)
	isComplete := false
	if !request.ProtoAtLeast(1, 1) { // It has no last chunk to omit.
		finish := httploop.ResetUnlessComplete(request.Context())
		defer func() { finish(isComplete) }()
	}
	response.SetHeader("Content-Type", csvContentType+"; charset=utf-8")
	response.SetStatus(http.StatusOK)
	if isComplete = write(response.BodyWriter()) == nil && http.NewResponseController(writer).Flush() == nil; !isComplete {
		panic(http.ErrAbortHandler)
	}
}

type energyInput struct {
	ID string `path:"id" maxLength:"128"`
	EnergyPeriodParameters
}

func (s *server) getEnergy(ctx context.Context, caller *wire.Token, input *energyInput) (*output[client.DepotEnergy], error) {
	query, err := s.newEnergyQuery(ctx, caller, wire.EnergyQuery_KIND_INTERVALS, input.ID, input.EnergyPeriodParameters)
	if err != nil {
		return nil, err
	}
	page, err := s.queryEnergy(ctx, caller, query)
	if err != nil {
		return nil, err
	}
	intervals := convertAll(page.Intervals, func(stored *wire.EnergyInterval) client.EnergyInterval {
		interval := client.EnergyInterval{
			Start: time.UnixMicro(stored.Start).UTC(), Energy: convertEnergy(stored.Amount, stored.HasGap), ChargerWatts: stored.GetChargerWatts(), TotalWatts: stored.GetTotalWatts(),
		}
		if stored.BaseLoadSeconds > 0 {
			interval.BaseLoadWatts = new(stored.GetBaseLoadWatts())
		}
		return interval
	})
	return &output[client.DepotEnergy]{client.DepotEnergy{
		Depot: input.ID, TimeZone: cmp.Or(page.TimeZone, "UTC"), From: time.UnixMicro(query.From).UTC(), Until: time.UnixMicro(query.Until).UTC(),
		RetainedFrom: convertOptionalTime(page.RetainedFrom), Summary: client.SummarizeEnergy(intervals), Intervals: intervals,
	}}, nil
}

func (s *server) exportEnergy(ctx context.Context, caller *wire.Token, input *energyInput) (*huma.StreamResponse, error) {
	energy, err := s.getEnergy(ctx, caller, input)
	if err != nil {
		return nil, err
	}
	return &huma.StreamResponse{Body: func(response huma.Context) { writeCSVResponse(response, energy.Body.WriteCSV) }}, nil
}

// SessionParameters select sessions by their start.
type SessionParameters struct {
	EnergyPeriodParameters
	Depot   string `query:"depot" maxLength:"128" doc:"Only this depot"`
	Charger string `query:"charger" maxLength:"128" doc:"Only this charger"`
	Vehicle string `query:"vehicle" maxLength:"128" doc:"Only this vehicle"`
	Ended   bool   `query:"ended" doc:"Omits running sessions"`
}

type listSessionsInput struct {
	SessionParameters
	After string `query:"after" maxLength:"512" doc:"The previous page's next_after"`
	Limit uint32 `query:"limit" default:"100" minimum:"1" maximum:"10000" doc:"The most sessions on the page"`
}

func (s *server) newSessionQuery(ctx context.Context, caller *wire.Token, input *SessionParameters, limit uint32) (*wire.EnergyQuery, error) {
	query, err := s.newEnergyQuery(ctx, caller, wire.EnergyQuery_KIND_SESSIONS, input.Depot, input.EnergyPeriodParameters)
	if err == nil {
		query.ChargerId, query.VehicleId, query.RequiresEnd, query.Limit = input.Charger, input.Vehicle, input.Ended, limit
	}
	return query, err
}

func convertSession(stored *wire.ChargingSession) client.ChargingSession {
	session := client.ChargingSession{
		ID: fmt.Sprintf("%s/%d/%d", stored.ChargerId, stored.ConnectorId, stored.Number), Depot: stored.DepotId, TimeZone: stored.TimeZone,
		Charger: stored.ChargerId, Connector: stored.ConnectorId, Vehicle: stored.VehicleId,
		State: client.SessionRunning, Start: time.UnixMicro(stored.Start).UTC(), Energy: convertEnergy(stored.Amount, stored.HasGap),
	}
	if stored.HasEnded {
		session.State, session.End = client.SessionFinished, time.UnixMicro(stored.LastUnixMicros).UTC()
	}
	if stored.LacksFinalReading {
		session.State = client.SessionIncomplete
	}
	return session
}

func (s *server) listSessions(ctx context.Context, caller *wire.Token, input *listSessionsInput) (*output[client.SessionList], error) {
	query, err := s.newSessionQuery(ctx, caller, &input.SessionParameters, input.Limit)
	if err != nil {
		return nil, err
	}
	if query.After, err = base64.RawURLEncoding.DecodeString(input.After); err != nil {
		return nil, invalid.Errorf("after", input.After, "must be the next_after of an earlier page")
	}
	page, err := s.queryEnergy(ctx, caller, query)
	if err != nil {
		return nil, err
	}
	return &output[client.SessionList]{client.SessionList{
		Sessions: convertAll(page.Sessions, convertSession), From: time.UnixMicro(query.From).UTC(), Until: time.UnixMicro(query.Until).UTC(),
		RetainedFrom: convertOptionalTime(page.RetainedFrom), NextAfter: base64.RawURLEncoding.EncodeToString(page.NextAfter),
	}}, nil
}

// exportSessions reads each page once the previous one is written, in the memory that is reserved for the first.
func (s *server) exportSessions(ctx context.Context, caller *wire.Token, input *SessionParameters) (*huma.StreamResponse, error) {
	query, err := s.newSessionQuery(ctx, caller, input, exportPageCount)
	if err != nil {
		return nil, err
	}
	page, err := s.queryEnergy(ctx, caller, query)
	if err != nil {
		return nil, err
	}
	writePages := func(body io.Writer) (err error) {
		for writer := client.NewSessionCSVWriter(body); err == nil; page, err = s.store.QueryEnergy(ctx, query) {
			if err := writer.WriteSessions(convertAll(page.Sessions, convertSession)); err != nil || len(page.NextAfter) == 0 {
				return err
			}
			query.After = page.NextAfter
		}
		return err
	}
	return &huma.StreamResponse{Body: func(response huma.Context) { writeCSVResponse(response, writePages) }}, nil
}
