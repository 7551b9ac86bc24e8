package tlsrecord

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"io"
	"net"
	"net/http/httptest"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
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
				_, isCompact := server.Layer.(*compactLayer)
				require.Equal(t, version == tls.VersionTLS13, isCompact)
				require.Equal(t, isResumed, server.ConnectionState().DidResume)
				for _, byteCount := range []int{1, 4, maxPlaintextBytes, maxPlaintextBytes + 1, 40_000} {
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

func TestOnlyAClientSkipsTickets(t *testing.T) {
	t.Parallel()
	messages := slices.Concat([]byte{messageNewSessionTicket, 0, 0, 2, 24, 0}, []byte{messageNewSessionTicket, 0, 0, 0}, keyUpdate)
	for recordBytes := 1; recordBytes <= len(messages); recordBytes++ {
		for _, isClient := range []bool{true, false} {
			layer, peer := newLayerPair(t)
			layer.isClient = isClient
			var records []byte
			for content := range slices.Chunk(messages, recordBytes) {
				records = peer.sealRecord(records, typeHandshake, content)
			}
			require.NoError(t, peer.updateSecret(layer.suite))
			plaintext, err := layer.Open(nil, peer.sealRecord(records, typeApplicationData, []byte("x")))
			require.Equal(t, isClient, err == nil && string(plaintext) == "x")
		}
	}
}

func TestKeyUpdatesWorkWithCryptoTLS(t *testing.T) {
	t.Parallel()
	server, _ := connectEchoClient(t, newServerConfig(tls.NoClientCert), newClientConfig(tls.VersionTLS13))
	layer := server.Layer.(*compactLayer)
	for range 3 {
		previousSecret := layer.inbound.secret
		_, err := server.Conn.Write(layer.outbound.sealRecord(nil, typeHandshake, keyUpdateRequest))
		require.NoError(t, err)
		require.NoError(t, layer.outbound.updateSecret(layer.suite))
		requireEcho(t, server, 10)
		require.NotEqual(t, previousSecret, layer.inbound.secret)
	}
}

// crypto/tls can neither select a cipher suite of TLS 1.3, nor pad records, nor request a key update.
func TestConnectionWorksWithOpenSSL(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("openssl"); err != nil {
		t.Skip(err)
	}
	for suiteID := range cipherSuites {
		listener := listen(t)
		client := exec.CommandContext(t.Context(), "openssl", "s_client", "-brief", "-connect", listener.Addr().String(),
			"-ciphersuites", tls.CipherSuiteName(suiteID), "-record_padding", "512")
		input, err := client.StdinPipe()
		require.NoError(t, err)
		output, err := client.StdoutPipe()
		require.NoError(t, err)
		diagnostics, err := client.StderrPipe()
		require.NoError(t, err)
		require.NoError(t, client.Start())
		server := acceptConnection(t, listener, newServerConfig(tls.NoClientCert))
		require.Equal(t, suiteID, server.ConnectionState().CipherSuite)
		layer := server.Layer.(*compactLayer)
		previousSecret := layer.outbound.secret

		_, err = io.WriteString(input, "K\n") // This command requests a key update.
		require.NoError(t, err)
		for lines := bufio.NewScanner(diagnostics); lines.Text() != "KEYUPDATE"; {
			require.True(t, lines.Scan())
		}
		_, err = io.WriteString(input, "up\n")
		require.NoError(t, err)
		requireRead(t, server, []byte("up\n"))
		_, err = server.Write([]byte("down\n"))
		require.NoError(t, err)
		requireRead(t, output, []byte("down\n"))
		require.NotEqual(t, previousSecret, layer.outbound.secret)
		require.NoError(t, input.Close())
		require.NoError(t, client.Wait())
	}
}

// newLayerPair returns a layer, and the direction with which its peer sends.
func newLayerPair(t require.TestingT) (*compactLayer, *direction) {
	layer, peer := &compactLayer{suite: cipherSuites[tls.TLS_AES_128_GCM_SHA256]}, &direction{}
	for _, d := range []*direction{&layer.inbound, &layer.outbound, peer} {
		require.NoError(t, d.setSecret(layer.suite, make([]byte, 32)))
	}
	return layer, peer
}

func TestOpenDoesNotDependOnHowRecordsAreSplit(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		layer, peer := newLayerPair(t)
		var records, expected, actual []byte
		for _, content := range rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 1, 50), 1, 10).Draw(t, "contents") {
			if splitIndex := rapid.IntRange(0, 8).Draw(t, "splitIndex"); splitIndex > 0 && splitIndex < len(keyUpdate) {
				records = peer.sealRecord(peer.sealRecord(records, typeHandshake, keyUpdate[:splitIndex]), typeHandshake, keyUpdate[splitIndex:])
				require.NoError(t, peer.updateSecret(layer.suite))
			}
			records, expected = peer.sealRecord(records, typeApplicationData, content), append(expected, content...)
		}
		for segment := range slices.Chunk(records, rapid.IntRange(1, 100).Draw(t, "segmentBytes")) {
			var err error
			actual, err = layer.Open(actual, segment)
			require.NoError(t, err)
			clear(segment)
		}
		require.Equal(t, expected, actual)
		require.Nil(t, layer.partialRecord)
	})
}

