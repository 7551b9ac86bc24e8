package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"
)

// The checks. docs/promises.md says which promise each belongs to.
const (
	checkRating       = "P1 rating"
	checkEnforcedCap  = "P1 enforced cap"
	checkDraining     = "P1 draining"
	checkSingleDevice = "P1 single device"
	checkRead         = "P2 linearizable read"
	checkWriteOrder   = "P2 write order"
	checkCondition    = "P2 If-Match"
	checkAtMostOnce   = "P2 at most once"
	checkAuditTrail   = "P2 audit trail"
	checkMinority     = "P2 no answer from a minority"
	checkRefusalTime  = "P2 refusal within 5 s"
	checkVersionOrder = "P3 version order"
	checkConvergence  = "P4 convergence"
	checkLatency      = "P4 p99 within 1 s"
	checkLease        = "P5 lease"
	checkRenewal      = "P5 no renewal without a majority"
	checkGrant        = "grant within configuration"
	checkExpiry       = "no expiry on a working link"
	checkHeartbeat    = "heartbeat within 4.5 s"
	checkBackpressure = "429 only for routine writes"
	checkTier         = "tier of the token"
	checkStatusCode   = "documented status code"
	checkRecovery     = "no crash, and recovery"
)

const (
	never             = time.Duration(math.MaxInt64)
	maxPrintedCount   = 5
	maxRefusalTime    = 5 * time.Second
	maxP99Convergence = time.Second
	// maxSilence is the heartbeat period of 3 s, the 1 s by which a gateway may be late, and 0.5 s for delivery.
	maxSilence = 4500 * time.Millisecond
)

// report counts how often each check was evaluated, so that a vacuous pass is visible.
type report struct {
	counts     map[string]int
	violations map[string][]string
	notes      []string
}

// require evaluates a check. The arguments describe a violation.
func (r *report) require(isSatisfied bool, check string, at time.Duration, format string, arguments ...any) {
	r.counts[check]++
	if !isSatisfied {
		r.violations[check] = append(r.violations[check], fmt.Sprintf("at %.6f s: ", at.Seconds())+fmt.Sprintf(format, arguments...))
	}
}

func (r *report) String() string {
	lines := []string{fmt.Sprintf("%-36s %10s %10s", "check", "evaluated", "violated")}
	for _, check := range slices.Sorted(maps.Keys(r.counts)) {
		violations := r.violations[check]
		lines = append(lines, fmt.Sprintf("%-36s %10d %10d", check, r.counts[check], len(violations)))
		for _, violation := range violations[:min(len(violations), maxPrintedCount)] {
			lines = append(lines, "    "+violation)
		}
	}
	return strings.Join(append(lines, r.notes...), "\n") + "\n"
}

// exchange is one attempt and its response.
type exchange struct {
	*request
	response              *response
	sendTime, receiveTime time.Duration
	// floor is the highest version that any client had seen by sendTime.
	floor uint64
}

// write is the set of attempts with one idempotency key.
type write struct {
	// exchange is the first attempt.
	*exchange
	// version is 0 if no attempt succeeded.
	version uint64
}

type interval struct{ start, end time.Duration }

// history is a record with its requests and responses paired.
type history struct {
	*report
	events    []*event
	exchanges map[int64]*exchange
	writes    map[string]*write
	// savedWrites and topologies are in version order.
	savedWrites []*write
	topologies  []*topology
	// outages are the intervals in which a majority of the stores was down.
	outages []interval
	// areOutagesKnown is false if another program injected the faults.
	areOutagesKnown bool
}

func checkRecord(events []*event) *report {
	h := &history{
		report: &report{counts: map[string]int{}, violations: map[string][]string{}},
		events: events, exchanges: map[int64]*exchange{}, writes: map[string]*write{},
	}
	h.checkMarkers()
	h.pairExchanges()
	h.checkStore()
	if len(h.topologies) > 0 {
		h.checkDevices()
	}
	return h.report
}

func (h *history) checkMarkers() {
	counts := map[string]int{}
	lossTime := never
	for _, e := range h.events {
		counts[e.Marker]++
		switch e.Marker {
		case markerFailure:
			h.require(false, checkRecovery, e.Time, "%s", e.Text)
		case markerMajorityLost:
			lossTime = e.Time
		case markerMajorityRestored:
			if lossTime != never {
				h.outages, lossTime = append(h.outages, interval{lossTime, e.Time}), never
			}
		}
	}
	h.areOutagesKnown = counts[markerMajorityRestored] > 0
	endTime := h.events[len(h.events)-1].Time
	h.require(counts[markerHealthy] == 1 && counts[markerEnd] == 1, checkRecovery, endTime, "the record has no complete healthy phase")
	h.notes = append(h.notes, fmt.Sprintf("%d events in %.0f s; %d faults injected by the recorder", len(h.events), endTime.Seconds(), counts[markerFault]))
}

