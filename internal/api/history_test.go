package api

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

var historyStart = time.Now().Add(-60 * 24 * time.Hour).Truncate(time.Hour).UTC()

// storedHistory builds the store's answer for the fleet rule "curtail".
type storedHistory struct {
	depotCount int
	records    []*wire.CapRecord
}

func formatDepotID(index int) string { return fmt.Sprintf("d%03d", index) }

func getHistoryMicros(offset time.Duration) int64 { return historyStart.Add(offset).UnixMicro() }

// addPeriod adds a version of rule that is saved for 30 minutes from the hour with its number.
func (h *storedHistory) addPeriod(version uint64, rule *wire.Rule) {
	rule.Id, rule.Version, rule.Tier = "curtail", version, string(client.TierUtility)
	if rule.Scope == nil {
		rule.Scope = &wire.Scope{Fleet: true}
	}
	start := time.Duration(version) * time.Hour
	h.records = append(h.records, &wire.CapRecord{Period: &wire.CapPeriod{
		Rule: rule, Start: getHistoryMicros(start), End: getHistoryMicros(start + 30*time.Minute), FirstVersion: version, LastVersion: version, DepotIds: []string{formatDepotID(0)},
	}})
}

// addExcess takes start and end relative to the start of the version's period.
func (h *storedHistory) addExcess(depotID string, version uint64, start, end time.Duration, excess *wire.CapExcess) {
	offset := time.Duration(version) * time.Hour
	excess.RuleId, excess.FirstVersion, excess.Version, excess.IsContinuation = "curtail", version, version, start > 0
	excess.Start, excess.End = getHistoryMicros(offset+start), getHistoryMicros(offset+end)
	h.records = append(h.records, &wire.CapRecord{DepotId: depotID, Excess: excess})
}

func newCircuitExcess(excessAmps int32) *wire.CapExcess {
	return &wire.CapExcess{CircuitId: "main", CapAmps: 100, ExcessAmps: excessAmps}
}

// newCurtailments returns caps of 100 A that every depot exceeds for their first 10 ms.
func newCurtailments(count uint64, depotCount int) *storedHistory {
	h := &storedHistory{depotCount: depotCount}
	for version := uint64(1); version <= count; version++ {
		h.addPeriod(version, &wire.Rule{MaxAmps: new(int32(100))})
		for index := range depotCount {
			h.addExcess(formatDepotID(index), version, 0, 10*time.Millisecond, newCircuitExcess(300))
		}
	}
	return h
}

func newHistoryFixture(t *testing.T, h *storedHistory) *fixture {
	for index := range h.depotCount {
		h.records = append(h.records, &wire.CapRecord{DepotId: formatDepotID(index), Span: &wire.DepotSpan{Start: 1}})
	}
	result := new(wire.CapHistoryResult)
	for _, record := range h.records {
		data, err := record.MarshalVT()
		require.NoError(t, err)
		result.Records = append(result.Records, data)
	}
	f := newFixture(t)
	f.store.setFaults(storeFaults{readResult: &wire.ReadResult{CapHistory: result}})
	return f
}

func (f *fixture) getHistory(filter client.HistoryFilter) *client.CapHistory {
	filter.Rule = "curtail"
	history, err := f.admin.GetCapHistory(f.t.Context(), filter)
	require.NoError(f.t, err)
	return history
}

