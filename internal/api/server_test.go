package api

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/common/expfmt"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

func TestPlainHTTPIsRefusedOutsideLoopback(t *testing.T) {
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0"} {
		_, err := listen(Config{ListenAddress: address})
		assert.ErrorContains(t, err, "--tls-cert", address)
	}
}

func TestHTTPSServesHTTP2(t *testing.T) {
	// httptest has a certificate for the loopback address, and a client that trusts it.
	issuer := httptest.NewUnstartedServer(nil)
	issuer.EnableHTTP2 = true
	issuer.StartTLS()
	defer issuer.Close()
	f := newUnstartedFixture(t)
	f.config = writeCertificate(t, issuer.TLS.Certificates[0])
	f.start()
	response, err := issuer.Client().Get("https://" + f.address + "/healthz")
	require.NoError(t, err)
	defer response.Body.Close()
	assert.Equal(t, "HTTP/2.0 200 OK", response.Proto+" "+response.Status)
}

func writeCertificate(t *testing.T, certificate tls.Certificate) Config {
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	require.NoError(t, err)
	content := append(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate.Certificate[0]}),
		pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key})...)
	path := filepath.Join(t.TempDir(), "api.pem")
	require.NoError(t, os.WriteFile(path, content, 0o600))
	return Config{TLSCertificateFile: path, TLSKeyFile: path}
}

func TestStalledBodiesExhaustOnlyTheirOwnToken(t *testing.T) {
	f := newFixture(t)
	var connections []net.Conn
	for range tokenBudgetBytes / largeBodyBytes {
		connection := f.openStalledRequest("operator", "POST /v1/rules:batch", fmt.Sprint(largeBodyBytes)+"\r\nExpect: 100-continue")
		// The server sends this line once it has admitted the request.
		line, err := bufio.NewReader(connection).ReadString('\n')
		require.NoError(t, err)
		require.Contains(t, line, "100 Continue")
		connections = append(connections, connection)
	}
	assert.Equal(t, http.StatusTooManyRequests, f.send("operator", "GET /v1/rules", "").status)
	assert.Equal(t, http.StatusTooManyRequests, f.send("operator", "PUT /v1/rules/cut?wait=enforced", "{}").status)
	assert.Equal(t, http.StatusOK, f.send("viewer", "GET /v1/rules", "").status)
	assert.Equal(t, http.StatusOK, f.send("safety", "PUT /v1/rules/cut", northCapJSON).status)

	connections[0].Close()
	require.Eventually(t, func() bool { return f.send("operator", "GET /v1/rules", "").status == http.StatusOK }, testTimeout, testPollInterval)
}

func TestRefusalDoesNotWaitForTheBody(t *testing.T) {
	f := newFixture(t)
	connection := f.openStalledRequest("viewer", "PUT /v1/rules/cut", "100")
	require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	line, err := bufio.NewReader(connection).ReadString('\n')
	require.NoError(t, err)
	assert.Contains(t, line, "403")
}

func TestStalledBodyTimesOut(t *testing.T) {
	f := newFixture(t)
	connection := f.openStalledRequest("safety", "PUT /v1/rules/cut", "100")
	require.NoError(t, connection.SetDeadline(time.Now().Add(testTimeout)))
	line, err := bufio.NewReader(connection).ReadString('\n')
	require.NoError(t, err)
	assert.Contains(t, line, "408")
}

func TestOversizedChunkedBodyAndHeaderAreRefused(t *testing.T) {
	f := newFixture(t)
	assert.Equal(t, http.StatusRequestHeaderFieldsTooLarge, f.send("admin", "GET /v1/rules", "", "X-Padding: "+strings.Repeat("x", 2*maxHeaderBytes)).status)

	body := io.NopCloser(strings.NewReader(northCapJSON + strings.Repeat(" ", smallBodyBytes)))
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPut, f.admin.BaseURL+"/v1/rules/cut", body)
	require.NoError(t, err)
	request.Header.Set("Authorization", "Bearer "+f.admin.Token)
	response, err := f.admin.HTTPClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	assert.Equal(t, http.StatusRequestEntityTooLarge, response.StatusCode)
}

