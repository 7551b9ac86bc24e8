package api

import (
	"context"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	testTimeout      = 20 * time.Second
	testPollInterval = 5 * time.Millisecond

	testTopology = `
depots:
  - id: north
    labels: {region: east}
    circuits: [{id: main, rating_amps: 100}, {id: left, parent: main, rating_amps: 50}]
    chargers: [{id: n1, circuit: left, max_amps: 32, fallback_amps: 6}]
  - id: south
    circuits: [{id: main, rating_amps: 100}]
    chargers: [{id: s1, circuit: main, max_amps: 32}]
`
	northCapJSON = `{"tier": "safety", "scope": {"depot": "north"}, "max_amps": 40}`
)

var (
	northCap = client.Rule{Tier: client.TierSafety, Scope: client.Scope{Depot: "north"}, MaxAmps: new(int32(40))}
	fleetCap = client.Rule{Tier: client.TierSafety, Scope: client.Scope{Fleet: true}, MaxAmps: new(int32(40))}
)

// fixture is an api node on a real socket, with testTopology applied.
type fixture struct {
	t         testing.TB
	authority *pkitest.Authority
	node      *node.Node
	store     *fakeStore
	config    Config
	address   string
	// clients has a client without retries for each role.
	clients map[string]*client.Client
	admin   *client.Client
	// stop drains the node and waits for it.
	stop func()
}

func newFixture(t testing.TB) *fixture {
	f := newUnstartedFixture(t)
	f.start()
	response := f.send(token.RoleAdmin, "PUT /v1/topology", testTopology)
	require.Equal(t, http.StatusOK, response.status, response.body)
	return f
}

func parseTestTopology(t testing.TB) *client.Fleet {
	fleet, err := topology.Parse([]byte(testTopology))
	require.NoError(t, err)
	return fleet
}

func newUnstartedFixture(t testing.TB) *fixture {
	f := &fixture{t: t, authority: pkitest.New(t), clients: map[string]*client.Client{}}
	f.node = nodetest.New(t, f.authority, pki.RoleAPI, "api-1")
	var records []*wire.Token
	for _, role := range token.Roles {
		bearer, record := token.Generate(role, role)
		records = append(records, record)
		f.clients[role] = &client.Client{Token: bearer, MaxAttempts: 1}
	}
	f.admin, f.store = f.clients[token.RoleAdmin], newFakeStore(t, records)
	return f
}

func (f *fixture) start() {
	f.config.ListenAddress = "127.0.0.1:0"
	f.config.Node = f.node
	f.t.Cleanup(f.node.Close)
	listener, err := listen(f.config)
	require.NoError(f.t, err)
	f.address = listener.Addr().String()
	ctx, cancel := context.WithCancel(context.Background())
	var server sync.WaitGroup
	server.Go(func() { assert.NoError(f.t, serve(ctx, f.node, f.store, listener, nil)) })
	httpClient := &http.Client{Transport: newValidatingTransport(f.t, f.address, &http.Transport{MaxIdleConnsPerHost: 256})}
	for _, c := range f.clients {
		c.BaseURL, c.HTTPClient = "http://"+f.address, httpClient
	}
	f.stop = func() {
		httpClient.CloseIdleConnections()
		cancel()
		server.Wait()
	}
	f.t.Cleanup(f.stop)
}

func (f *fixture) createClient(spec client.TokenSpec) *client.Client {
	created, err := f.admin.CreateToken(f.t.Context(), spec)
	require.NoError(f.t, err)
	return f.newClient(created.Bearer)
}

func (f *fixture) newClient(bearer string) *client.Client {
	c := *f.admin
	c.Token = bearer
	return &c
}

func (f *fixture) putRule(id string, rule client.Rule) uint64 {
	result, err := f.admin.PutRule(f.t.Context(), id, rule, client.WriteOptions{})
	require.NoError(f.t, err)
	return result.Version
}

type rawResponse struct {
	status int
	header http.Header
	body   string
}

// send makes a request as curl -d does. Each of headers is "Name: value".
func (f *fixture) send(role, route, body string, headers ...string) rawResponse {
	method, path, _ := strings.Cut(route, " ")
	request, err := http.NewRequestWithContext(f.t.Context(), method, f.admin.BaseURL+path, strings.NewReader(body))
	require.NoError(f.t, err)
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	if role != "" {
		request.Header.Set("Authorization", "Bearer "+f.clients[role].Token)
	}
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Set(name, value)
	}
	response, err := f.admin.HTTPClient.Do(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	if response.Header.Get("Content-Type") == client.EventContentType { // It has no end.
		return rawResponse{response.StatusCode, response.Header, ""}
	}
	content, err := io.ReadAll(response.Body)
	require.NoError(f.t, err)
	return rawResponse{response.StatusCode, response.Header, string(content)}
}

// openStalledRequest sends a request's header and none of its body.
func (f *fixture) openStalledRequest(role, route, contentLength string) net.Conn {
	connection, err := net.Dial("tcp", f.address)
	require.NoError(f.t, err)
	f.t.Cleanup(func() { connection.Close() })
	_, err = io.WriteString(connection, route+" HTTP/1.1\r\nHost: test\r\nAuthorization: Bearer "+f.clients[role].Token+
		"\r\nContent-Length: "+contentLength+"\r\n\r\n")
	require.NoError(f.t, err)
	return connection
}

func (r rawResponse) decodeProblem(t testing.TB) client.Problem {
	t.Helper()
	require.Equal(t, problemContentType, r.header.Get("Content-Type"), r.body)
	var decoded client.Problem
	require.NoError(t, json.Unmarshal([]byte(r.body), &decoded))
	require.Equal(t, r.status, decoded.Status)
	return decoded
}

func requireStatus(t testing.TB, expected int, err error) {
	t.Helper()
	var actual *client.Problem
	require.ErrorAs(t, err, &actual)
	require.Equal(t, expected, actual.Status, actual.Detail)
}
