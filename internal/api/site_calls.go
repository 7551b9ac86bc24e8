package api

import (
	"context"
	"errors"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
)

// uplinkAllowance is added to the timeout of each call of a site, for the round trip of the call and that of a confirmation.
// Together with ownerCallTimeout, it leaves 200 ms beyond two of the slowest.
const uplinkAllowance = 2*wire.MaxSiteRoundTrip - 300*time.Millisecond

// newSiteClients returns a client of each site that owns one of depots, by name.
func newSiteClients(store siteStore, depots []*wire.DepotEntry) map[string]rpc.ControllerClient {
	clients := map[string]rpc.ControllerClient{}
	for _, entry := range depots {
		if entry.IsDelegated && entry.Owner != "" {
			clients[entry.Owner] = rpc.NewControllerClient(ownerConnection{siteConnection{store, entry}})
		}
	}
	return clients
}

// siteConnection implements grpc.ClientConnInterface through a store member.
type siteConnection struct {
	store siteStore
	depot *wire.DepotEntry
}

func (c siteConnection) Invoke(ctx context.Context, method string, request, response any, _ ...grpc.CallOption) error {
	call := &siteCall{siteConnection: c, ctx: ctx, method: method}
	if err := call.SendMsg(request); err != nil {
		return err
	}
	return call.RecvMsg(response)
}

// NewStream serves only methods with one request.
func (c siteConnection) NewStream(ctx context.Context, _ *grpc.StreamDesc, method string, _ ...grpc.CallOption) (grpc.ClientStream, error) {
	return &siteCall{siteConnection: c, ctx: ctx, method: method}, nil
}

// siteCall gets all responses when it sends its request.
type siteCall struct {
	// ClientStream is nil. The api uses no metadata.
	grpc.ClientStream
	siteConnection
	ctx       context.Context
	method    string
	responses [][]byte
}

func (c *siteCall) SendMsg(request any) error {
	if c.depot.Outage != nil {
		return status.Errorf(codes.Unavailable, "the site %s is offline", c.depot.Owner)
	}
	encoded, err := proto.Marshal(request.(proto.Message))
	if err != nil {
		return err
	}
	ctx, cancel := extendDeadline(c.ctx, uplinkAllowance)
	defer cancel()
	caller, _ := ctx.Value(callerKey{}).(*wire.Token)
	answer, err := c.store.QuerySite(ctx, &wire.SiteQuery{SiteName: c.depot.Owner, Method: c.method, Request: encoded, TokenId: caller.GetId()})
	if err != nil {
		return err
	}
	c.responses = answer.Responses
	return status.Error(codes.Code(answer.Code), answer.Message)
}

func (*siteCall) CloseSend() error {
	return nil
}

func (c *siteCall) RecvMsg(target any) error {
	if len(c.responses) == 0 {
		return io.EOF
	}
	response, encoded := target.(proto.Message), c.responses[0]
	c.responses = c.responses[1:]
	if err := proto.Unmarshal(encoded, response); err != nil {
		return err
	}
	if !describesOnlyDepot(response.ProtoReflect(), c.depot.Id) {
		return status.Errorf(codes.PermissionDenied, "the site %s has answered for another depot than %s", c.depot.Owner, c.depot.Id)
	}
	return nil
}

// describesOnlyDepot checks the depot_id of each part of a response, by which the api joins those of all owners (D12).
func describesOnlyDepot(response protoreflect.Message, depotID string) (isOwn bool) {
	isOwn = true
	checkPart := func(part protoreflect.Message) {
		field := part.Descriptor().Fields().ByName("depot_id")
		isOwn = isOwn && (field == nil || part.Get(field).String() == depotID)
	}
	response.Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		switch {
		case field.Message() == nil || field.IsMap():
		case field.IsList():
			for index := range value.List().Len() {
				checkPart(value.List().Get(index).Message())
			}
		default:
			checkPart(value.Message())
		}
		return isOwn
	})
	return isOwn
}

// extendDeadline returns a context that ends extension after the deadline of ctx, or when that is canceled.
func extendDeadline(ctx context.Context, extension time.Duration) (context.Context, context.CancelFunc) {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		return context.WithCancel(ctx)
	}
	extended, cancel := context.WithDeadline(context.WithoutCancel(ctx), deadline.Add(extension))
	stop := context.AfterFunc(ctx, func() {
		if !errors.Is(ctx.Err(), context.DeadlineExceeded) {
			cancel()
		}
	})
	return extended, func() { stop(); cancel() }
}
