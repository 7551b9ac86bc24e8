package api

import (
	"bytes"
	"context"
	"net/http"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const defaultHistoryPeriod = 90 * 24 * time.Hour

func (s *server) registerHistoryOperations(r *router) {
	register(r, operation{id: "get-rule-history", route: "GET /v1/rules/{id}/history", summary: "Get when and where a rule was enforced or exceeded"}, s.getRuleHistory)
	register(r, operation{id: "get-depot-history", route: "GET /v1/depots/{id}/history", summary: "Get the history of all caps of a depot"}, s.getDepotHistory)
	register(r, operation{id: "get-rule-history-csv", route: "GET /v1/rules/{id}/history.csv", summary: "Get a rule's history as CSV"}, convertToCSV(s.getRuleHistory))
	register(r, operation{id: "get-depot-history-csv", route: "GET /v1/depots/{id}/history.csv", summary: "Get a depot's history as CSV"}, convertToCSV(s.getDepotHistory))
	register(r, operation{id: "list-shortfalls", route: "GET /v1/shortfalls", summary: "List the vehicles that were below their demand for longest in a night"}, s.listShortfalls)
}

// HistoryParameters select a rule or depot, and a period.
type HistoryParameters struct {
	ID    string `path:"id" maxLength:"128"`
	From  string `query:"from" doc:"RFC 3339. The default is 90 days before until."`
	Until string `query:"until" doc:"RFC 3339. The default is now."`
}

type ruleHistoryInput struct {
	HistoryParameters
	Depot string `query:"depot" maxLength:"128" doc:"Only the intervals of this depot"`
}

func (s *server) getRuleHistory(ctx context.Context, caller *wire.Token, input *ruleHistoryInput) (*output[client.CapHistory], error) {
	return s.readHistory(ctx, caller, &input.HistoryParameters, &wire.CapHistoryFilter{RuleId: input.ID, DepotId: input.Depot})
}

func (s *server) getDepotHistory(ctx context.Context, caller *wire.Token, input *HistoryParameters) (*output[client.CapHistory], error) {
	return s.readHistory(ctx, caller, input, &wire.CapHistoryFilter{DepotId: input.ID})
}

func parseTimeParameter(name, text string, defaultValue time.Time) (time.Time, error) {
	if text == "" {
		return defaultValue, nil
	}
	instant, err := document.ParseTime(text)
	if err != nil {
		return instant, newFieldProblem(http.StatusUnprocessableEntity, name, text, "%v", err)
	}
	return instant, nil
}

func (p *HistoryParameters) parsePeriod(now time.Time) (from, until time.Time, err error) {
	if until, err = parseTimeParameter("until", p.Until, now); err != nil {
		return from, until, err
	}
	if until.After(now) {
		until = now
	}
	if from, err = parseTimeParameter("from", p.From, until.Add(-defaultHistoryPeriod)); err != nil {
		return from, until, err
	}
	if !from.Before(until) {
		return from, until, newFieldProblem(http.StatusUnprocessableEntity, "from", p.From, "must be in the past and before until, %s", until.Format(time.RFC3339))
	}
	return from, until, nil
}

func (s *server) readHistory(ctx context.Context, caller *wire.Token, parameters *HistoryParameters, filter *wire.CapHistoryFilter) (*output[client.CapHistory], error) {
	now := time.Now()
	from, until, err := parameters.parsePeriod(now)
	if err != nil {
		return nil, err
	}
	filter.From, filter.Until = from.UnixMicro(), until.UnixMicro()
	result, err := s.readStore(ctx, caller, &wire.Read{Query: &wire.Read_CapHistory{CapHistory: filter}})
	if err != nil {
		return nil, err
	}
	intervals, err := caphistory.BuildTimeline(filter, result.CapHistory.GetRecords(), now.UnixMicro())
	if err != nil {
		return nil, newFieldProblem(http.StatusUnprocessableEntity, "from", parameters.From, "%v; choose a shorter period or one depot", err)
	}
	return &output[client.CapHistory]{client.CapHistory{
		From: time.UnixMicro(filter.From).UTC(), Until: time.UnixMicro(filter.Until).UTC(), Intervals: convertAll(intervals, convertCapInterval),
	}}, nil
}

type csvOutput struct {
	ContentType string `header:"Content-Type"`
	Body        []byte
}

func convertToCSV[Input any](getHistory func(context.Context, *wire.Token, *Input) (*output[client.CapHistory], error)) func(context.Context, *wire.Token, *Input) (*csvOutput, error) {
	return func(ctx context.Context, caller *wire.Token, input *Input) (*csvOutput, error) {
		history, err := getHistory(ctx, caller, input)
		if err != nil {
			return nil, err
		}
		var text bytes.Buffer
		err = history.Body.WriteCSV(&text)
		return &csvOutput{"text/csv; charset=utf-8", text.Bytes()}, err
	}
}
