package api

import (
	"cmp"
	"context"
	"encoding/json"
	"maps"
	"net"
	"net/http"
	"runtime"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/veltra-depots/ampgrant/internal/api/httploop"
	"github.com/veltra-depots/ampgrant/internal/common/batching"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// A direct write is a PUT or DELETE of one rule that an event loop passes to the store, without net/http's server
// and huma. It is one that passes all checks and waits for nothing but the store. Any other request goes to
// the ordinary handler, so this file refuses only for overload. See journal/write-path.md.

const (
	// processorsPerLoop leaves most processors to the loop of safety tokens, to the responses and to net/http.
	processorsPerLoop = 4
	// maxUnflushedCount lets the store start on a backlog while the loop still reads it.
	maxUnflushedCount = 256
	// One in waitSampleSpacing routine writes tells the writeLimiter what its connection has waited for.
	waitSampleSpacing     = 8
	maxUnsentRefusalCount = 128
)

// newLoopServer gives the connections of safety tokens a loop of their own, so that no routine write is ahead of theirs.
func (s *server) newLoopServer(httpServer *http.Server, address net.Addr) (*httploop.Server, error) {
	var loops []*httploop.Loop // The first is for safety tokens.
	var routineCount atomic.Uint32
	loopServer := httploop.NewServer(httpServer, address, httploop.Config{
		Batching: s.node.Batching, Logger: s.node.Logger,
		SelectLoop: func(request *http.Request) *httploop.Loop {
			switch _, caller := s.bindDirectWrite(request); {
			case caller == nil:
				return nil
			case caller.Role == token.RoleSafety:
				return loops[0]
			}
			return loops[1+int(routineCount.Add(1)%uint32(len(loops)-1))]
		},
	})
	for index := range 1 + max(runtime.GOMAXPROCS(0)/processorsPerLoop, 1) {
		writer, class := s.newDirectWriter(index == 0), batching.Routine
		if writer.isForSafety {
			class = batching.Safety
		}
		loop, err := loopServer.AddLoop(writer, class)
		if err != nil {
			loopServer.Close()
			return nil, err
		}
		loops = append(loops, loop)
	}
	return loopServer, nil
}

// bindDirectWrite returns the request's parameters without the body, and a nil caller if it is no direct write.
func (s *server) bindDirectWrite(request *http.Request) (input putRuleInput, caller *wire.Token) {
	id, isRule := strings.CutPrefix(request.RequestURI, "/v1/rules/")
	isWrite := request.Method == http.MethodPut || request.Method == http.MethodDelete && request.ContentLength == 0
	if !isRule || !isWrite || strings.ContainsAny(id, "/?%") || s.admission.isNearConnectionLimit() {
		return input, nil
	}
	input.ID = id
	for name, values := range request.Header {
		if len(values) != 1 || values[0] == "" || !input.bindHeader(name, values[0]) {
			return input, nil
		}
	}
	caller = s.authenticator.findValidToken(request.Header.Get("Authorization"))
	if caller == nil || checkAccess(caller, accessWriter) != nil || checkPreconditionHeaders(request, true) != nil {
		return input, nil
	}
	return input, caller
}

// bindHeader returns false for a value that huma may refuse, and for a header that is not known to have no effect.
func (input *putRuleInput) bindHeader(name, value string) (isBound bool) {
	switch name {
	case "Idempotency-Key":
		input.IdempotencyKey = value
		return len(value) <= maxIdempotencyKeyLength
	case "Ampgrant-Call-Time":
		callTime, err := strconv.ParseUint(value, 10, 63)
		input.CallTime = int64(callTime)
		return err == nil
	case client.SchemaHeader:
		schema, err := strconv.ParseUint(value, 10, 32)
		input.Schema = uint32(schema)
		return err == nil && schema > 0
	case "If-Match":
		input.IfMatch = value
	case "If-None-Match":
		input.IfNoneMatch = value
	case "Authorization", "Content-Length", "Content-Type", "Accept", "Accept-Encoding", "Accept-Language", "User-Agent", "Connection",
		"Forwarded", "Via", "X-Real-Ip", "X-Request-Id", "Traceparent", "Tracestate", "Baggage", "Sec-Fetch-Mode":
	default:
		return strings.HasPrefix(name, "X-Forwarded-")
	}
	return true
}

// directWriter is the handler of one loop.
type directWriter struct {
	*server
	isForSafety bool
	// batchCounts has the writes of each priority in the current batch, which is the loop's backlog.
	batchCounts                  map[wire.Priority]int
	observePut, observeDelete    func(status int, startTime time.Time)
	unflushedCount, routineCount int
	refused                      []*directWrite
}

func (s *server) newDirectWriter(isForSafety bool) *directWriter {
	return &directWriter{
		server: s, isForSafety: isForSafety, batchCounts: map[wire.Priority]int{},
		observePut: s.metrics.newObserver(putRuleOperationID), observeDelete: s.metrics.newObserver(deleteRuleOperationID),
	}
}

// StartRequest reserves no memory: its body is exempt, and the store's lanes bound the number of direct writes.
func (d *directWriter) StartRequest(request *http.Request, body []byte, response httploop.Response) (cancel func()) {
	exchange := &directWrite{server: d.server, response: response, startTime: time.Now(), operationID: putRuleOperationID, observe: d.observePut}
	input, caller := d.bindDirectWrite(request)
	if caller == nil || d.isForSafety && caller.Role != token.RoleSafety || d.pauses.getResumeDelay() > 0 {
		return nil
	}
	if request.Method != http.MethodPut {
		exchange.operationID, exchange.observe = deleteRuleOperationID, d.observeDelete
	}
	if !d.isForSafety {
		d.sampleWaits(response)
	}
	// The loop limits the node's rate of refusals, and decoding is a third of its work.
	if caller.Role == token.RoleOperator && d.shedder.limiter.refuseOperatorWrite(exchange.startTime, caller.Id) {
		return d.queueRefusal(exchange)
	}
	var write *wire.Write
	var err error
	if input.RawBody = body; request.Method == http.MethodPut {
		write, exchange.notices, err = input.decodeWrite()
	} else {
		write, err = (&deleteInput{ID: input.ID, VersionParameters: input.VersionParameters}).decodeWrite()
	}
	if err != nil {
		return nil
	}
	if input.addCaller(write, caller); d.needsPacing(write) {
		return nil
	}
	exchange.class, exchange.tokenID = getLimitedClass(write), caller.Id
	if !d.shedder.admitWrite(exchange.startTime, write.Priority, d.countWrite(write.Priority)) && !d.shedder.limiter.isBelowShare(exchange.class, caller.Id) {
		ctx, cancel := context.WithCancel(context.Background())
		go func() { exchange.respond(nil, d.shedder.refuseAfterDelay(ctx)) }()
		return cancel
	}
	if !d.shedder.limiter.admitWrite(exchange.startTime, exchange.class, caller.Id) {
		return d.queueRefusal(exchange)
	}
	if cancel, err = d.store.StartWrite(write, exchange.finishWrite); err != nil {
		go exchange.finishWrite(nil, err)
		return func() {}
	}
	if d.unflushedCount++; d.unflushedCount == maxUnflushedCount {
		d.flushWrites()
	}
	return cancel
}

// queueRefusal leaves the response to another goroutine, since sending it would double the loop's work.
func (d *directWriter) queueRefusal(exchange *directWrite) (cancel func()) {
	if d.refused = append(d.refused, exchange); len(d.refused) == maxUnsentRefusalCount {
		d.sendRefusals()
	}
	return func() {}
}

func (d *directWriter) sendRefusals() {
	if refused := d.refused; len(refused) > 0 {
		d.refused = nil
		go func() {
			for _, exchange := range refused {
				exchange.sendRefusal()
			}
		}()
	}
}

func (d *directWriter) sampleWaits(response httploop.Response) {
	if d.routineCount++; d.routineCount%waitSampleSpacing != 0 {
		return
	}
	if waits, err := response.MeasureWaits(); err == nil {
		d.shedder.limiter.recordWaits(waits)
	}
}

// countWrite takes the first maxUnflushedCount writes of a batch for the arrivals of one interval, and the rest for a backlog.
func (d *directWriter) countWrite(priority wire.Priority) backlogCounts {
	d.batchCounts[priority]++
	routineCount := d.batchCounts[wire.Priority_PRIORITY_OPERATOR] + d.batchCounts[wire.Priority_PRIORITY_UTILITY]
	return backlogCounts{all: routineCount - maxUnflushedCount, own: d.batchCounts[priority] - maxUnflushedCount}
}

func (d *directWriter) EndBatch() {
	clear(d.batchCounts)
	d.flushWrites()
	d.sendRefusals()
}

func (d *directWriter) flushWrites() {
	if d.unflushedCount > 0 {
		d.unflushedCount = 0
		d.store.FlushWrites()
	}
}

// directWrite waits for the store's answer.
type directWrite struct {
	server      *server
	response    httploop.Response
	operationID string
	observe     func(status int, startTime time.Time)
	startTime   time.Time
	notices     []string
	class       limitedClass
	tokenID     string
}

func (w *directWrite) finishWrite(result *wire.WriteResult, err error) {
	w.server.shedder.limiter.finishWrite(w.class, w.tokenID, w.startTime, time.Now(), err == nil && result.Refusal == nil)
	w.respond(result, err)
}

// limitedWriteBody is encoded once, since an overloaded node may have to refuse most writes.
var limitedWriteBody = sync.OnceValue(func() []byte {
	body, _ := json.Marshal(errWriteLimited) // It has only strings and numbers.
	return append(body, '\n')
})

func (w *directWrite) sendRefusal() {
	header := w.response.Header()
	maps.Copy(header, errWriteLimited.GetHeaders())
	header.Set(client.OriginHeader, "api")
	header.Set("Content-Type", problemContentType)
	w.response.WriteHeader(errWriteLimited.Status)
	_, _ = w.response.Write(limitedWriteBody()) // The response is a buffer.
	w.observe(errWriteLimited.Status, w.startTime)
	w.response.Send()
}

func (w *directWrite) respond(result *wire.WriteResult, err error) {
	header, status := w.response.Header(), http.StatusOK
	header.Set(client.OriginHeader, "api")
	if err := cmp.Or(err, getRefusalError(result)); err != nil {
		refusal := w.server.convertError(w.operationID, err)
		status = refusal.Status
		writeProblem(w.response, refusal)
	} else {
		output := newSavedRuleOutput(result, w.notices)
		header.Set("Content-Type", "application/json")
		header.Set("Etag", output.ETag)
		_ = huma.DefaultJSONFormat.Marshal(w.response, &output.Body) // The response is a buffer.
	}
	w.observe(status, w.startTime)
	w.response.Send()
}
