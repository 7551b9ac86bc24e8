package socket_test

import (
	"net"
	"testing"

	"golang.org/x/net/nettest"

	"github.com/veltra-depots/ampgrant/internal/socket"
)

func TestWrappedConnectionsBehaveLikeNetConn(t *testing.T) {
	nettest.TestConn(t, func() (client, server net.Conn, stop func(), err error) {
		listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
		if err != nil {
			return nil, nil, nil, err
		}
		defer listener.Close()
		if client, err = net.Dial("tcp", listener.Addr().String()); err != nil {
			return nil, nil, nil, err
		}
		if client, err = socket.Wrap(client); err != nil {
			return nil, nil, nil, err
		}
		server, err = socket.Listener{TCPListener: listener}.Accept()
		return client, server, func() { client.Close(); server.Close() }, err
	})
}
