package verify

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
)

const (
	rulesPath = "/v1/rules"
	batchPath = "/v1/rules:batch"
)

// outcome is what is known about a write.
type outcome uint8

const (
	outcomeUnknown outcome = iota
	outcomeRefused
	outcomeAcknowledged
	// outcomeObserved is a write without an acknowledgement that a read returned.
	outcomeObserved
)

// call is the timing of a request, on the client's clock.
type call struct{ sent, replied int64 }

// write is a request that puts or deletes rules atomically.
type write struct {
	call
	scheduled  int64
	outcome    outcome
	version    uint64
	operations []operation
	// waitsForEnforcement is set by ?wait=enforced, and isEnforced by its 200.
	waitsForEnforcement, isEnforced bool
	// saveWindow bounds the time of the commit, given the order of versions.
	saveWindow interval
}

// operation is the part of a write that concerns one rule.
type operation struct {
	write  *write
	ruleID string
	rule   *rule // nil for a delete
	// ifMatch is the version that the rule had to have, or 0.
	ifMatch uint64

	history *ruleHistory
	// position is the index in history.saved.
	position int
}

// read is the answer to a GET for one rule.
type read struct {
	call
	ruleID  string
	version uint64
	rule    *rule // nil if the rule does not exist
}

// page is a page of an unfiltered list. A rule whose id is above afterID, up to
// lastID, and not among listedIDs does not exist.
type page struct {
	call
	afterID, lastID string
	listedIDs       map[string]bool
}

// aboveAllIDs sorts after every valid id.
const aboveAllIDs = "\xff"

// callList has parsed requests.
type callList struct {
	writes []*write
	reads  []read
	pages  []page
	// topologyWrites has the accepted changes of the topology.
	topologyWrites []call
	readings       []reading
}

// addRequest ignores requests that say nothing about rules, readings or the topology.
func (l *callList) addRequest(event *historypb.Event, f *fleet) error {
	request := event.Request
	target, err := url.Parse(request.Path)
	if err != nil {
		return err
	}
	timing := call{request.SentUnixNanos, event.UnixNanos}
	if timing.sent <= 0 || timing.sent > timing.replied {
		return fmt.Errorf("sent_unix_nanos %d is not between 0 and the reply at %d", timing.sent, timing.replied)
	}
	ruleID, isRulePath := strings.CutPrefix(target.Path, rulesPath+"/")
	isRulePath = isRulePath && !strings.Contains(ruleID, "/")
	isGet, query := request.Method == http.MethodGet, target.Query()
	switch {
	case query.Get("dry_run") == "true":
	case isRulePath && request.StatusCode == http.StatusNotFound && (isGet || request.Method == http.MethodDelete):
		l.reads = append(l.reads, read{call: timing, ruleID: ruleID})
	case isGet && request.StatusCode != http.StatusOK:
	case isGet && isRulePath:
		return l.addRead(timing, ruleID, request.ResponseBody, f)
	case isGet && target.Path == rulesPath:
		return l.addPage(timing, query, request.ResponseBody, f)
	case isGet:
	case !isRulePath && strings.Contains(target.Path, "/circuits/") && strings.HasSuffix(target.Path, readingPathSuffix):
		return l.addReading(timing, target.Path, request, f)
	case isRulePath || target.Path == batchPath:
		return l.addWrite(timing, ruleID, query, request, f)
	case request.StatusCode == http.StatusOK && (target.Path == "/v1/topology" || strings.HasPrefix(target.Path, "/v1/depots/")):
		l.topologyWrites = append(l.topologyWrites, timing)
	}
	return nil
}

func (l *callList) addRead(timing call, ruleID string, body []byte, f *fleet) error {
	source := ruleJSON{ID: ruleID}
	if err := json.Unmarshal(body, &source); err != nil {
		return err
	}
	return l.addReturnedRule(timing, &source, f)
}

func (l *callList) addReturnedRule(timing call, source *ruleJSON, f *fleet) error {
	content, err := newRule(source, f)
	if err != nil {
		return fmt.Errorf("rule %q: %w", source.ID, err)
	}
	l.reads = append(l.reads, read{timing, source.ID, source.Version, content})
	return nil
}

