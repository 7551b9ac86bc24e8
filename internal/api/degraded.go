package api

import (
	"context"
	"sync"

	"github.com/danielgtaylor/huma/v2"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

type degradationKey struct{}

// trackDegradation lets a read or a wait get client.DegradedHeader. A node cannot tell whether a
// controller or the store is down, or whether only it is cut off from them.
func (s *server) trackDegradation(ctx huma.Context) huma.Context {
	setHeader := sync.OnceFunc(func() { ctx.SetHeader(client.DegradedHeader, "true") })
	if !s.store.IsDirectoryFresh() {
		setHeader()
	}
	return huma.WithValue(ctx, degradationKey{}, setHeader)
}

// markDegraded does nothing unless ctx belongs to a read or a wait.
func markDegraded(ctx context.Context) {
	if setHeader, isTracked := ctx.Value(degradationKey{}).(func()); isTracked {
		setHeader()
	}
}
