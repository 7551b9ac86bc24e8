package proxy

import (
	"io"
	"net"
	"os"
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
