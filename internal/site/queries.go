package site

import (
	"context"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
)

// AnswerQuery implements storeclient.Site.
func (s *site) AnswerQuery(ctx context.Context, query *wire.SiteQuery) *wire.SiteAnswer {
	tokenMetadata, _ := metadata.FromOutgoingContext(node.WithTokenID(ctx, query.TokenId))
	ctx = node.WithLocalPeer(metadata.NewIncomingContext(ctx, tokenMetadata), pki.Peer{Role: pki.RoleAPI})
	call := &queryCall{ctx: ctx, request: query.Request}
	result := status.Convert(call.run(s.controller, query.Method))
	return &wire.SiteAnswer{Number: query.Number, Responses: call.responses, Code: uint32(result.Code()), Message: result.Message()}
}

// queryCall is the grpc.ServerStream of one query.
type queryCall struct {
	// ServerStream is nil. The controller uses no metadata.
	grpc.ServerStream
	ctx       context.Context
	request   []byte
	responses [][]byte
}

func (c *queryCall) run(server rpc.ControllerServer, fullMethod string) error {
	name := strings.TrimPrefix(fullMethod, "/"+rpc.Controller_ServiceDesc.ServiceName+"/")
	for _, method := range rpc.Controller_ServiceDesc.Methods {
		if method.MethodName == name {
			response, err := method.Handler(server, c.ctx, c.RecvMsg, nil)
			if err != nil {
				return err
			}
			return c.SendMsg(response)
		}
	}
	for _, method := range rpc.Controller_ServiceDesc.Streams {
		if method.StreamName == name && !method.ClientStreams {
			return method.Handler(server, c)
		}
	}
	return status.Errorf(codes.Unimplemented, "unknown method %.100q", fullMethod)
}

func (c *queryCall) Context() context.Context {
	return c.ctx
}

func (c *queryCall) RecvMsg(target any) error {
	return target.(message).UnmarshalVT(c.request)
}

func (c *queryCall) SendMsg(response any) error {
	encoded, err := response.(message).MarshalVT()
	c.responses = append(c.responses, encoded)
	return err
}
