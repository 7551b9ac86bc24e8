package api

import (
	"context"
	"net/http"
	"sync"

	"github.com/veltra-depots/ampgrant/internal/common/fair"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	// tokenBudgetBytes bounds the estimated memory of one token's requests.
	tokenBudgetBytes = 256 << 20
	// readCostBytes allows a token 1,024 reads or waits at a time.
	readCostBytes = 256 << 10
	// guaranteedBytes is never refused to an admitted request. It covers the status of a depot's rule.
	guaranteedBytes = 16 << 10
	// maxSmallRequestBytes covers the status of a depot or the summaries of a fleet.
	maxSmallRequestBytes = 2 << 20
	// answerExpansion is the memory for each byte of an answer from the store or a
	// controller: the decoded message, the document that is built from it, and its JSON.
	answerExpansion = 24
	// batchExpansion is the same for a batch of rules: its structs, its message and its encoding.
	batchExpansion = 12
	// adminRulesPool keeps an admin's backup or topology from refusing the same admin's safety cut.
	adminRulesPool = "admin rule"
)

// resource is something that requests in progress hold. Small and large requests are
// counted apart, so that stalled downloads leave room for the dashboard's queries.
type resource int

const (
	resourceRequests resource = iota
	resourceSmallBytes
	resourceLargeBytes
	resourceCount
)

// usage has an amount for each resource.
type usage [resourceCount]int64

func (u usage) sumBytes() int64 {
	return u[resourceSmallBytes] + u[resourceLargeBytes]
}

// A pool, which is the tokens of one role, may always use poolLimits, so no role can take
// that from another. It may use more while the whole node is within nodeLimits. Only
// HTTP/2 clients can have more requests than maxConnectionCount.
var (
	poolLimits = usage{resourceRequests: 2_048, resourceSmallBytes: 32 << 20, resourceLargeBytes: 64 << 20}
	nodeLimits = usage{resourceRequests: 20_000, resourceSmallBytes: 256 << 20, resourceLargeBytes: 512 << 20}
)

// competingPools has the pools that count against nodeLimits for a write of a higher tier. What lower
// tiers hold must not get it refused. All pools count for any other request.
var competingPools = map[string][]string{
	token.RoleSafety:  {token.RoleSafety},
	adminRulesPool:    {token.RoleSafety, adminRulesPool},
	token.RoleUtility: {token.RoleSafety, adminRulesPool, token.RoleUtility},
}

// memoryBudget bounds the memory of the requests in progress. A request is refused for
// what the others hold, never for its own size, so the largest one passes on an idle
// node. Each pool can therefore exceed its limit by one request. See journal/api-memory.md.
type memoryBudget struct {
	// safetyTurns and routineTurns each admit one body above maxConcurrentDecodingBytes. Tokens take turns in the first, and pools in the second.
	safetyTurns, routineTurns *fair.Limiter
	// announceLargeRequest is called whenever a request above maxSmallRequestBytes grows. It must not block.
	announceLargeRequest func()

	mutex      sync.Mutex
	nodeUsage  usage
	poolUsages map[string]usage
	tokenBytes map[budgetKey]int64
}

type budgetKey struct {
	pool, tokenID string
}

func newMemoryBudget() *memoryBudget {
	return &memoryBudget{
		safetyTurns: fair.NewLimiter(fair.Config{SlotCount: 1}), routineTurns: fair.NewLimiter(fair.Config{SlotCount: 1}),
		announceLargeRequest: func() {},
		poolUsages:           map[string]usage{}, tokenBytes: map[budgetKey]int64{},
	}
}

func (b *memoryBudget) getReservedBytes() int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.nodeUsage.sumBytes()
}

// reservation is one request's part of a memoryBudget.
type reservation struct {
	budget *memoryBudget
	budgetKey
	// baseBytes counts against the token only. It is 0 for a write that does not wait:
	// the store's lanes limit those, and only they know which ones are safety writes.
	baseBytes int64
	// competingPools is nil for all pools.
	competingPools []string
	// initialUsage covers the request and its body.
	initialUsage usage
	// releaseTurn is nil unless the request has had a turn. It may be called more than once.
	releaseTurn func()

	// These are guarded by budget.mutex.
	usage usage
	// refusal is set once an amount has been refused.
	refusal error
}

type reservationKey struct{}

