package api

import (
	"cmp"
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

const (
	// directoryLagTimeout bounds a wait for the directory to show a committed
	// change. With the store's 4.5 s timeout it stays below 5 s.
	directoryLagTimeout = 400 * time.Millisecond
	// storeCheckTimeout bounds the read which shows that the node is not cut off.
	storeCheckTimeout = 2 * time.Second
	// tokenLookupsPerSecond bounds the store reads that unknown tokens cause.
	tokenLookupsPerSecond = 100
)

// authenticator checks bearer tokens against the directory. The store checks
// the token again with every operation, so there a revocation takes
// effect at once.
type authenticator struct {
	store       storeClient
	directory   *directoryCache
	lookupLimit *rate.Limiter
	// isOutageShared is that of quorumlessState.
	isOutageShared *atomic.Bool
}

func newAuthenticator(store storeClient, directory *directoryCache, isOutageShared *atomic.Bool) *authenticator {
	return &authenticator{store, directory, rate.NewLimiter(tokenLookupsPerSecond, tokenLookupsPerSecond), isOutageShared}
}

// parseBearer returns "" unless authorization has the scheme Bearer.
func parseBearer(authorization string) string {
	if scheme, bearer, _ := strings.Cut(authorization, " "); strings.EqualFold(scheme, "Bearer") {
		return strings.TrimSpace(bearer)
	}
	return ""
}

// authenticate never repeats any part of authorization in its problem.
func (a *authenticator) authenticate(ctx context.Context, authorization string) (*wire.Token, *problem) {
	id, secret, ok := token.Split(parseBearer(authorization))
	if !ok || len(id) > topology.MaxIDLength {
		return nil, newFieldProblem(http.StatusUnauthorized, "Authorization", "", "must be \"Bearer\" followed by a token")
	}
	current := a.directory.getLatest()
	if !token.Matches(current.tokens[id], secret) {
		if refusal := a.waitForToken(ctx, id, secret); refusal != nil {
			return nil, refusal
		}
		if current = a.directory.getLatest(); !token.Matches(current.tokens[id], secret) {
			return nil, newUnknownTokenProblem()
		}
	}
	if refusal := checkTokenValidity(current.tokens[id]); refusal != nil {
		return nil, refusal
	}
	return current.tokens[id], nil
}

// findValidToken returns nil if authenticate would wait or refuse.
func (a *authenticator) findValidToken(authorization string) *wire.Token {
	id, secret, _ := token.Split(parseBearer(authorization))
	if found := a.directory.getLatest().tokens[id]; token.Matches(found, secret) && checkTokenValidity(found) == nil {
		return found
	}
	return nil
}

func checkTokenValidity(record *wire.Token) *problem {
	if record.IsDisabled {
		return newFieldProblem(http.StatusUnauthorized, "Authorization", "", "the token %s", wire.DisabledTokenMessage)
	}
	if record.HasExpired(time.Now().UnixMicro()) {
		expiryTime := time.UnixMicro(record.ExpiresUnixMicros).UTC()
		return newFieldProblem(http.StatusUnauthorized, "Authorization", "", "the token expired at %s", expiryTime.Format(time.RFC3339))
	}
	return nil
}

// waitForToken waits for the first directory, and for a token that exists in the
// store but was created through another api node a moment ago. A node that is cut off may
// lack a valid token, so it returns a 503, upon which the client tries another node.
func (a *authenticator) waitForToken(ctx context.Context, id, secret string) *problem {
	if a.directory.waitUntil(ctx, func(d *directory) bool { return d.entries != nil }).entries == nil {
		return newProblem(http.StatusServiceUnavailable, "the node has not yet reached a store leader, so it cannot check tokens")
	}
	var refusal *problem
	mayExist := true
	if a.lookupLimit.Allow() || !a.store.IsDirectoryFresh() {
		mayExist, refusal = a.checkTokenInStore(ctx, &wire.Token{Id: id, SecretSha256: token.HashSecret(secret)})
	}
	if !mayExist {
		// Only the store can refuse it, since isOutageShared outlasts an outage until its next check.
		return cmp.Or(refusal, newProblem(http.StatusServiceUnavailable, "the node does not know the token, and reaches no store leader to check it"))
	}
	a.directory.waitUntil(ctx, func(d *directory) bool { return token.Matches(d.tokens[id], secret) })
	return nil
}

// checkTokenInStore precedes an answer that a stale directory would make wrong. It passes
// while no node has a store leader, since the directory cannot change then.
func (a *authenticator) checkTokenInStore(ctx context.Context, caller *wire.Token) (storeHasToken bool, refusal *problem) {
	if a.store.IsDirectoryFresh() {
		ctx, cancel := context.WithTimeout(ctx, storeCheckTimeout)
		defer cancel()
		// Any query will do: the store checks the token first.
		result, err := a.store.Read(ctx, &wire.Read{TokenId: caller.Id, TokenFingerprint: caller.GetFingerprint(), Query: &wire.Read_RuleId{RuleId: caller.Id}})
		if result.GetRefusal().GetCode() == wire.Refusal_CODE_UNAUTHENTICATED {
			return false, newUnknownTokenProblem()
		}
		if err == nil {
			return true, nil
		}
	}
	if a.isOutageShared.Load() {
		return false, nil
	}
	return false, newProblem(http.StatusServiceUnavailable, "the node reaches no store leader, so its list of tokens may be out of date; use another api node")
}

func newUnknownTokenProblem() *problem {
	return newFieldProblem(http.StatusUnauthorized, "Authorization", "", "the token is unknown or revoked")
}
