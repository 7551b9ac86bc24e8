package recordclient

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
)

// startDelayingRelay forwards each connection to target after delay, which stands for the round trips of its handshakes.
func startDelayingRelay(t *testing.T, target string, delay time.Duration) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	forward := func(client net.Conn) {
		defer client.Close()
		time.Sleep(delay)
		server, err := net.Dial("tcp", target)
		if err != nil {
			return
		}
		go func() {
			_, _ = io.Copy(server, client)
			server.Close()
		}()
		_, _ = io.Copy(client, server)
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go forward(client)
		}
	}()
	return listener.Addr().String()
}

func TestSiteOpensItsStreamOverTheSlowestUplink(t *testing.T) {
	authority, leader := pkitest.New(t), &fakeLeader{batches: make(chan []*wire.RecordCommand, 100), answers: make(chan int)}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := nodetest.New(t, authority, pki.RoleStore, "store-1").NewGRPCServer(pki.RoleSite)
	rpc.RegisterRecordsServer(server, leader)
	go server.Serve(listener) //nolint:errcheck // The test times out if this fails.
	t.Cleanup(server.Stop)
	address := startDelayingRelay(t, listener.Addr().String(), 3*wire.MaxSiteRoundTrip)
	client := New(nodetest.NewSite(t, authority, "north"), func() string { return address })
	t.Cleanup(client.Close)

	client.transport.Enqueue(&wire.RecordCommand{})

	require.Len(t, leader.receiveBatch(t), 1)
}