// admitRequest reserves what is known from the request's header.
func (b *memoryBudget) admitRequest(request *http.Request, op *operation, caller *wire.Token) (*reservation, *problem) {
	r := &reservation{budget: b, budgetKey: budgetKey{caller.Role, caller.Id}}
	if caller.Role == token.RoleAdmin && op.access == accessWriter {
		r.pool = adminRulesPool
	}
	if isRead(request) || isWait(request) {
		r.baseBytes = readCostBytes
	}
	if !isRead(request) {
		r.competingPools = competingPools[r.pool]
	}
	bodyBytes := request.ContentLength
	if bodyBytes < 0 {
		bodyBytes = op.maxBodyBytes
	}
	amounts := usage{resourceRequests: 1}
	if !r.isBodyExempt(bodyBytes) {
		amounts[selectResource(bodyBytes)] = bodyBytes
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if refusal := r.checkLimitsLocked(amounts); refusal != nil {
		return nil, refusal
	}
	r.initialUsage = amounts
	r.setUsageLocked(amounts)
	return r, nil
}

// isBodyExempt reports whether the limit on requests is enough for a body. One that may
// hold a safety cut is not refused because its token has many reads in progress.
func (r *reservation) isBodyExempt(bodyBytes int64) bool {
	return bodyBytes <= maxUnqueuedBytes || bodyBytes <= smallBodyBytes && (r.pool == token.RoleSafety || r.pool == adminRulesPool)
}

func selectResource(requestBytes int64) resource {
	if requestBytes <= maxSmallRequestBytes {
		return resourceSmallBytes
	}
	return resourceLargeBytes
}

func (r *reservation) getTokenBytesLocked() int64 {
	return r.usage[resourceRequests]*r.baseBytes + r.usage.sumBytes()
}

func (r *reservation) addLocked(amounts usage) {
	for index := range amounts {
		amounts[index] += r.usage[index]
	}
	r.setUsageLocked(amounts)
}

func (r *reservation) checkLimitsLocked(amounts usage) *problem {
	b := r.budget
	if r.baseBytes+amounts.sumBytes() > 0 && b.tokenBytes[r.budgetKey]-r.getTokenBytesLocked() >= tokenBudgetBytes {
		return newFieldProblem(http.StatusTooManyRequests, "token", r.tokenID, "has too many reads, waits or large writes in progress")
	}
	poolUsage := b.poolUsages[r.pool]
	for index, own := range r.usage {
		if amounts[index] > 0 && poolUsage[index]-own >= poolLimits[index] && r.sumCompetingUsageLocked(resource(index))-own >= nodeLimits[index] {
			return newProblem(http.StatusTooManyRequests, "the node's memory for "+r.pool+" requests is in use; nothing was changed")
		}
	}
	return nil
}

func (r *reservation) sumCompetingUsageLocked(kind resource) (amount int64) {
	if r.competingPools == nil {
		return r.budget.nodeUsage[kind]
	}
	for _, pool := range r.competingPools {
		amount += r.budget.poolUsages[pool][kind]
	}
	return amount
}

func (r *reservation) setUsageLocked(next usage) {
	b := r.budget
	if next[resourceLargeBytes] > r.usage[resourceLargeBytes] {
		b.announceLargeRequest()
	}
	poolUsage := b.poolUsages[r.pool]
	for index, previous := range r.usage {
		poolUsage[index] += next[index] - previous
		b.nodeUsage[index] += next[index] - previous
	}
	b.poolUsages[r.pool] = poolUsage
	tokenBytes := b.tokenBytes[r.budgetKey] - r.getTokenBytesLocked()
	r.usage = next
	if tokenBytes += r.getTokenBytesLocked(); tokenBytes == 0 {
		delete(b.tokenBytes, r.budgetKey)
	} else {
		b.tokenBytes[r.budgetKey] = tokenBytes
	}
}

// releaseTo lowers the request's usage to kept, and forgets a refusal.
func (r *reservation) releaseTo(kept usage) {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	r.setUsageLocked(kept)
	r.refusal = nil
}

func (r *reservation) getRefusal() error {
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	return r.refusal
}

// getReservation returns nil if ctx belongs to no request.
func getReservation(ctx context.Context) *reservation {
	r, _ := ctx.Value(reservationKey{}).(*reservation)
	return r
}

// reserveMemory charges byteCount to the request until its response is written, or
// returns a 429. It never waits, since requests that hold memory would wait for each other.
func reserveMemory(ctx context.Context, byteCount int) error {
	r := getReservation(ctx)
	if r == nil {
		return nil
	}
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	requestBytes := r.usage.sumBytes() + int64(byteCount)
	var amounts usage
	amounts[selectResource(requestBytes)] = int64(byteCount)
	if refusal := r.checkLimitsLocked(amounts); refusal != nil && requestBytes > guaranteedBytes {
		r.refusal = refusal
		return refusal
	}
	r.addLocked(amounts)
	return nil
}

// reserveAnswer is reserveMemory for a response that is built from message.
func reserveAnswer(ctx context.Context, message interface{ SizeVT() int }) error {
	return reserveMemory(ctx, answerExpansion*message.SizeVT())
}

// releaseBatchTree lowers the request's memory to what a decoded batch keeps while it waits
// for the store. That is a quarter of the estimate for its decoding.
func releaseBatchTree(ctx context.Context, batch *wire.RuleBatch) {
	r, batchBytes := getReservation(ctx), int64(batchExpansion*batch.SizeVT())
	kept := r.initialUsage
	kept[selectResource(kept.sumBytes()+batchBytes)] += batchBytes
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	if kept.sumBytes() < r.usage.sumBytes() {
		r.setUsageLocked(kept)
	}
}

// markMemory returns a function that releases all that the request reserves from now
// on. A request that polls calls it before each poll, whose answers replace the last ones.
func markMemory(ctx context.Context) (releaseToMark func()) {
	r := getReservation(ctx)
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	mark := r.usage
	return func() { r.releaseTo(mark) }
}
