package proxy

import (
	"errors"
	"io"
	"net"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

const serverSource = "127.1.0.1"

// connectThroughProxy returns both ends of a connection from clientSource.
func connectThroughProxy(t *testing.T, n *Network, clientSource string) (client, server net.Conn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	address, err := n.StartProxy(listener.Addr().String(), serverSource)
	require.NoError(t, err)
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(clientSource)}}
	client, err = dialer.Dial("tcp", address)
	require.NoError(t, err)
	server, err = listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { client.Close(); server.Close() })
	return client, server
}

func readByte(connection net.Conn, timeout time.Duration) error {
	if err := connection.SetReadDeadline(time.Now().Add(timeout)); err != nil {
		return err
	}
	_, err := connection.Read(make([]byte, 1))
	return err
}

func TestBlockedLinkHoldsBackOneDirectionOfOneSource(t *testing.T) {
	n := NewNetwork()
	defer n.Close()
	client, server := connectThroughProxy(t, n, "127.1.0.2")
	otherClient, otherServer := connectThroughProxy(t, n, "127.1.0.3")
	unblock := n.BlockLinks([]Link{{From: "127.1.0.2", To: serverSource}})
	for _, connection := range []net.Conn{client, server, otherClient} {
		_, err := connection.Write([]byte{1})
		require.NoError(t, err)
	}
	assert.NoError(t, readByte(otherServer, time.Minute))
	assert.NoError(t, readByte(client, time.Minute))
	require.NoError(t, client.Close())
	assert.ErrorIs(t, readByte(server, 200*time.Millisecond), os.ErrDeadlineExceeded)

	unblock()
	assert.NoError(t, readByte(server, time.Minute))
	assert.ErrorIs(t, readByte(server, time.Minute), io.EOF)
}

func TestDelayedDataKeepsItsOrderAndPrecedesTheClose(t *testing.T) {
	const firstDelay = 100 * time.Millisecond
	n := NewNetwork()
	defer n.Close()
	var delay atomic.Int64
	delay.Store(int64(firstDelay))
	drawn := make(chan struct{}, 100)
	n.SetDelay([]Link{{From: "127.1.0.2", To: serverSource}}, func() time.Duration {
		defer func() { drawn <- struct{}{} }()
		return time.Duration(delay.Load())
	})
	client, server := connectThroughProxy(t, n, "127.1.0.2")
	start := time.Now()
	for _, value := range []byte{1, 2, 3} {
		_, err := client.Write([]byte{value})
		require.NoError(t, err)
		<-drawn
	}
	delay.Store(0)
	_, err := client.Write([]byte{4})
	require.NoError(t, errors.Join(err, client.Close()))

	received, err := io.ReadAll(server)
	require.NoError(t, err)
	assert.Equal(t, []byte{1, 2, 3, 4}, received)
	assert.GreaterOrEqual(t, time.Since(start), firstDelay)
}
