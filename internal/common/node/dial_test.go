package node

import (
	"context"
	"io"
	"net"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
)

// newPartitionedDial loses each attempt that starts within outage, and completes the others after roundTrip.
func newPartitionedDial(outage, roundTrip time.Duration) func(context.Context) (net.Conn, error) {
	start := time.Now()
	return func(ctx context.Context) (net.Conn, error) {
		delay := roundTrip
		if time.Since(start) < outage {
			delay = time.Hour
		}
		if err := wait.Sleep(ctx, delay); err != nil {
			return nil, err
		}
		connection, _ := net.Pipe()
		return connection, nil
	}
}

func TestStaggeredDialConnectsSoonAfterAPartitionAndToADistantPeer(t *testing.T) {
	for _, test := range []struct{ outage, roundTrip, expected time.Duration }{
		{1250 * time.Millisecond, 2 * time.Millisecond, 1302 * time.Millisecond},
		{0, 650 * time.Millisecond, 650 * time.Millisecond},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			_, err := dialStaggered(t.Context(), newPartitionedDial(test.outage, test.roundTrip))
			require.NoError(t, err)
			require.Equal(t, test.expected, time.Since(start))
		})
	}
}

func TestStaggeredDialReturnsARefusalAndATimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, err := dialStaggered(t.Context(), func(context.Context) (net.Conn, error) { return nil, syscall.ECONNREFUSED })
		require.ErrorIs(t, err, syscall.ECONNREFUSED)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = dialStaggered(ctx, newPartitionedDial(time.Minute, 0))
		require.ErrorIs(t, err, context.DeadlineExceeded)
	})
}

func TestStaggeredDialClosesTheLaterConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		peers := make(chan net.Conn, 2)
		_, err := dialStaggered(t.Context(), func(context.Context) (net.Conn, error) {
			time.Sleep(dialAttemptInterval * 3 / 2)
			connection, peer := net.Pipe()
			peers <- peer
			return connection, nil
		})
		require.NoError(t, err)
		<-peers
		_, err = (<-peers).Read(make([]byte, 1))
		require.ErrorIs(t, err, io.EOF)
	})
}
