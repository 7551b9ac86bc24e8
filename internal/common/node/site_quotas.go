package node

import (
	"context"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/grpc/tap"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
)

// A site's key may be stolen. These limits bound what the sites of one depot can make a server
// hold and read, before any handler sees it (D12). A working site has about four connections.
const (
	maxSiteConnectionCount = 16
	maxSiteCallCount       = 256
	// maxSiteMessageBytes applies to package stream, which allocates a message at its header. gRPC does so as the bytes arrive.
	maxSiteMessageBytes = 16 << 20
	// siteReadBytesPerSecond is above what the handlers admit. The connections take turns, so large answers to queries starve no session.
	siteReadBytesPerSecond = 1 << 20
	siteReadBurstBytes     = 128 << 20
	// siteRequestTimeout ends a gRPC call, unless it streams its response and its request has arrived. With the
	// read rate, it bounds the incomplete requests of a depot. A working site ends its own calls after 5 s.
	siteRequestTimeout = 30 * time.Second
)

type siteQuota struct {
	reads *rate.Limiter
	// siteQuotaTable.mutex guards the rest. connections has the oldest first.
	connections []*siteConnection
	callCount   int
}

// siteQuotaTable holds the quotas by depot id. Its zero value is ready to use.
type siteQuotaTable struct {
	mutex  sync.Mutex
	quotas map[string]*siteQuota
}

func (t *siteQuotaTable) getQuotaLocked(depotID string) *siteQuota {
	if t.quotas == nil {
		t.quotas = map[string]*siteQuota{}
	}
	if t.quotas[depotID] == nil {
		t.quotas[depotID] = &siteQuota{reads: rate.NewLimiter(siteReadBytesPerSecond, siteReadBurstBytes)}
	}
	return t.quotas[depotID]
}

// admitConnection closes the depot's oldest connection instead of refusing this one, because a flapping uplink leaves dead ones behind.
func (t *siteQuotaTable) admitConnection(depotID string, secure net.Conn, socket io.Closer) net.Conn {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	quota := t.getQuotaLocked(depotID)
	quota.connections = slices.DeleteFunc(quota.connections, func(c *siteConnection) bool { return c.ctx.Err() != nil })
	if len(quota.connections) == maxSiteConnectionCount {
		quota.connections[0].cancel()
	}
	added := &siteConnection{Conn: secure, reads: quota.reads}
	added.ctx, added.cancel = context.WithCancel(context.Background())
	context.AfterFunc(added.ctx, func() { socket.Close() })
	quota.connections = append(quota.connections, added)
	return added
}

// admitCall is a tap.ServerInHandle. The context of a gRPC call ends with it.
func (t *siteQuotaTable) admitCall(ctx context.Context, _ *tap.Info) (context.Context, error) {
	caller, _ := GetPeer(ctx)
	if caller.Role != pki.RoleSite {
		return ctx, nil
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	quota := t.getQuotaLocked(caller.DepotID)
	if quota.callCount == maxSiteCallCount {
		return nil, status.Errorf(codes.Unavailable, "the sites of depot %q have %d open calls, which is the limit", caller.DepotID, quota.callCount)
	}
	quota.callCount++
	context.AfterFunc(ctx, func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		quota.callCount--
	})
	return startSiteRequestTimeout(ctx), nil
}

type siteRequestTimeoutKey struct{}

func startSiteRequestTimeout(ctx context.Context) context.Context {
	ctx, cancel := context.WithCancel(ctx)
	timeout := time.AfterFunc(siteRequestTimeout, cancel)
	context.AfterFunc(ctx, func() { timeout.Stop() })
	return context.WithValue(ctx, siteRequestTimeoutKey{}, timeout)
}

// interceptSiteStream lets a call with a streamed response outlast siteRequestTimeout once it has its request.
func interceptSiteStream(service any, call grpc.ServerStream, info *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if timeout, isSite := call.Context().Value(siteRequestTimeoutKey{}).(*time.Timer); isSite && !info.IsClientStream {
		call = siteStream{call, timeout}
	}
	return handler(service, call)
}

type siteStream struct {
	grpc.ServerStream
	timeout *time.Timer
}

func (s siteStream) RecvMsg(message any) error {
	defer s.timeout.Stop()
	return s.ServerStream.RecvMsg(message)
}

// siteConnection reads at its depot's rate. The end of ctx closes its socket.
type siteConnection struct {
	net.Conn
	reads  *rate.Limiter
	ctx    context.Context
	cancel context.CancelFunc
}

func (c *siteConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if err == nil {
		err = c.reads.WaitN(c.ctx, count) // A TLS connection returns at most one record.
	}
	return count, err
}

func (c *siteConnection) Close() error {
	defer c.cancel()
	return c.Conn.Close()
}
