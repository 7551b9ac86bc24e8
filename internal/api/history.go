package api

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"reflect"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/veltra-depots/ampgrant/internal/common/core/caphistory"
	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/fair"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	defaultHistoryPeriod = 90 * 24 * time.Hour
	// capRecordExpansion is the memory of decoded cap records for each encoded byte.
	capRecordExpansion = 6
)

// newTimelineLimiter bounds the timelines that are built at once. Their memory cannot be
// reserved ahead, since the one record of a daily rule can make a million intervals.
func newTimelineLimiter() *fair.Limiter {
	return fair.NewLimiter(fair.Config{SlotCount: 2, Share: 0.1, Burst: time.Second, MaxDelay: pacingTimeout / 2})
}

func (s *server) registerHistoryOperations(r *router) {
	historyType := reflect.TypeFor[client.CapHistory]()
	register(r, operation{
		id: "get-rule-history", route: "GET /v1/rules/{id}/history", summary: "Get when and where a rule was enforced or exceeded", streamedType: historyType,
	}, newHistoryHandler[ruleHistoryInput](s, writeHistoryJSON))
	register(r, operation{
		id: "get-depot-history", route: "GET /v1/depots/{id}/history", summary: "Get the history of all caps of a depot", streamedType: historyType,
	}, newHistoryHandler[HistoryParameters](s, writeHistoryJSON))
	register(r, operation{
		id: "get-rule-history-csv", route: "GET /v1/rules/{id}/history.csv", summary: "Get a rule's history as CSV", fileType: csvContentType,
	}, newHistoryHandler[ruleHistoryInput](s, writeHistoryCSV))
	register(r, operation{
		id: "get-depot-history-csv", route: "GET /v1/depots/{id}/history.csv", summary: "Get a depot's history as CSV", fileType: csvContentType,
	}, newHistoryHandler[HistoryParameters](s, writeHistoryCSV))
	register(r, operation{id: "list-shortfalls", route: "GET /v1/shortfalls", summary: "List the vehicles that were below their demand for longest in a night"}, s.listShortfalls)
}

// HistoryParameters select a rule or depot, a period, and a page of its intervals.
type HistoryParameters struct {
	ID     string              `path:"id" maxLength:"128"`
	From   string              `query:"from" doc:"RFC 3339. The default is 90 days before until."`
	Until  string              `query:"until" doc:"RFC 3339. The default is now."`
	State  client.CapState     `query:"state" enum:"enforced,exceeded,briefly_exceeded,gap" doc:"Only the intervals with this state. The summary covers all."`
	Order  client.HistoryOrder `query:"order" enum:"oldest,latest,longest" default:"oldest" doc:"Which interval comes first"`
	Offset int                 `query:"offset" minimum:"0" doc:"The number of intervals to skip. Pass the from and until of the first page with it."`
	Limit  int                 `query:"limit" minimum:"1" maximum:"1000" doc:"The page size. The default is all intervals."`
}

type ruleHistoryInput struct {
	HistoryParameters
	Depot string `query:"depot" maxLength:"128" doc:"Only the intervals of this depot"`
}

type historyInput interface {
	getSelection() (*HistoryParameters, *wire.CapHistoryFilter)
}

func (i ruleHistoryInput) getSelection() (*HistoryParameters, *wire.CapHistoryFilter) {
	return &i.HistoryParameters, &wire.CapHistoryFilter{RuleId: i.ID, DepotId: i.Depot}
}