func TestNoAlteredRecordIsOpened(t *testing.T) {
	t.Parallel()
	const recordBytes = headerBytes + 4 + 1 + 16
	for bitIndex := range 8 * recordBytes {
		layer, peer := newLayerPair(t)
		records := peer.sealRecord(nil, typeApplicationData, []byte("data"))
		records[bitIndex/8] ^= 1 << (bitIndex % 8)
		plaintext, err := layer.Open(nil, append(records, make([]byte, maxRecordBytes)...))
		require.Error(t, err)
		require.Empty(t, plaintext)
	}
}

func TestInvalidRecordEndsTheConnectionWithItsAlert(t *testing.T) {
	t.Parallel()
	seal := func(contentType byte, content []byte, count int) func(*direction) []byte {
		return func(peer *direction) (records []byte) {
			for range count {
				records = peer.sealRecord(records, contentType, content)
			}
			return records
		}
	}
	for name, test := range map[string]struct {
		build func(peer *direction) []byte
		alert byte
	}{
		"replay":          {func(peer *direction) []byte { peer.sequence--; return seal(typeApplicationData, []byte("x"), 1)(peer) }, alertBadRecordMAC},
		"no ciphertext":   {func(*direction) []byte { return []byte{23, 3, 3, 0, 0} }, alertBadRecordMAC},
		"plaintext alert": {func(*direction) []byte { return []byte{21, 3, 3, 0, 2, 1, 0} }, alertUnexpectedMessage},
		"long ciphertext": {func(*direction) []byte { return []byte{23, 3, 3, 0x41, 1} }, alertRecordOverflow},
		"long plaintext":  {seal(typeApplicationData, make([]byte, maxPlaintextBytes+1), 1), alertRecordOverflow},
		"only padding":    {seal(0, make([]byte, 9), 1), alertUnexpectedMessage},
		"unknown type":    {seal(20, []byte{1}, 1), alertUnexpectedMessage},
		"empty records":   {seal(typeApplicationData, nil, maxIgnoredRecordCount+1), alertUnexpectedMessage},
		"short alert":     {seal(typeAlert, []byte{1}, 1), alertDecodeError},
		"empty handshake": {seal(typeHandshake, nil, 1), alertUnexpectedMessage},
		"other handshake": {seal(typeHandshake, []byte{1, 0, 0, 0}, 1), alertUnexpectedMessage},
		"two updates":     {seal(typeHandshake, bytes.Repeat(keyUpdate, 2), 1), alertUnexpectedMessage},
		"interrupted update": {func(peer *direction) []byte {
			return peer.sealRecord(peer.sealRecord(nil, typeHandshake, keyUpdate[:2]), typeApplicationData, []byte("x"))
		}, alertUnexpectedMessage},
	} {
		layer, peer := newLayerPair(t)
		first := peer.sealRecord(nil, typeApplicationData, []byte("valid"))
		plaintext, err := layer.Open(nil, append(first, test.build(peer)...))
		require.Equal(t, "valid", string(plaintext), name)
		require.Equal(t, tls.AlertError(test.alert), err, name)

		plaintext, err = layer.Open(nil, peer.sealRecord(nil, typeApplicationData, []byte("late")))
		require.Error(t, err, name)
		require.Empty(t, plaintext, name)
		_, receiver := newLayerPair(t)
		alert, err := receiver.openRecord(nil, layer.SealAlert(nil))
		require.NoError(t, err, name)
		require.Equal(t, []byte{levelFatal, test.alert, typeAlert}, alert, name)
	}
}
