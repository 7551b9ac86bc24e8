package api

import (
	"context"
	"io"
	"maps"
	"net/http"
	"net/url"
	"runtime"
	"strconv"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/veltra-depots/ampgrant/internal/common/fair"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	// pacingTimeout is the longest that a request waits at one of the limits below.
	pacingTimeout = 8 * time.Second
	// maxQueryCount bounds one token's lists or dry runs in progress at one endpoint,
	// and so the answers that the node holds for it.
	maxQueryCount = 8

	// The store applies a write at once, and a safety cut behind it waits. Work is
	// counted in rule operations. freeWriteWork takes about 2 ms and is not counted.
	freeWriteWork = 1_000
	// maxWriteWork is that of the largest batch. A token may send two at once, and
	// then one for each pacingTimeout.
	maxWriteWork   = 100_000
	writeWorkBurst = 2 * maxWriteWork
	// chargerWork is what an edit costs for each charger or circuit of its depot. An edit also
	// resends the rules of the depot, so the largest counts as much as the largest batch.
	chargerWork = 10
	// A write with a fleet or label rule makes each controller rebuild that scope's rules
	// and visit every depot, which may take milliseconds however small the write is.
	wideWritesPerSecond = 25
	wideWriteBurst      = 100
	wideRuleWork        = 10
)

// pacer delays the expensive requests of a token, so that they leave most of the
// node's processors and of the store's time to others. See journal/isolation.md.
type pacer struct {
	// codecs runs the decoding of large bodies and the encoding of lists on half of
	// the processors. The runtime then has an idle one with which to notice a safety
	// write. adminDecoders keeps an admin's safety batch from waiting for other tokens.
	codecs, adminDecoders *fair.Limiter
	// bulkDecoders has no share for each token, since the same writes would cost more as single requests.
	bulkDecoders *fair.Limiter
	// ruleEncoder gives one processor to all streamed depot statuses, whose tokens take turns.
	ruleEncoder *fair.Limiter

	mutex        sync.Mutex
	querySlots   map[queryKey]*semaphore.Weighted
	writeBudgets map[string]writeBudget // by token id
}

type writeBudget struct {
	work, wideWrites *rate.Limiter
}

// writeCost is what a write takes from a writeBudget.
type writeCost struct {
	work, wideWrites int
}

type queryKey struct {
	tokenID, operationID string
}

func newPacer() *pacer {
	slotCount := max(runtime.GOMAXPROCS(0)/2, 1)
	return &pacer{
		codecs:        fair.NewLimiter(fair.Config{SlotCount: slotCount, Share: 0.1, Burst: time.Second, MaxDelay: pacingTimeout / 2}),
		adminDecoders: fair.NewLimiter(fair.Config{SlotCount: slotCount}),
		bulkDecoders:  fair.NewLimiter(fair.Config{SlotCount: max(slotCount/2, 1)}),
		ruleEncoder:   fair.NewLimiter(fair.Config{SlotCount: 1}),
		querySlots:    map[queryKey]*semaphore.Weighted{},
		writeBudgets:  map[string]writeBudget{},
	}
}

// pacedRequest is a request with a large body, or one that may have a large response.
type pacedRequest struct {
	pacer  *pacer
	caller *wire.Token
	// querySlots is nil unless the request is a query.
	querySlots *semaphore.Weighted
	// decoders is nil unless the body is decoded in a slot.
	decoders     *fair.Limiter
	hasQuerySlot bool
	// releaseCodec is nil until the request has had a slot of a fair.Limiter.
	releaseCodec func()
}

type pacedRequestKey struct{}

// newRequest returns nil for a request that is cheap.
func (p *pacer) newRequest(request *http.Request, op *operation, caller *wire.Token) *pacedRequest {
	var query url.Values
	if request.URL.RawQuery != "" {
		query = request.URL.Query()
	}
	isDryRun, _ := strconv.ParseBool(query.Get("dry_run")) // The handler refuses any other value.
	isQuery := isDryRun || isRead(request) && !op.isLookup && !query.Has("wait")
	hasLargeBody := request.ContentLength < 0 || request.ContentLength > maxUnqueuedBytes
	if !isQuery && (!hasLargeBody || caller.Role == token.RoleSafety) {
		return nil
	}
	paced := &pacedRequest{pacer: p, caller: caller}
	if isQuery {
		paced.querySlots = p.getQuerySlots(queryKey{caller.Id, op.id})
	}
	if hasLargeBody {
		paced.decoders = p.selectDecoders(request, op, caller, isQuery)
	}
	return paced
}

func (p *pacer) selectDecoders(request *http.Request, op *operation, caller *wire.Token, isQuery bool) *fair.Limiter {
	switch {
	case op.id == bulkOperationID:
		return p.bulkDecoders
	// "topology apply" checks each part of a large fleet with a dry run of its PATCH.
	case caller.Role == token.RoleAdmin && (!isQuery || request.Method == http.MethodPatch):
		return p.adminDecoders
	}
	return p.codecs
}

func (p *pacer) getQuerySlots(key queryKey) *semaphore.Weighted {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.querySlots[key] == nil {
		p.querySlots[key] = semaphore.NewWeighted(maxQueryCount)
	}
	return p.querySlots[key]
}