func TestClusterStatusWorksWithoutAQuorum(t *testing.T) {
	f := newFixture(t)
	f.startController("controller-1").confirmationAgeMs.Store(5_000)
	member := client.StoreMember{Name: "store-2", Address: "127.0.0.1:2"}
	require.NoError(t, f.admin.AddMember(t.Context(), member))
	require.NoError(t, f.admin.RemoveMember(t.Context(), "store-1"))
	requireStatus(t, http.StatusConflict, f.admin.RemoveMember(t.Context(), "store-1"))

	f.store.setFaults(storeFaults{noQuorum: true})
	actual, err := f.clients["viewer"].GetCluster(t.Context())
	require.NoError(t, err)
	assert.False(t, actual.HasQuorum)
	assert.Equal(t, []client.StoreStatus{{StoreMember: member}}, actual.Stores)
	assert.Equal(t, 2, actual.Controllers[0].DepotCount)
}

func TestClusterStatusNamesAStoreThatIsCutOffFromOtherNodes(t *testing.T) {
	problems := listProblems(&client.ClusterStatus{Stores: []client.StoreStatus{{StoreMember: client.StoreMember{Name: "store-2"}, Reachable: true}}},
		map[string][]string{"store-2": {"api-2", "controller-1"}})

	assert.Contains(t, problems, "The store node store-2 receives no heartbeats from api-2, controller-1.")
}

func TestFailedBackupSendsNoPartialFile(t *testing.T) {
	f := newFixture(t)
	var file bytes.Buffer
	require.NoError(t, f.admin.DownloadBackup(t.Context(), &file))
	assert.Equal(t, fakeBackup, file.String())

	file.Reset()
	f.store.setFaults(storeFaults{noQuorum: true})
	requireStatus(t, http.StatusServiceUnavailable, f.admin.DownloadBackup(t.Context(), &file))
	assert.Zero(t, file.Len())
}

func TestMetricsCountRequestsByOperationAndStatus(t *testing.T) {
	f := newFixture(t)
	f.send("viewer", "PUT /v1/rules/cut", northCapJSON)
	f.send("safety", "PUT /v1/rules/cut", northCapJSON)
	f.stop()
	text, err := testutil.CollectAndFormat(f.node.Registry, expfmt.TypeTextPlain, "ampgrant_api_requests_total")
	require.NoError(t, err)
	assert.Contains(t, string(text), `{code="200",operation="put-rule"} 1`)
	assert.Contains(t, string(text), `{code="403",operation="put-rule"} 1`)
}

// hostConnection is a connection from a chosen host.
type hostConnection struct {
	net.Conn
	host     byte
	isClosed bool
}

func (c *hostConnection) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, c.host)} }
func (c *hostConnection) Close() error         { c.isClosed = true; return nil }

func TestOneHostCannotHoldAllConnections(t *testing.T) {
	limits := newAdmission()
	countAccepted := func(host byte) (acceptedCount int) {
		for range maxConnectionCount {
			connection := &hostConnection{host: host}
			if limits.trackConnection(connection, http.StateNew); connection.isClosed {
				limits.trackConnection(connection, http.StateClosed)
			} else {
				acceptedCount++
			}
		}
		return acceptedCount
	}
	assert.Equal(t, sharedConnectionCount, countAccepted(1))
	assert.Equal(t, reservedConnectionsPerHost, countAccepted(2))
	assert.Equal(t, reservedConnectionsPerHost, countAccepted(3))
}

func TestConnectionPastTheLimitIsClosed(t *testing.T) {
	limits := newAdmission()
	limits.connectionCount.Store(maxConnectionCount - 1)
	for _, expected := range []error{nil, io.ErrClosedPipe} {
		connection, _ := net.Pipe()
		limits.trackConnection(connection, http.StateNew)
		assert.Equal(t, expected, connection.SetDeadline(time.Time{}))
	}
	assert.True(t, limits.isNearConnectionLimit())
}

func TestHeaderJustOverItsLimitIsRefused(t *testing.T) {
	f := newFixture(t)
	for paddingBytes, expected := range map[int]int{maxHeaderBytes - 1024: http.StatusOK, maxHeaderBytes: http.StatusRequestHeaderFieldsTooLarge} {
		assert.Equal(t, expected, f.send("admin", "GET /v1/rules", "", "X-Padding: "+strings.Repeat("x", paddingBytes)).status)
	}
}
