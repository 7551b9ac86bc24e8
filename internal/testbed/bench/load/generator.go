package load

import (
	"context"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"hash/crc32"
	"log"
	"net/http"
	"net/url"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
	"github.com/veltra-depots/ampgrant/internal/testbed/workload"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	// retryTimeout is how long after its scheduled time a request is still attempted.
	retryTimeout = 10 * time.Second
	// settleTime lets the last changes converge before the history ends.
	settleTime = 2 * time.Second
)

// Target is the part of a cluster that one generator drives.
type Target struct {
	// APIURLs is empty for a generator that only drives simulators.
	APIURLs []string
	// RootCAs verifies https URLs. If it is nil, the system's CAs do.
	RootCAs *x509.CertPool
	// SimulatorURLs get the events of their own chargers. The events of other
	// chargers are left to other generators.
	SimulatorURLs []string
	// Tokens maps roles to bearer tokens. A missing tier uses the admin token.
	Tokens map[string]string
}

// Config describes one generator.
type Config struct {
	Target
	Workload *workload.Workload
	History  *history.Writer
	Progress *log.Logger
	// The generator sends the changes of one in ShardCount rules. Shard 0
	// also creates the topology and the initial rules, and reads the rules back.
	ShardIndex, ShardCount int
	// ConnectionCount is the number of connections for routine writes. Safety
	// writes have a quarter as many of their own. 0 selects a number that
	// grows with the fleet and the rate.
	ConnectionCount int
	// FailsOverQuickly moves the workload's writes away from an api node that stops
	// answering, or that is slow with them because it cannot reach the store.
	FailsOverQuickly bool
	// WritesInBulk sends the routine writes of single rules through client.BulkWriter.
	WritesInBulk bool
}

// Generator drives one run: Prepare, then Run, then ReadBackRules.
type Generator struct {
	config       Config
	apiEndpoints []endpoint
	simulators   []endpoint
	// simulatorIndexes maps a charger id to its index in simulators. Prepare fills it.
	simulatorIndexes map[string]int
	keyPrefix        string
	floodTokens      []string
	keyCount         atomic.Uint64
	recorder         statisticsRecorder
	// silentDepotIDs is the set of depots whose meters send nothing.
	silentDepotIDs sync.Map
}

// NewGenerator checks config and opens no connection.
func NewGenerator(config Config) (*Generator, error) {
	if config.ShardIndex < 0 || config.ShardIndex >= config.ShardCount {
		return nil, fmt.Errorf("shard index %d must be at least 0 and below the shard count %d", config.ShardIndex, config.ShardCount)
	}
	if config.ConnectionCount < 0 {
		return nil, fmt.Errorf("connection count %d must not be negative", config.ConnectionCount)
	}
	if config.ConnectionCount == 0 {
		config.ConnectionCount = getDefaultConnectionCount(config.Workload, config.ShardCount)
	}
	generator := &Generator{config: config, simulatorIndexes: make(map[string]int), keyPrefix: rand.Text()[:10]}
	var err error
	if generator.apiEndpoints, err = parseEndpoints(config.APIURLs, config.RootCAs); err != nil {
		return nil, err
	}
	if generator.simulators, err = parseEndpoints(config.SimulatorURLs, nil); err != nil {
		return nil, err
	}
	return generator, nil
}

// getDefaultConnectionCount allows for 100 ms of writes in flight, at the rate of
// the workload's first second, and for one write in flight for each depot.
func getDefaultConnectionCount(w *workload.Workload, shardCount int) int {
	// With the safety connections, maxCount fits a limit of 20,000 open files.
	const minCount, maxCount = 32, 12_000
	return min(max(max(w.EstimateEventRate()/10, len(w.Fleet.Depots))/shardCount, minCount), maxCount)
}

// GetStatistics returns the counts so far. It may be called at any time.
func (g *Generator) GetStatistics() Statistics { return g.recorder.getStatistics() }

// GetLatestSaveTime returns when the latest acknowledgement of one of the workload's writes arrived.
func (g *Generator) GetLatestSaveTime() time.Time {
	g.recorder.mutex.Lock()
	defer g.recorder.mutex.Unlock()
	return g.recorder.latestSaveTime
}

// RecordMarker adds a marker with the current time to the history.
func (g *Generator) RecordMarker(kind, description string) {
	g.config.History.Record(&historypb.Event{Marker: &historypb.Marker{Kind: kind, Description: description}})
}

func (g *Generator) isCoordinator() bool { return g.config.ShardIndex == 0 && len(g.apiEndpoints) > 0 }

// isInShard reports whether this generator sends the requests for a rule or depot id.
func (g *Generator) isInShard(id string) bool {
	return len(g.apiEndpoints) > 0 && int(crc32.ChecksumIEEE([]byte(id)))%g.config.ShardCount == g.config.ShardIndex
}

// getShardKey prefers the rule's id, because one depot can have a tenth of all changes.
func getShardKey(event *workload.Event) string {
	switch {
	case event.Put != nil:
		return event.Put.ID
	case event.Delete != nil:
		return event.Delete.ID
	default:
		return event.Depot
	}
}

func (g *Generator) newRequest(method, path string, body any, scheduled time.Time) *Request {
	request := &Request{
		Method: method, Path: path, Token: g.config.Tokens[token.RoleAdmin],
		Scheduled: scheduled, Deadline: scheduled.Add(retryTimeout),
	}
	if body != nil {
		var err error
		if request.Body, err = json.Marshal(body); err != nil {
			panic(fmt.Sprintf("encode the body of %s %s: %v", method, path, err))
		}
	}
	return request
}

