package api

import (
	"context"
	"net/http"
	"strings"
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
	// tokenLookupsPerSecond bounds the store reads that unknown tokens cause.
	tokenLookupsPerSecond = 100
)

// authenticator checks bearer tokens against the directory. The store checks
// the token's id again with every write and read, so there a revocation takes
// effect at once.
type authenticator struct {
	store       storeClient
	directory   *directoryCache
	lookupLimit *rate.Limiter
}

func newAuthenticator(store storeClient, directory *directoryCache) *authenticator {
	return &authenticator{store, directory, rate.NewLimiter(tokenLookupsPerSecond, tokenLookupsPerSecond)}
}

// authenticate never repeats any part of authorization in its problem.
func (a *authenticator) authenticate(ctx context.Context, authorization string) (*wire.Token, *problem) {
	scheme, bearer, _ := strings.Cut(authorization, " ")
	id, secret, ok := token.Split(strings.TrimSpace(bearer))
	if !ok || !strings.EqualFold(scheme, "Bearer") || len(id) > topology.MaxIDLength {
		return nil, newFieldProblem(http.StatusUnauthorized, "Authorization", "", "must be \"Bearer\" followed by a token")
	}
	current := a.directory.getLatest()
	if current.tokens[id] == nil {
		current = a.waitForToken(ctx, id)
	}
	switch {
	case current.entries == nil:
		return nil, newProblem(http.StatusServiceUnavailable, "the node has not yet reached a store leader, so it cannot check tokens")
	case !token.Matches(current.tokens[id], secret):
		return nil, newFieldProblem(http.StatusUnauthorized, "Authorization", "", "the token is unknown or revoked")
	case current.tokens[id].HasExpired(time.Now().UnixMicro()):
		expiryTime := time.UnixMicro(current.tokens[id].ExpiresUnixMicros).UTC()
		return nil, newFieldProblem(http.StatusUnauthorized, "Authorization", "", "the token expired at %s", expiryTime.Format(time.RFC3339))
	}
	return current.tokens[id], nil
}

// waitForToken waits for the first directory, and for a token that exists in the
// store but was created through another api node a moment ago.
func (a *authenticator) waitForToken(ctx context.Context, id string) *directory {
	ctx, cancel := context.WithTimeout(ctx, directoryLagTimeout)
	defer cancel()
	current := a.directory.waitUntil(ctx, func(d *directory) bool { return d.entries != nil })
	if current.tokens[id] != nil || !a.lookupLimit.Allow() {
		return current
	}
	// Any query will do: the store checks the token first.
	result, err := a.store.Read(ctx, &wire.Read{TokenId: id, Query: &wire.Read_RuleId{RuleId: id}})
	if err != nil || result.GetRefusal().GetCode() == wire.Refusal_CODE_UNAUTHENTICATED {
		return a.directory.getLatest()
	}
	return a.directory.waitUntil(ctx, func(d *directory) bool { return d.tokens[id] != nil })
}
