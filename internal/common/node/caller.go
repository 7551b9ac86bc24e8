package node

import (
	"context"

	"google.golang.org/grpc/metadata"
)

const tokenMetadataKey = "ampgrant-token-id"

// WithTokenID names the token on whose behalf an api node makes the calls with ctx.
func WithTokenID(ctx context.Context, tokenID string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, tokenMetadataKey, tokenID)
}

// GetTokenID returns the id that the caller passed to WithTokenID, or "". It serves to
// share capacity among tokens, never to authorize.
func GetTokenID(ctx context.Context) string {
	if values := metadata.ValueFromIncomingContext(ctx, tokenMetadataKey); len(values) > 0 {
		return values[0]
	}
	return ""
}
