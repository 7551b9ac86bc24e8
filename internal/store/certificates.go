package store

import (
	"context"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// ExtendCertificate needs no majority. It counts from the date of this member's latest entry, because a later one may have revoked the caller's key.
func (s *server) ExtendCertificate(ctx context.Context, certificate *wire.GatewayCertificate) (*wire.GatewayCertificate, error) {
	if err := node.RequireRole(ctx, pki.RoleGateway, pki.RoleSite); err != nil {
		return nil, err
	}
	gateway, err := node.GetPeer(ctx)
	if err != nil {
		return nil, err
	}
	appliedAt := time.UnixMicro(readState(s.machine, (*state.State).GetUnixMicros))
	der, err := s.node.Credentials.ExtendGatewayCertificate(gateway, certificate.Der, appliedAt)
	if err != nil {
		return nil, status.Errorf(codes.FailedPrecondition, "extend the certificate of %q: %v", gateway.Name, err)
	}
	return &wire.GatewayCertificate{Der: der}, nil
}
