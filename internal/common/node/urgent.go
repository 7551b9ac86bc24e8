package node

import (
	"context"
	"errors"

	"google.golang.org/grpc"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
)

// IsUrgentCall reports whether a grid meter's reading, and so a safety cut, can wait for the call. Its messages are small.
func IsUrgentCall(method string, request any) bool {
	if query, isRelayed := request.(*wire.SiteQuery); isRelayed {
		method = query.Method
	}
	return method == rpc.Controller_EstimateBaseLoad_FullMethodName || method == rpc.Store_RenewTokenLease_FullMethodName
}

// ClientPair has a second connection for the urgent calls. On a slow link, they would wait for seconds behind a list, a status or a backup.
type ClientPair struct {
	*Client
	Urgent *Client
}

// DialPair is Dial for two connections.
func (n *Node) DialPair(address string, server pki.Role) (*ClientPair, error) {
	bulk, err := n.Dial(address, server)
	if err != nil {
		return nil, err
	}
	urgent, err := n.Dial(address, server)
	if err != nil {
		return nil, errors.Join(err, bulk.Close())
	}
	return &ClientPair{bulk, urgent}, nil
}

// Invoke implements grpc.ClientConnInterface.
func (p *ClientPair) Invoke(ctx context.Context, method string, request, response any, options ...grpc.CallOption) error {
	if IsUrgentCall(method, request) {
		return p.Urgent.Invoke(ctx, method, request, response, options...)
	}
	return p.Client.Invoke(ctx, method, request, response, options...)
}

// Close closes both connections.
func (p *ClientPair) Close() error {
	return errors.Join(p.Client.Close(), p.Urgent.Close())
}