// forgetRevokedTokens drops the entries of the tokens that d lacks.
func (p *pacer) forgetRevokedTokens(d *directory) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	maps.DeleteFunc(p.querySlots, func(key queryKey, _ *semaphore.Weighted) bool { return d.tokens[key.tokenID] == nil })
	maps.DeleteFunc(p.writeBudgets, func(tokenID string, _ writeBudget) bool { return d.tokens[tokenID] == nil })
}

func newPacingProblem(caller *wire.Token) *problem {
	return newFieldProblem(http.StatusTooManyRequests, "token", caller.Id, "has sent too many lists, dry runs or large writes; nothing was changed")
}

// runPaced calls handle once its request may run, and for a query returns once the
// response may be encoded. The body has been read by then, so a slow client holds no slot.
func runPaced[Output any](ctx context.Context, handle func() (*Output, error)) (*Output, error) {
	paced, _ := ctx.Value(pacedRequestKey{}).(*pacedRequest)
	if paced == nil {
		return handle()
	}
	if !paced.startHandler(ctx) {
		return nil, newPacingProblem(paced.caller)
	}
	result, err := handle()
	paced.endCodec()
	if err == nil && paced.querySlots != nil {
		ctx, cancel := context.WithTimeout(ctx, pacingTimeout)
		defer cancel()
		if paced.releaseCodec, err = paced.pacer.codecs.Acquire(ctx, paced.caller.Id); err != nil {
			return nil, newPacingProblem(paced.caller)
		}
	}
	return result, err
}

func (r *pacedRequest) startHandler(ctx context.Context) (isAdmitted bool) {
	ctx, cancel := context.WithTimeout(ctx, pacingTimeout)
	defer cancel()
	if r.querySlots != nil {
		if r.hasQuerySlot = r.querySlots.Acquire(ctx, 1) == nil; !r.hasQuerySlot {
			return false
		}
	}
	var err error
	if r.decoders != nil {
		r.releaseCodec, err = r.decoders.Acquire(ctx, r.caller.Id)
	}
	return err == nil
}

// endDecoding releases the slot or the turn in which the request's body was decoded, before its
// handler waits for the store.
func endDecoding(ctx context.Context) {
	if r := getReservation(ctx); r != nil && r.releaseTurn != nil {
		r.releaseTurn()
	}
	if paced, _ := ctx.Value(pacedRequestKey{}).(*pacedRequest); paced != nil {
		paced.endCodec()
	}
}

func (r *pacedRequest) endCodec() {
	if r.releaseCodec != nil {
		r.releaseCodec()
	}
}

// serve calls next, which leads to runPaced, and releases the request's slots.
func (r *pacedRequest) serve(ctx huma.Context, next func(huma.Context)) {
	defer func() {
		if r.endCodec(); r.hasQuerySlot {
			r.querySlots.Release(1)
		}
	}()
	next(pacedContext{huma.WithValue(ctx, pacedRequestKey{}, r), r})
}

type humaContext = huma.Context

// pacedContext ends the encoding at the first write, which may block on the client.
type pacedContext struct {
	humaContext
	request *pacedRequest
}

func (c pacedContext) Unwrap() huma.Context { return c.humaContext }

func (c pacedContext) BodyWriter() io.Writer { return c }

func (c pacedContext) Write(data []byte) (int, error) {
	c.request.endCodec()
	return c.humaContext.BodyWriter().Write(data)
}

// admitWrite waits until the token's budget covers the cost of a write.
func (p *pacer) admitWrite(ctx context.Context, caller *wire.Token, cost writeCost) error {
	if cost == (writeCost{}) {
		return nil
	}
	budget := p.getWriteBudget(caller.Id)
	ctx, cancel := context.WithTimeout(ctx, pacingTimeout)
	defer cancel()
	if budget.work.WaitN(ctx, cost.work) != nil || cost.wideWrites > 0 && budget.wideWrites.Wait(ctx) != nil {
		return newPacingProblem(caller)
	}
	return nil
}

func (p *pacer) getWriteBudget(tokenID string) writeBudget {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	budget, exists := p.writeBudgets[tokenID]
	if !exists {
		budget = writeBudget{
			work:       rate.NewLimiter(rate.Limit(maxWriteWork/pacingTimeout.Seconds()), writeWorkBurst),
			wideWrites: rate.NewLimiter(wideWritesPerSecond, wideWriteBurst),
		}
		p.writeBudgets[tokenID] = budget
	}
	return budget
}

// estimateWriteCost counts nothing for a new depot, since a fleet is created only once.
func estimateWriteCost(write *wire.Write, d *directory) writeCost {
	operations := write.GetRules().GetOperations()
	work, wideCount := len(operations)+countPlanningWork(write.GetPlanning()), 0
	for _, operation := range operations {
		if operation.Rule.IsWide() {
			wideCount++
		}
	}
	for _, depot := range write.GetTopology().GetPutDepots() {
		if d.depots[depot.Id] != nil {
			work += (len(depot.Chargers) + len(depot.Circuits)) * chargerWork
		}
	}
	work = max(work-freeWriteWork, 0) + wideCount*wideRuleWork
	return writeCost{work: min(work, maxWriteWork-freeWriteWork), wideWrites: min(wideCount, 1)}
}