func (h *history) pairExchanges() {
	var floor uint64
	codeCounts := map[int]int{}
	for _, e := range h.events {
		if e.Request != nil {
			x := &exchange{request: e.Request, response: &response{}, sendTime: e.Time, receiveTime: never, floor: floor}
			h.exchanges[e.Attempt] = x
			if x.IdempotencyKey != "" && h.writes[x.IdempotencyKey] == nil {
				h.writes[x.IdempotencyKey] = &write{exchange: x}
			}
		} else if e.Response != nil {
			x := h.exchanges[e.Attempt]
			x.response, x.receiveTime = e.Response, e.Time
			floor = max(floor, e.Response.Version, e.Response.Revision)
			if e.Response.Rule != nil {
				floor = max(floor, e.Response.Rule.Version)
			}
			if w := h.writes[x.IdempotencyKey]; w != nil {
				codeCounts[e.Response.Code]++
				h.addWriteResponse(w, x)
			}
		}
	}
	slices.SortStableFunc(h.savedWrites, func(a, b *write) int { return cmp.Compare(a.version, b.version) })
	for _, w := range h.savedWrites {
		if w.Topology != nil {
			h.topologies = append(h.topologies, newTopology(w))
		}
	}
	h.notes = append(h.notes, fmt.Sprintf("%d saved writes, %d of them topologies; write attempts by status code: %v", len(h.savedWrites), len(h.topologies), codeCounts))
}

func (h *history) addWriteResponse(w *write, x *exchange) {
	switch {
	case w.version != 0 && !x.response.isRetryable():
		h.require(x.response.Version == w.version, checkAtMostOnce, x.receiveTime,
			"%s got version %d, and its repeat code %d with version %d", w.IdempotencyKey, w.version, x.response.Code, x.response.Version)
	case x.response.isSuccess() && x.response.Version != 0:
		w.version = x.response.Version
		h.savedWrites = append(h.savedWrites, w)
	}
}

// findOutage returns the outage that includes the time at.
func (h *history) findOutage(at time.Duration) (interval, bool) {
	index := slices.IndexFunc(h.outages, func(outage interval) bool { return outage.start < at && at < outage.end })
	if index < 0 {
		return interval{}, false
	}
	return h.outages[index], true
}

// checkResponseCode checks what the status code alone can show.
func (h *history) checkResponseCode(x *exchange) {
	code := x.response.Code
	isAuthorized := x.Batch == nil || x.Role == "admin" || !slices.ContainsFunc(x.Batch.Put, func(r rule) bool { return r.Tier != x.Role })
	if !isAuthorized {
		h.require(code == http.StatusForbidden || x.response.isRetryable(), checkTier, x.receiveTime, "%s %s with the %s token got %d", x.Method, x.Path, x.Role, code)
		return
	}
	isExpected := x.response.isSuccess() || x.response.isRetryable() || x.isConditionFailure() || code == http.StatusNotFound && x.Kind == kindRuleRead
	h.require(isExpected, checkStatusCode, x.receiveTime, "%s %s got %d: %s", x.Method, x.Path, code, x.response.Detail)
	h.checkBackpressure(x)

	outage, isDuringOutage := h.findOutage(x.sendTime)
	if !isDuringOutage || x.Kind == kindDepotStatus {
		return
	}
	if x.receiveTime < outage.end {
		h.require(x.response.isRetryable(), checkMinority, x.receiveTime, "%s %s got %d", x.Method, x.Path, code)
	}
	if x.IdempotencyKey != "" && x.sendTime+maxRefusalTime < outage.end {
		h.require(x.receiveTime-x.sendTime <= maxRefusalTime, checkRefusalTime, x.sendTime, "%s %s took %v", x.Method, x.Path, x.receiveTime-x.sendTime)
	}
}

// checkBackpressure requires that no safety write gets a 429, and that each 429 has a Retry-After header.
func (h *history) checkBackpressure(x *exchange) {
	isShed := x.response.Code == http.StatusTooManyRequests
	isSafety := x.Batch != nil && (x.Role == "safety" || slices.ContainsFunc(x.Batch.Put, func(r rule) bool { return r.Tier == "safety" }))
	if isShed || isSafety {
		h.require(!isShed || !isSafety && x.response.RetryAfter != "", checkBackpressure, x.receiveTime,
			"%s %s with the %s token got 429 and Retry-After %q", x.Method, x.Path, x.Role, x.response.RetryAfter)
	}
}

func (x *exchange) isConditionFailure() bool {
	return x.Batch != nil && len(x.Batch.IfVersions) > 0 &&
		(x.response.Code == http.StatusPreconditionFailed || x.response.Code == http.StatusNotFound && len(x.Batch.Delete) > 0)
}