func TestSummaryFindsTheLongestExcessesBeyondThePage(t *testing.T) {
	t.Parallel()
	h := newCurtailments(2, 400)
	// The amount of this excess changes twice, and each part is shorter than the other depots' excesses.
	h.addExcess("d007", 1, 10*time.Millisecond, 20*time.Second, newCircuitExcess(160))
	h.addExcess("d007", 1, 20*time.Second, 26*time.Second, newCircuitExcess(30))
	for index := range 11 {
		h.addExcess(formatDepotID(100+index), 1, time.Minute, time.Minute+21*time.Second, newCircuitExcess(5))
	}
	h.records = append(h.records,
		&wire.CapRecord{DepotId: "d009", Gap: &wire.CapGap{Cause: wire.CapGap_CAUSE_NO_OWNER, Start: getHistoryMicros(70 * time.Minute), End: getHistoryMicros(71 * time.Minute)}},
		&wire.CapRecord{Gap: &wire.CapGap{Cause: wire.CapGap_CAUSE_RESTORED, Start: getHistoryMicros(0), End: getHistoryMicros(5 * time.Minute)}})
	summary := newHistoryFixture(t, h).getHistory(client.HistoryFilter{State: client.CapEnforced, Limit: 1}).Summary
	assert.Equal(t, []string{
		"Active: 1 rule in 400 depots, covering 1h0m0s.",
		"Exceeded for a second or more: 12 times in 12 depots, covering 47s.",
		"Not known: 1 gap in 1 depot, covering 1m0s.",
		"Records are missing, so rules or excesses may be missing too: 1 gap, covering 5m0s.",
		"Exceeded for less than a second, as most new caps are until the chargers confirm: 799 times in 400 depots, covering 20ms.",
	}, summary.Text)
	require.Len(t, summary.LongestExcesses, 10)
	longest := summary.LongestExcesses[0]
	assert.Equal(t, []any{"d007", 26 * time.Second}, []any{longest.Depot, longest.End.Sub(longest.Start)})
	assert.Equal(t, "Up to 400 A against 100 A on circuit main. For 19.99s of this time: Up to 260 A against 100 A on circuit main.", longest.Detail)
}

func TestSummaryCountsTheExcessOfATotalOnce(t *testing.T) {
	t.Parallel()
	h := &storedHistory{depotCount: 400}
	h.addPeriod(1, &wire.Rule{TotalMaxWatts: new(int32(5_000_000))})
	h.addExcess("", 1, time.Minute, 2*time.Minute, &wire.CapExcess{Total: &wire.TotalExcess{IsInWatts: true, Cap: 5_000_000, Excess: 1000}})
	f := newHistoryFixture(t, h)
	summary := f.getHistory(client.HistoryFilter{}).Summary
	assert.Equal(t, client.CapExtent{Count: 1, Seconds: 60}, summary.LastingExcesses)
	require.Len(t, summary.LongestExcesses, 1)
	assert.Empty(t, summary.LongestExcesses[0].Depot)
	assert.Equal(t, []string{"Active: 1 rule in 400 depots, covering 28m0s.", "Enforced for all of that time."},
		f.getHistory(client.HistoryFilter{From: summary.LongestExcesses[0].End}).Summary.Text)
}

func TestHistoryPagesAddUpToTheExportInEveryOrder(t *testing.T) {
	t.Parallel()
	h := newCurtailments(3, 10)
	h.addExcess("d007", 2, time.Minute, 2*time.Minute, newCircuitExcess(160))
	f := newHistoryFixture(t, h)
	for order, expectedFirst := range map[client.HistoryOrder]string{client.OrderOldest: "d000 1", client.OrderLatest: "d009 3", client.OrderLongest: "d007 2"} {
		filter := client.HistoryFilter{Rule: "curtail", State: client.CapExceeded, Order: order}
		export := f.getHistory(filter)
		require.Len(t, export.Intervals, 31)
		assert.Equal(t, expectedFirst, fmt.Sprint(export.Intervals[0].Depot, " ", export.Intervals[0].Version))
		var expectedCSV, actualCSV bytes.Buffer
		require.NoError(t, export.WriteCSV(&expectedCSV))
		require.NoError(t, f.admin.DownloadCapHistoryCSV(t.Context(), filter, &actualCSV))
		assert.Equal(t, expectedCSV.String(), actualCSV.String())

		var paged []client.CapInterval
		for filter.Limit = 7; filter.Offset < 40; filter.Offset += filter.Limit {
			page := f.getHistory(filter)
			assert.Equal(t, 31, page.IntervalCount)
			paged = append(paged, page.Intervals...)
		}
		assert.Equal(t, export.Intervals, paged)
	}
	for _, query := range []string{"limit=1001", "offset=-1", "order=random", "state=ok", "from=2027-01-07"} {
		assert.Equal(t, http.StatusUnprocessableEntity, f.send(token.RoleViewer, "GET /v1/rules/curtail/history.csv?"+query, "").status, query)
	}
}

