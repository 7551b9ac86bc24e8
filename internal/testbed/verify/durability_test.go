package verify

import (
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
)

// The caps in this file are above the rating, so they change no target.

func TestDurability(t *testing.T) {
	lost := []string{"read_back", "linearizability"}
	listRules := func(s *scenario, query, response string) {
		s.recordRequest(http.MethodGet, "/v1/rules"+query, "", http.StatusOK, response)
	}
	runPromiseCases(t, []promiseCase{
		{name: "writes are read back", record: func(s *scenario) {
			s.getMissingRule("r")
			s.putRule("r", formatCap(50))
			s.getRule("r", 2, formatCap(50))
			s.recordWrite(http.MethodDelete, "/v1/rules/r", "")
			s.getMissingRule("r")
		}},
		{name: "acknowledged write is missing", record: func(s *scenario) {
			s.putRule("r", formatCap(50))
			s.getMissingRule("r")
		}, expectedChecks: lost, expectedMessage: "rule r was saved with version 2"},
		{name: "read returns an old version", record: func(s *scenario) {
			s.putRule("r", formatCap(50))
			s.putRule("r", formatCap(60))
			s.getRule("r", 2, formatCap(50))
		}, expectedChecks: lost},
		{name: "deleted rule returns", record: func(s *scenario) {
			s.putRule("r", formatCap(50))
			s.recordWrite(http.MethodDelete, "/v1/rules/r", "")
			s.getRule("r", 2, formatCap(50))
		}, expectedChecks: lost},
		{name: "read returns other content", record: func(s *scenario) {
			s.putRule("r", formatCap(50))
			s.getRule("r", 2, formatCap(51))
		}, expectedChecks: []string{"read_content"}},
		{name: "pages list every rule", record: func(s *scenario) {
			s.putRule("q", formatCap(50))
			s.putRule("r", formatCap(60))
			listRules(s, "?limit=1", `{"rules": [`+formatSavedRule("q", 2, formatCap(50))+`], "next_after": "q"}`)
			listRules(s, "?limit=1&after=q", `{"rules": [`+formatSavedRule("r", 3, formatCap(60))+`]}`)
			listRules(s, "?tier=operator", `{"rules": []}`)
		}},
		{name: "page lacks half of a batch", record: func(s *scenario) {
			s.recordWrite(http.MethodPost, batchPath, `{"put": [`+formatSavedRule("q", 0, formatCap(50))+`,`+formatSavedRule("r", 0, formatCap(60))+`]}`)
			listRules(s, "", `{"rules": [`+formatSavedRule("q", 2, formatCap(50))+`]}`)
		}, expectedChecks: lost, expectedMessage: "rule r "},
		{name: "refused write appears", record: func(s *scenario) {
			s.recordRequest(http.MethodPut, "/v1/rules/r", formatCap(50), http.StatusServiceUnavailable, "{}")
			s.getRule("r", 7, formatCap(50))
		}, expectedChecks: []string{"refused_writes", "linearizability"}},
		{name: "invalid write is refused", record: func(s *scenario) {
			s.recordRequest(http.MethodPut, "/v1/rules/r", "{", http.StatusBadRequest, "{}")
			s.getMissingRule("r")
		}},
		{name: "rule appears that nobody wrote", record: func(s *scenario) {
			s.putRule("r", formatCap(50))
			s.getRule("q", 7, formatCap(50))
		}, expectedChecks: []string{"read_content", "linearizability"}},
		{name: "rule precedes the history", record: func(s *scenario) {
			s.getRule("r", 1, formatCap(50))
			s.putRule("r", formatCap(60))
		}},
		{name: "version is given twice", record: func(s *scenario) {
			s.putRule("q", formatCap(50))
			s.version--
			s.putRule("r", formatCap(50))
		}, expectedChecks: []string{"version_order"}, expectedMessage: "version 2 was given to both"},
		{name: "later write gets a lower version", record: func(s *scenario) {
			s.version = 9
			s.putRule("q", formatCap(50))
			s.version = 5
			s.putRule("r", formatCap(50))
		}, expectedChecks: []string{"version_order"}},
		{name: "If-Match is ignored", record: func(s *scenario) {
			s.putRule("r", formatCap(50))
			s.putRule("r", formatCap(60))
			s.recordRequestSince(s.elapsed, &historypb.Request{
				Method: http.MethodPut, Path: "/v1/rules/r", Body: []byte(formatCap(70)), IfMatch: `"2"`,
				StatusCode: http.StatusOK, ResponseBody: []byte(formatVersion(4)),
			})
		}, expectedChecks: []string{"linearizability"}},
		{name: "reads go back during a slow write", record: func(s *scenario) {
			s.putRule("r", formatCap(50))
			sent := s.elapsed
			s.getRule("r", 3, formatCap(60))
			s.getRule("r", 2, formatCap(50))
			s.recordRequestSince(sent, newPut("r", formatCap(60), 3))
		}, expectedChecks: []string{"linearizability"}},
	})
}

func newPut(id, body string, version uint64) *historypb.Request {
	return &historypb.Request{
		Method: http.MethodPut, Path: "/v1/rules/" + id, Body: []byte(body), StatusCode: http.StatusOK, ResponseBody: []byte(formatVersion(version)),
	}
}

func TestUnknownOutcomes(t *testing.T) {
	putWithTimeout := func(s *scenario) {
		s.putRule("r", formatCap(50))
		s.recordRequest(http.MethodPut, "/v1/rules/r", formatCap(60), http.StatusGatewayTimeout, "{}")
	}
	runPromiseCases(t, []promiseCase{
		{name: "write did not happen", record: func(s *scenario) {
			putWithTimeout(s)
			s.getRule("r", 2, formatCap(50))
		}},
		{name: "write happens late", record: func(s *scenario) {
			putWithTimeout(s)
			s.getRule("r", 2, formatCap(50))
			s.getRule("r", 5, formatCap(60))
		}},
		{name: "write is seen and then lost", record: func(s *scenario) {
			putWithTimeout(s)
			s.getRule("r", 5, formatCap(60))
			s.getRule("r", 2, formatCap(50))
		}, expectedChecks: []string{"read_back", "linearizability"}},
		{name: "write happens twice", record: func(s *scenario) {
			putWithTimeout(s)
			s.getRule("r", 5, formatCap(60))
			s.getRule("r", 6, formatCap(60))
		}, expectedChecks: []string{"read_content", "linearizability"}},
		{name: "delete happened", record: func(s *scenario) {
			s.cutNorth(20, 0)
			s.recordRequest(http.MethodDelete, "/v1/rules/cap", "", 0, "")
			s.setLimit("a", 20)
			s.setLimit("b", 20)
			s.getMissingRule("cap")
			s.advance(10 * time.Second)
		}},
	})
}

func TestLinearizabilityWithManyConcurrentWrites(t *testing.T) {
	const roundCount, concurrency = 20, 300
	s := newScenario(t)
	for range roundCount {
		s.advance(time.Millisecond)
		sent := s.elapsed
		for i := range uint64(concurrency) {
			s.recordRequestSince(sent, newPut("r", formatCap(50), s.version+concurrency-i))
		}
		s.version += concurrency
	}
	s.getRule("r", s.version, formatCap(50))
	report := s.finish(Options{})
	assertViolatedChecks(t, report)
	assert.Equal(t, roundCount*concurrency+1, report.Promises["P2"].Checks["linearizability"].CheckedCount)
	assert.Equal(t, roundCount*concurrency, report.Promises["P2"].Checks["read_back"].CheckedCount)
}