func (p HistoryParameters) getSelection() (*HistoryParameters, *wire.CapHistoryFilter) {
	return &p, &wire.CapHistoryFilter{DepotId: p.ID}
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

func (p HistoryParameters) parsePeriod(now time.Time) (from, until time.Time, err error) {
	if until, err = parseTimeParameter("until", p.Until, now); err != nil {
		return from, until, err
	}
	if until.After(now) {
		until = now
	}
	if from, err = parseTimeParameter("from", p.From, until.Add(-defaultHistoryPeriod)); err != nil {
		return from, until, err
	}
	if from.Before(time.Time{}) {
		from = time.Time{} // An earlier year may not be encodable.
	}
	if !from.Before(until) {
		return from, until, newFieldProblem(http.StatusUnprocessableEntity, "from", p.From, "must be in the past and before until, %s", until.Format(time.RFC3339))
	}
	return from, until, nil
}

func newHistoryHandler[Input historyInput](s *server, writePage func(huma.Context, *historyPage) error) func(context.Context, *wire.Token, *Input) (*huma.StreamResponse, error) {
	return func(ctx context.Context, caller *wire.Token, input *Input) (*huma.StreamResponse, error) {
		parameters, filter := (*input).getSelection()
		page, err := s.readHistory(ctx, caller, parameters, filter)
		if err != nil {
			return nil, err
		}
		// After a failed write the response lacks its last chunk, so the client gets an error too.
		return &huma.StreamResponse{Body: func(response huma.Context) { _ = writePage(response, page) }}, nil
	}
}

func (s *server) readHistory(ctx context.Context, caller *wire.Token, parameters *HistoryParameters, filter *wire.CapHistoryFilter) (*historyPage, error) {
	now := time.Now()
	from, until, err := parameters.parsePeriod(now)
	if err != nil {
		return nil, err
	}
	filter.From, filter.Until = from.UnixMicro(), until.UnixMicro()
	records, err := s.readCapRecords(ctx, caller, filter)
	if err != nil {
		return nil, err
	}
	waitCtx, cancel := context.WithTimeout(ctx, pacingTimeout)
	defer cancel()
	release, err := s.timelines.Acquire(waitCtx, caller.Id)
	if err != nil {
		return nil, newPacingProblem(caller)
	}
	defer release()
	intervals, err := caphistory.BuildTimeline(filter, records, now.UnixMicro())
	if errors.Is(err, caphistory.ErrTooManyIntervals) {
		return nil, newFieldProblem(http.StatusUnprocessableEntity, "from", parameters.From, "%v; choose a shorter period or one depot", err)
	} else if err != nil {
		return nil, err
	}
	page := &historyPage{head: client.CapHistory{
		From: time.UnixMicro(filter.From).UTC(), Until: time.UnixMicro(filter.Until).UTC(), Summary: summarizeHistory(intervals), Intervals: []client.CapInterval{},
	}}
	if summary := &page.head.Summary; summary.RuleCount == 0 && now.Sub(until) < caphistory.MaxReportDelay {
		summary.Text = append(summary.Text, "A cap that has started in the last seconds appears once its controller has reported.")
	}
	page.intervals, page.head.IntervalCount = parameters.selectPage(intervals)
	return page, reserveMemory(ctx, cap(page.intervals)*int(reflect.TypeFor[caphistory.Interval]().Size()))
}

// readCapRecords reserves less memory than readStore, which assumes that the whole
// response is held at once. One export would otherwise refuse its token's other reads.
func (s *server) readCapRecords(ctx context.Context, caller *wire.Token, filter *wire.CapHistoryFilter) ([][]byte, error) {
	releaseToMark := markMemory(ctx)
	result, err := s.readStore(ctx, caller, &wire.Read{Query: &wire.Read_CapHistory{CapHistory: filter}})
	if err != nil {
		return nil, err
	}
	releaseToMark()
	return result.CapHistory.GetRecords(), reserveMemory(ctx, capRecordExpansion*result.SizeVT())
}

// selectPage modifies intervals. With a limit, the page does not keep the others in memory.
func (p HistoryParameters) selectPage(intervals []caphistory.Interval) (page []caphistory.Interval, matchCount int) {
	if p.State != "" {
		intervals = slices.DeleteFunc(intervals, func(interval caphistory.Interval) bool { return getCapState(&interval) != p.State })
	}
	switch p.Order {
	case client.OrderOldest:
	case client.OrderLatest:
		slices.Reverse(intervals)
	case client.OrderLongest:
		slices.SortStableFunc(intervals, func(a, b caphistory.Interval) int { return cmp.Compare(b.End-b.Start, a.End-a.Start) })
	}
	page = intervals[min(p.Offset, len(intervals)):]
	if p.Limit != 0 {
		page = append([]caphistory.Interval(nil), page[:min(p.Limit, len(page))]...)
	}
	return page, len(intervals)
}