func TestHistoryStatesAnExcessInTheUnitOfItsCapAndWithItsBaseLoad(t *testing.T) {
	t.Parallel()
	watts := new(int32(100_000)) // This is 144 A at 230 V.
	cases := []struct {
		rule     *wire.Rule
		excess   *wire.CapExcess
		expected []string
	}{
		{&wire.Rule{MaxWatts: watts}, &wire.CapExcess{CircuitId: "main", CapAmps: 144, ExcessAmps: 56, Voltage: 230},
			[]string{"100000", "38000", "W", "Up to 138000 W against 100000 W on circuit main."}},
		{&wire.Rule{MaxWatts: watts, Scope: &wire.Scope{Charger: "a"}}, &wire.CapExcess{CapAmps: 144, ExcessAmps: 1, Voltage: 230},
			[]string{"100000", "50", "W", "Up to 100050 W against 100000 W on the charger."}},
		{&wire.Rule{MaxWatts: watts, MaxAmps: new(int32(100))}, &wire.CapExcess{CircuitId: "main", CapAmps: 100, ExcessAmps: 20, Voltage: 230},
			[]string{"100", "20", "A", "Up to 120 A against 100 A on circuit main."}},
		{&wire.Rule{MaxAmps: new(int32(100))}, &wire.CapExcess{CircuitId: "main", CapAmps: 100, ExcessAmps: 50, BaseLoadAmps: 150, BaseLoadSource: "maximum"},
			[]string{"100", "50", "A", "Up to 150 A against 100 A on circuit main. The assumed base load of 150 A alone is above the cap."}},
		{&wire.Rule{MaxAmps: new(int32(100))}, &wire.CapExcess{
			CircuitId: "main", CapAmps: 100, ExcessAmps: 12, BaseLoadAmps: 80, BaseLoadSource: "reading", Chargers: []*wire.ExcessCharger{{Id: "a", ExposureAmps: 32, Reason: "settling"}},
		}, []string{"100", "12", "A", "Up to 112 A against 100 A on circuit main. That includes the measured base load of 80 A. Not cut: a (32 A, settling)."}},
		// A record of format version 2 has no voltage.
		{&wire.Rule{MaxWatts: watts}, &wire.CapExcess{CircuitId: "main", CapAmps: 144, ExcessAmps: 56},
			[]string{"144", "56", "A", "Up to 200 A against 144 A on circuit main."}},
	}
	h := &storedHistory{depotCount: 1}
	for index, testCase := range cases {
		h.addPeriod(uint64(index+1), testCase.rule)
		h.addExcess("d000", uint64(index+1), 0, time.Minute, testCase.excess)
	}
	response := newHistoryFixture(t, h).send(token.RoleViewer, "GET /v1/rules/curtail/history.csv?state=exceeded", "")
	assert.Equal(t, "text/csv; charset=utf-8", response.header.Get("Content-Type"))
	rows, err := csv.NewReader(bytes.NewBufferString(response.body)).ReadAll()
	require.NoError(t, err)
	for index, testCase := range cases {
		actual := convertAll([]string{"exceeded_cap", "excess", "unit", "detail"}, func(column string) string { return rows[index+1][slices.Index(rows[0], column)] })
		assert.Equal(t, testCase.expected, actual)
	}
}

