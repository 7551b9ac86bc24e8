package tlsrecord

import (
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var getCertificates = sync.OnceValue(func() []tls.Certificate {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	return server.TLS.Certificates
})

func newServerConfig(clientAuth tls.ClientAuthType) *tls.Config {
	selected := &tls.Config{Certificates: getCertificates(), ClientAuth: clientAuth}
	config := &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return selected, nil }}
	config.SetSessionTicketKeys([][32]byte{{1}})
	return config
}

func newClientConfig(version uint16) *tls.Config {
	return &tls.Config{
		InsecureSkipVerify: true, ServerName: "server", MaxVersion: version,
		Certificates: getCertificates(), ClientSessionCache: tls.NewLRUClientSessionCache(1),
	}
}

func listen(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func acceptConnection(t *testing.T, listener net.Listener, config *tls.Config) *Conn {
	plain, err := listener.Accept()
	require.NoError(t, err)
	t.Cleanup(func() { plain.Close() })
	require.NoError(t, plain.SetDeadline(time.Now().Add(time.Minute)))
	server, err := Accept(plain, config)
	require.NoError(t, err)
	return server
}

// connectEchoClient returns the server's side of a connection whose crypto/tls client sends "hi" and then returns all data.
func connectEchoClient(t *testing.T, serverConfig, clientConfig *tls.Config) (server *Conn, clientResult <-chan error) {
	listener, result := listen(t), make(chan error, 1)
	go func() {
		client, err := tls.Dial("tcp", listener.Addr().String(), clientConfig)
		if err == nil {
			defer client.Close()
			_, err = io.Copy(client, io.MultiReader(bytes.NewBufferString("hi"), client))
		}
		result <- err
	}()
	server = acceptConnection(t, listener, serverConfig)
	requireRead(t, server, []byte("hi"))
	return server, result
}

func requireRead(t *testing.T, source io.Reader, expected []byte) {
	actual := make([]byte, len(expected))
	_, err := io.ReadFull(source, actual)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func requireEcho(t *testing.T, server *Conn, byteCount int) {
	// Zeros at the end of a record must not pass for padding.
	data := bytes.Repeat([]byte{7, 0, 0, 0}, byteCount)[:byteCount]
	_, err := server.Write(data)
	require.NoError(t, err)
	requireRead(t, server, data)
}

func TestConnectionWorksWithCryptoTLS(t *testing.T) {
	t.Parallel()
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		// These send the ticket at different points of the handshake.
		for _, clientAuth := range []tls.ClientAuthType{tls.NoClientCert, tls.RequireAnyClientCert} {
			serverConfig, clientConfig := newServerConfig(clientAuth), newClientConfig(version)
			for _, isResumed := range []bool{false, true} {
				server, clientResult := connectEchoClient(t, serverConfig, clientConfig)
				require.Equal(t, isResumed, server.ConnectionState().DidResume)
				for _, byteCount := range []int{1, 4, 1 << 14, 1<<14 + 1, 40_000} {
					requireEcho(t, server, byteCount)
				}
				_, err := server.Conn.Write(server.Layer.SealAlert(nil))
				require.NoError(t, err)
				require.NoError(t, <-clientResult)
				_, err = server.Read(make([]byte, 1))
				require.ErrorIs(t, err, io.EOF)
			}
		}
	}
}

func TestClientWorksWithCryptoTLS(t *testing.T) {
	t.Parallel()
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		listener := tls.NewListener(listen(t), newServerConfig(tls.RequireAnyClientCert))
		go func() {
			for server, err := listener.Accept(); err == nil; server, err = listener.Accept() {
				_, _ = io.Copy(server, server)
			}
		}()
		for _, certificates := range [][]tls.Certificate{nil, getCertificates()} {
			plain, err := net.Dial("tcp", listener.Addr().String())
			require.NoError(t, err)
			config := newClientConfig(version) // Its cache makes the server send a ticket.
			config.Certificates = certificates
			client, err := Connect(plain, config)
			if certificates != nil {
				require.NoError(t, err)
				requireEcho(t, client, 40_000)
			} else {
				if err == nil { // In TLS 1.3 the server's alert follows the client's handshake.
					_, err = client.Read(make([]byte, 1))
				}
				require.ErrorContains(t, err, "remote error: tls:")
			}
			plain.Close()
		}
	}
}