func (l *callList) addPage(timing call, query url.Values, body []byte, f *fleet) error {
	var response struct {
		Rules     []ruleJSON `json:"rules"`
		NextAfter string     `json:"next_after"`
	}
	if err := json.Unmarshal(body, &response); err != nil {
		return err
	}
	listing := page{call: timing, afterID: query.Get("after"), lastID: response.NextAfter, listedIDs: map[string]bool{}}
	if response.NextAfter == "" {
		listing.lastID = aboveAllIDs
	}
	for i := range response.Rules {
		listing.listedIDs[response.Rules[i].ID] = true
		if err := l.addReturnedRule(timing, &response.Rules[i], f); err != nil {
			return err
		}
	}
	query.Del("after")
	query.Del("limit")
	if isFiltered := len(query) > 0; !isFiltered {
		l.pages = append(l.pages, listing)
	}
	return nil
}

func (l *callList) addWrite(timing call, ruleID string, query url.Values, request *historypb.Request, f *fleet) error {
	w := &write{call: timing, scheduled: request.ScheduledUnixNanos, outcome: classifyStatus(request.StatusCode)}
	if w.scheduled == 0 {
		w.scheduled = w.sent
	}
	w.waitsForEnforcement = query.Get("wait") == "enforced"
	w.isEnforced = w.waitsForEnforcement && request.StatusCode == http.StatusOK
	l.writes = append(l.writes, w)
	err := w.parseOperations(ruleID, request, f)
	if w.outcome != outcomeAcknowledged {
		// An invalid request cannot have been saved, so it needs no operations.
		return nil
	}
	var response struct {
		Version uint64 `json:"version"`
	}
	if err := errors.Join(err, json.Unmarshal(request.ResponseBody, &response)); err != nil {
		return err
	}
	if w.version = response.Version; w.version == 0 {
		return fmt.Errorf("response %q has no version", request.ResponseBody)
	}
	return nil
}

func classifyStatus(code int32) outcome {
	switch {
	case code == http.StatusOK || code == http.StatusAccepted:
		return outcomeAcknowledged
	case code/100 == 4 || code == http.StatusServiceUnavailable:
		return outcomeRefused
	default:
		return outcomeUnknown
	}
}

func (w *write) parseOperations(ruleID string, request *historypb.Request, f *fleet) error {
	var batch struct {
		Put    []ruleJSON `json:"put"`
		Delete []string   `json:"delete"`
	}
	var err error
	switch request.Method {
	case http.MethodPut:
		batch.Put = make([]ruleJSON, 1)
		err = json.Unmarshal(request.Body, &batch.Put[0])
		batch.Put[0].ID = ruleID
	case http.MethodDelete:
		batch.Delete = []string{ruleID}
	default:
		err = json.Unmarshal(request.Body, &batch)
	}
	if err != nil {
		return err
	}
	var ifMatch uint64
	if request.IfMatch != "" {
		if _, err := fmt.Sscan(strings.Trim(request.IfMatch, `"`), &ifMatch); err != nil {
			return fmt.Errorf("if_match %q: %w", request.IfMatch, err)
		}
	}
	operations := make([]operation, 0, len(batch.Put)+len(batch.Delete))
	for i := range batch.Put {
		content, err := newRule(&batch.Put[i], f)
		if err != nil {
			return fmt.Errorf("rule %q: %w", batch.Put[i].ID, err)
		}
		operations = append(operations, operation{write: w, ruleID: batch.Put[i].ID, rule: content, ifMatch: ifMatch})
	}
	for _, id := range batch.Delete {
		operations = append(operations, operation{write: w, ruleID: id, ifMatch: ifMatch})
	}
	w.operations = operations
	return nil
}

// isSafetyWrite reports whether the write puts or deletes a rule of the safety tier.
func (w *write) isSafetyWrite() bool {
	for i := range w.operations {
		o := &w.operations[i]
		if o.isSafetyRule() || o.rule == nil && o.position > 0 && o.history.saved[o.position-1].isSafetyRule() {
			return true
		}
	}
	return false
}

func (o *operation) isSafetyRule() bool { return o.rule != nil && o.rule.tier == "safety" }