// newRuleRequest converts an event with Put, Delete or Batch.
func (g *Generator) newRuleRequest(event *workload.Event, scheduled time.Time) *Request {
	var request *Request
	switch {
	case event.Put != nil:
		request = g.newRequest(http.MethodPut, "/v1/rules/"+url.PathEscape(event.Put.ID), &event.Put.Rule, scheduled)
		request.tier, request.changeCount = event.Put.Tier, 1
		if event.WaitsForEnforcement {
			request.Path += "?wait=enforced"
		}
	case event.Delete != nil:
		request = g.newRequest(http.MethodDelete, "/v1/rules/"+url.PathEscape(event.Delete.ID), nil, scheduled)
		request.tier, request.changeCount = event.Delete.Tier, 1
	default:
		request = g.newRequest(http.MethodPost, "/v1/rules:batch", event.Batch, scheduled)
		request.tier, request.changeCount = rules.TierOperator, len(event.Batch.Put)+len(event.Batch.Delete)
	}
	// A batch may mix tiers, so it keeps the admin token.
	if tierToken := g.config.Tokens[string(request.tier)]; tierToken != "" && event.Batch == nil {
		request.Token = tierToken
	}
	g.addIdempotencyKey(request)
	return request
}

func (g *Generator) addIdempotencyKey(request *Request) {
	request.IdempotencyKey = g.keyPrefix + strconv.FormatUint(g.keyCount.Add(1), 36)
}

func (g *Generator) recordWriteStart(request *Request) {
	g.config.History.Record(&historypb.Event{UnixNanos: request.Scheduled.UnixNano(), Marker: &historypb.Marker{Kind: history.MarkerWriteStart}})
}

func (g *Generator) recordRequest(request *Request, reply *Reply) {
	if reply.AttemptCount == 0 {
		return
	}
	g.config.History.Record(&historypb.Event{UnixNanos: reply.Received.UnixNano(), Request: &historypb.Request{
		ScheduledUnixNanos: request.Scheduled.UnixNano(),
		SentUnixNanos:      reply.Sent.UnixNano(),
		Method:             request.Method,
		Path:               request.Path,
		Body:               request.Body,
		StatusCode:         int32(reply.StatusCode),
		ResponseBody:       reply.Body,
	}})
}

// sendOnce sends a request on a connection of its own.
func sendOnce(ctx context.Context, endpoints []endpoint, request *Request) *Reply {
	connection := &connection{endpoints: endpoints}
	defer connection.close()
	return new(connection.send(ctx, request))
}

// query decodes the api's answer to a GET into result, and records nothing.
func (g *Generator) query(ctx context.Context, path string, result any) error {
	request := g.newRequest(http.MethodGet, path, nil, time.Now())
	return sendOnce(ctx, g.apiEndpoints, request).decode(request, result)
}

// ReadRule reads a rule, which need not exist, and records the request.
func (g *Generator) ReadRule(ctx context.Context, id string) {
	request := g.newRequest(http.MethodGet, "/v1/rules/"+url.PathEscape(id), nil, time.Now())
	g.recordRequest(request, sendOnce(ctx, g.apiEndpoints, request))
}

// WriteRule sends a rule change outside the workload and records the request.
// query is empty or starts with "?".
func (g *Generator) WriteRule(ctx context.Context, event workload.Event, query string) error {
	_, err := g.SendRule(ctx, event, query)
	return err
}

// SendRule is WriteRule, and also returns the reply's status code.
func (g *Generator) SendRule(ctx context.Context, event workload.Event, query string) (statusCode int, err error) {
	request := g.newRuleRequest(&event, time.Now())
	request.Path += query
	if query == "" && g.canFailOver() {
		request.firstAttemptTimeout = failoverTimeout
	}
	g.recordWriteStart(request)
	reply := sendOnce(ctx, g.apiEndpoints, request)
	g.recordRequest(request, reply)
	return reply.StatusCode, reply.decode(request, nil)
}

// ProbeWrite makes one attempt of a write that cannot change anything: the
// deletion of a rule that does not exist.
func (g *Generator) ProbeWrite(ctx context.Context) *Reply {
	request := g.newRequest(http.MethodDelete, "/v1/rules/absent."+g.keyPrefix, nil, time.Now())
	request.Deadline = request.Scheduled
	return sendOnce(ctx, g.apiEndpoints, request)
}

// getSettleTime adds the longest apply delay to settleTime. No running vehicle is paused
// for another (P8), so the last change may wait for a slow charger's cut.
func (g *Generator) getSettleTime() time.Duration {
	var delayMs float64
	for _, event := range g.config.Workload.Setup {
		if event.Charger != nil && event.Charger.ApplyDelayMs != nil {
			delayMs = max(delayMs, *event.Charger.ApplyDelayMs)
		}
	}
	return settleTime + time.Duration(delayMs)*time.Millisecond
}

// ReadBackRules waits for the last changes to converge. Then it lists all rules
// and records the requests, so that the verifier can find every acknowledged write.
func (g *Generator) ReadBackRules(ctx context.Context) error {
	if err := wait.Sleep(ctx, g.getSettleTime()); err != nil || !g.isCoordinator() {
		return err
	}
	g.config.Progress.Print("reading the rules back")
	for suffix := ""; ; {
		request := g.newRequest(http.MethodGet, "/v1/rules?limit=1000"+suffix, nil, time.Now())
		reply := sendOnce(ctx, g.apiEndpoints, request)
		g.recordRequest(request, reply)
		var page client.RulePage
		if err := reply.decode(request, &page); err != nil || page.NextAfter == "" {
			return err
		}
		suffix = "&after=" + page.NextAfter
	}
}
