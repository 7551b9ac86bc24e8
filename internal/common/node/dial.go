package node

import (
	"context"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/socket"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// dialAttemptInterval is how soon a node connects once a partition has healed. The kernel repeats a SYN only after 1 s, and then later still.
const dialAttemptInterval = 100 * time.Millisecond

// deferPortSelection leaves the choice of a source port to connect, which can
// use one port for several destinations. bind would need an unused one.
func deferPortSelection(_, _ string, raw syscall.RawConn) error {
	return socket.SetOption(raw, unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1)
}

// GetOpeningAllowance extends each timeout that includes a new connection. TCP, TLS, the
// HTTP/2 preface and the first reply take one round trip each, which is long on a site's uplink.
func (n *Node) GetOpeningAllowance() time.Duration {
	if n.Credentials.Role == pki.RoleSite {
		return 4 * wire.MaxSiteRoundTrip
	}
	return 0
}

// dialPeer connects to another node. A site makes one attempt, since its uplink may be metered and no other node waits for it.
func (n *Node) dialPeer(ctx context.Context, address string) (net.Conn, error) {
	if n.Credentials.Role == pki.RoleSite {
		// Without the allowance, so that the kernel's backoff between SYNs stays short in an outage.
		ctx, cancel := context.WithTimeout(ctx, handshakeTimeout)
		defer cancel()
		return n.DialTCP(ctx, address)
	}
	return dialStaggered(ctx, func(ctx context.Context) (net.Conn, error) { return n.DialTCP(ctx, address) })
}

// dialStaggered calls dial once in each dialAttemptInterval, and returns the first result. The first attempt continues
// throughout, since a peer may be distant. Each later one is cancelled when the next starts.
func dialStaggered(ctx context.Context, dial func(context.Context) (net.Conn, error)) (net.Conn, error) {
	type result struct {
		connection net.Conn
		err        error
	}
	results, finished := make(chan result), make(chan struct{})
	defer close(finished)
	startAttempt := func() context.CancelFunc {
		attemptCtx, cancel := context.WithCancel(ctx)
		go func() {
			connection, err := dial(attemptCtx)
			if err != nil && attemptCtx.Err() != nil {
				return
			}
			select {
			case results <- result{connection, err}:
			case <-finished:
				if err == nil {
					connection.Close()
				}
			}
		}()
		return cancel
	}
	defer startAttempt()()
	cancelLatest := func() {}
	defer func() { cancelLatest() }()
	for ticks := time.Tick(dialAttemptInterval); ; {
		select {
		case first := <-results:
			return first.connection, first.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-ticks:
			cancelLatest()
			cancelLatest = startAttempt()
		}
	}
}
