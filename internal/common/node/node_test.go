package node

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
)

// startNode starts a node named after its role.
func startNode(t *testing.T, authority *pkitest.Authority, role pki.Role, options Options) *Node {
	t.Helper()
	options.CredentialsDirectory = t.TempDir()
	require.NoError(t, authority.NewCredentials(role, string(role)+"-1").Save(options.CredentialsDirectory))
	n, err := Start(options)
	require.NoError(t, err)
	t.Cleanup(n.Close)
	return n
}

func TestStartRefusesBadOptions(t *testing.T) {
	directory := t.TempDir()
	require.NoError(t, pkitest.New(t).NewCredentials(pki.RoleStore, "store-1").Save(directory))
	for expectedError, options := range map[string]Options{
		`--log-level "loud"`:                          {LogLevel: "loud"},
		`--source-address "127.0.0.1:80"`:             {SourceAddress: "127.0.0.1:80"},
		`--metrics-listen "127.0.0.1"`:                {MetricsAddress: "127.0.0.1"},
		`--name "store-2" differs from the name "s`:   {Name: "store-2", CredentialsDirectory: directory},
		`store node "store-1", expected the role api`: {Role: pki.RoleAPI, CredentialsDirectory: directory},
		"node.crt: no such file":                      {CredentialsDirectory: t.TempDir()},
	} {
		_, err := Start(options)
		assert.ErrorContains(t, err, expectedError)
	}
}

func TestMonitoringEndpoints(t *testing.T) {
	n := startNode(t, pkitest.New(t), pki.RoleStore, Options{MetricsAddress: "127.0.0.1:0"})
	assert.Equal(t, "store-1", n.Name)
	assertResponse := func(path string, expectedStatus int, expectedText string) {
		t.Helper()
		response, err := http.Get("http://" + n.monitor.address.String() + path)
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		assert.Equal(t, expectedStatus, response.StatusCode)
		assert.Contains(t, string(body), expectedText)
	}

	assertResponse("/metrics", http.StatusOK, "go_goroutines")
	assertResponse("/debug/pprof/goroutine?debug=1", http.StatusOK, "goroutine profile")
	assertResponse("/healthz", http.StatusOK, "ok")
	assertResponse("/readyz", http.StatusServiceUnavailable, "starting")
	n.SetReadinessCheck(func() error { return errors.New("no leader") })
	assertResponse("/readyz", http.StatusServiceUnavailable, "no leader")
	n.SetReadinessCheck(func() error { return nil })
	assertResponse("/readyz", http.StatusOK, "ok")
}

func TestProfilesAreServedOnLoopbackOnly(t *testing.T) {
	n := startNode(t, pkitest.New(t), pki.RoleStore, Options{})
	for listenIP, expectedStatus := range map[string]int{
		"127.0.0.1": http.StatusOK,
		"::1":       http.StatusOK,
		"0.0.0.0":   http.StatusNotFound,
		"::":        http.StatusNotFound,
		"192.0.2.1": http.StatusNotFound,
	} {
		recorder := httptest.NewRecorder()
		n.newMonitorHandler(net.ParseIP(listenIP)).ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, "/debug/pprof/", nil))
		assert.Equal(t, expectedStatus, recorder.Code, listenIP)
	}
}

func TestServeAfterStopIsNoError(t *testing.T) {
	server := startNode(t, pkitest.New(t), pki.RoleController, Options{}).NewGRPCServer(pki.RoleAPI)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server.Stop()
	require.NoError(t, server.Serve(listener))
}