func measureHeapBytes() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// This test measures the heap of the process, so it is not parallel.
func TestStalledExportsDoNotHoldTheirResponses(t *testing.T) {
	const curtailmentCount, depotCount = 50, 400
	h := &storedHistory{depotCount: depotCount}
	for version := range uint64(curtailmentCount) {
		h.addPeriod(version+1, &wire.Rule{MaxAmps: new(int32(100)), Reason: strings.Repeat("x", 1000)})
	}
	f := newHistoryFixture(t, h)
	for _, name := range []string{"history", "history.csv"} {
		heapBytesBefore := measureHeapBytes()
		connection := f.openStalledRequest(token.RoleViewer, "GET /v1/rules/curtail/"+name, "0")
		statusLine, err := bufio.NewReader(connection).ReadString('\n')
		require.NoError(t, err)
		require.Contains(t, statusLine, "200")
		// Until the socket's buffers are full, the export allocates during each collection, and that garbage counts.
		heapBytes := measureHeapBytes()
		for range 20 {
			time.Sleep(10 * time.Millisecond)
			heapBytes = min(heapBytes, measureHeapBytes())
		}
		// The response has over 1,000 bytes for each interval.
		assert.Less(t, heapBytes-heapBytesBefore, int64(200*curtailmentCount*depotCount), name)
	}
	assert.Equal(t, curtailmentCount*depotCount, f.getHistory(client.HistoryFilter{Limit: 1}).IntervalCount)
}

func TestHistoryWithTooManyIntervalsIsRefused(t *testing.T) {
	t.Parallel()
	h := &storedHistory{depotCount: 1001}
	for version := range uint64(1000) {
		h.addPeriod(version+1, new(wire.Rule))
	}
	response := newHistoryFixture(t, h).send(token.RoleViewer, "GET /v1/rules/curtail/history.csv", "")
	assert.Contains(t, response.decodeProblem(t).Detail, "exceeds 1000000 intervals; choose a shorter period or one depot")
}

func TestIntervalIsClippedOnlyIfItOutlastsThePeriod(t *testing.T) {
	t.Parallel()
	f := newHistoryFixture(t, newCurtailments(1, 1))
	capEnd := historyStart.Add(90 * time.Minute)
	for until, expected := range map[time.Time]bool{capEnd: false, capEnd.Add(-time.Second): true} {
		latest := f.getHistory(client.HistoryFilter{Until: until, Order: client.OrderLatest}).Intervals[0]
		assert.Equal(t, until, latest.End)
		assert.Equal(t, expected, latest.Clipped, until)
	}
}

func TestCSVCountsTheChargersThatItOmits(t *testing.T) {
	t.Parallel()
	h, excess := newCurtailments(1, 1), newCircuitExcess(50)
	excess.Chargers, excess.OmittedChargerCount = []*wire.ExcessCharger{{Id: "van-1"}}, 24
	h.addExcess(formatDepotID(0), 1, time.Minute, 2*time.Minute, excess)
	body := newHistoryFixture(t, h).send(token.RoleViewer, "GET /v1/rules/curtail/history.csv?order=longest&state=exceeded", "").body
	rows, err := csv.NewReader(strings.NewReader(body)).ReadAll()
	require.NoError(t, err)
	assert.Equal(t, "24", rows[1][slices.Index(rows[0], "omitted_charger_count")])
}

// The fixture validates the response against the OpenAPI document.
func TestEveryGapCauseHasANameInTheOpenAPIDocument(t *testing.T) {
	t.Parallel()
	h := newCurtailments(1, 1)
	causeCount := len(wire.CapGap_Cause_name) - 1
	for number := 1; number <= causeCount; number++ {
		start := time.Hour + time.Duration(number)*time.Minute
		gap := &wire.CapGap{Cause: wire.CapGap_Cause(number), Start: getHistoryMicros(start), End: getHistoryMicros(start + time.Second)}
		h.records = append(h.records, &wire.CapRecord{DepotId: formatDepotID(0), Gap: gap})
	}
	gaps := newHistoryFixture(t, h).getHistory(client.HistoryFilter{State: client.CapGap}).Intervals
	require.Len(t, gaps, causeCount)
	for _, gap := range gaps {
		assert.NotEmpty(t, gap.GapCause)
	}
}

func TestEmptyHistorySaysThatTheLastSecondsAreNotOnRecord(t *testing.T) {
	t.Parallel()
	f := newHistoryFixture(t, &storedHistory{})
	assert.Contains(t, f.getHistory(client.HistoryFilter{}).Summary.Text[1], "once its controller has reported")
	assert.Len(t, f.getHistory(client.HistoryFilter{Until: historyStart}).Summary.Text, 1)
}
