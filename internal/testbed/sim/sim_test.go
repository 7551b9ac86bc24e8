package sim

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
	"github.com/veltra-depots/ampgrant/pkg/frame"
)

const testTimeout = 30 * time.Second

// testBed is a simulator of the charger "c1", and two listeners that stand in for gateways.
type testBed struct {
	t           *testing.T
	config      Config
	connections chan *chargerConnection
	stop        func()
}

// chargerConnection is the gateway's end of a connection.
type chargerConnection struct {
	*tls.Conn
	t      *testing.T
	reader *frame.Reader
}

func startTestBed(t *testing.T) *testBed {
	t.Parallel()
	authority := pkitest.New(t)
	bed := &testBed{t: t, connections: make(chan *chargerConnection, 100), config: Config{
		Node:             nodetest.New(t, authority, pki.RoleAPI, "sim"),
		Issuer:           authority.GetChargerIssuer(),
		Chargers:         []topology.Charger{{ID: "c1", MaxAmps: 32}},
		AdminToken:       "admin.secret",
		DataDirectory:    t.TempDir(),
		HistoryDirectory: t.TempDir(),
	}}
	serverConfig := authority.NewCredentials(pki.RoleGateway, "gateway").ServerConfig(pki.RoleCharger)
	for range 2 {
		listener, err := tls.Listen("tcp", nodetest.ReserveAddress(t).String(), serverConfig)
		require.NoError(t, err)
		t.Cleanup(func() { listener.Close() })
		bed.config.GatewayAddresses = append(bed.config.GatewayAddresses, listener.Addr().String())
		go func() {
			for connection, err := listener.Accept(); err == nil; connection, err = listener.Accept() {
				bed.connections <- &chargerConnection{connection.(*tls.Conn), t, frame.NewReader(connection)}
			}
		}()
	}
	bed.startSimulator()
	return bed
}

func (b *testBed) startSimulator() {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b.t, err)
	b.config.ListenAddress = listener.Addr().String()
	b.config.Node.Registry = prometheus.NewRegistry()
	ctx, cancel := context.WithCancel(context.Background())
	result := make(chan error, 1)
	go func() { result <- serve(ctx, b.config, listener) }()
	b.stop = sync.OnceFunc(func() {
		cancel()
		require.NoError(b.t, <-result)
	})
	b.t.Cleanup(b.stop)
}

// acceptCharger returns the next connection with its first Status.
func (b *testBed) acceptCharger(expectedID string) (*chargerConnection, *chargerpb.Status) {
	select {
	case connection := <-b.connections:
		b.t.Cleanup(func() { connection.Close() })
		require.NoError(b.t, connection.SetDeadline(time.Now().Add(testTimeout)))
		hello := connection.readUplink().Hello
		require.Equal(b.t, expectedID, hello.ChargerId)
		require.EqualValues(b.t, charger.ProtocolVersion, hello.ProtocolVersion)
		return connection, connection.readUplink().Status
	case <-time.After(testTimeout):
		require.FailNow(b.t, "no charger connected")
		return nil, nil
	}
}

func (b *testBed) sendRequest(token, method, path, body string) (statusCode int, responseBody string) {
	request, err := http.NewRequest(method, "http://"+b.config.ListenAddress+"/v1/chargers"+path, strings.NewReader(body))
	require.NoError(b.t, err)
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := http.DefaultClient.Do(request)
	require.NoError(b.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(b.t, err)
	return response.StatusCode, string(content)
}

func (b *testBed) callAPI(method, path, body string) string {
	statusCode, responseBody := b.sendRequest(b.config.AdminToken, method, path, body)
	require.Less(b.t, statusCode, 300, responseBody)
	return responseBody
}

func (b *testBed) listChargers() []ChargerView {
	var list ChargerList
	require.NoError(b.t, json.Unmarshal([]byte(b.callAPI("GET", "", "")), &list))
	return list.Chargers
}

// readHistory stops the simulator and returns its events.
func (b *testBed) readHistory() (events []*historypb.Event) {
	b.stop()
	paths, err := history.ListFiles(b.config.HistoryDirectory)
	require.NoError(b.t, err)
	reader, err := history.Open(paths[0])
	require.NoError(b.t, err)
	defer reader.Close()
	for encoded, err := reader.Next(); err == nil; encoded, err = reader.Next() {
		event := &historypb.Event{}
		require.NoError(b.t, event.UnmarshalVT(encoded))
		events = append(events, event)
	}
	return events
}

func (c *chargerConnection) readUplink() *chargerpb.Uplink {
	payload, err := c.reader.ReadPayload()
	require.NoError(c.t, err)
	uplink, err := new(frame.UplinkDecoder).Decode(payload)
	require.NoError(c.t, err)
	return uplink
}

func (c *chargerConnection) waitForStatus(matches func(*chargerpb.Status) bool) *chargerpb.Status {
	for {
		if status := c.readUplink().Status; matches(status) {
			return status
		}
	}
}

func (c *chargerConnection) sendGrant(anchor *chargerpb.Status, sequence uint64, lease time.Duration) {
	encoded, err := frame.Append(nil, &chargerpb.Downlink{Grant: &chargerpb.Grant{
		Epoch: 1, Sequence: sequence, RuleVersion: 9, LimitAmps: 32, FallbackAmps: 6,
		BootId: anchor.BootId, ExpiresAt: anchor.Clock + lease.Microseconds(), SeenClock: anchor.Clock,
	}})
	require.NoError(c.t, err)
	_, err = c.Write(encoded)
	require.NoError(c.t, err)
}

func (c *chargerConnection) grantAndWait(anchor *chargerpb.Status, lease time.Duration) *chargerpb.Status {
	c.sendGrant(anchor, 1, lease)
	return c.waitForStatus(func(s *chargerpb.Status) bool { return s.Sequence == 1 })
}

func (c *chargerConnection) getDeviceID() []byte {
	peer, err := pki.GetPeer(c.ConnectionState())
	require.NoError(c.t, err)
	return peer.DeviceID
}

func TestLeaseExpiryIsRecordedAtItsTime(t *testing.T) {
	bed := startTestBed(t)
	connection, anchor := bed.acceptCharger("c1")
	bed.callAPI("PATCH", "/c1", `{"clock_drift_ppm": -10000}`)
	require.EqualValues(t, 32, connection.grantAndWait(anchor, 3*time.Second).LimitAmps)
	require.Eventually(t, func() bool { return bed.listChargers()[0].ActiveAmps == 6 }, testTimeout, 20*time.Millisecond)

	events := bed.readHistory()
	granted, expired := events[len(events)-2], events[len(events)-1]
	require.True(t, expired.ChargerState.LeaseExpired)
	require.InDelta(t, granted.ChargerState.ExpiresAt, expired.ChargerState.Clock, 3)
	elapsedMicros := float64(expired.UnixNanos-granted.UnixNanos) / 1000
	require.InEpsilon(t, 0.99*elapsedMicros, expired.ChargerState.Clock-granted.ChargerState.Clock, 0.002)
}

func TestStateRecordsTheClockOfThePrecedingStatus(t *testing.T) {
	bed := startTestBed(t)
	connection, anchor := bed.acceptCharger("c1")
	applied := connection.grantAndWait(anchor, time.Minute)
	discarded := connection.grantAndWait(anchor, time.Minute)
	require.Greater(t, discarded.Clock, applied.Clock)
	connection.sendGrant(anchor, 2, time.Minute)
	connection.waitForStatus(func(s *chargerpb.Status) bool { return s.Sequence == 2 })

	events := bed.readHistory()
	require.Equal(t, discarded.Clock, events[len(events)-1].ChargerState.PreviousStatusClock)
}

func TestChargerResumesItsSessionAtTheOtherGateway(t *testing.T) {
	bed := startTestBed(t)
	first, anchor := bed.acceptCharger("c1")
	first.grantAndWait(anchor, time.Minute)
	first.Close()
	second, status := bed.acceptCharger("c1")
	require.NotEqual(t, first.LocalAddr(), second.LocalAddr())
	require.True(t, second.ConnectionState().DidResume)
	require.EqualValues(t, 32, status.LimitAmps)
}

func TestChargerLeavesSilentGateway(t *testing.T) {
	bed := startTestBed(t)
	start := time.Now()
	first, _ := bed.acceptCharger("c1")
	second, _ := bed.acceptCharger("c1")
	require.NotEqual(t, first.LocalAddr(), second.LocalAddr())
	require.GreaterOrEqual(t, time.Since(start), charger.SilenceTimeout)
}

func TestChargerNeedsNoHandshakeAfterAStallOfAllGateways(t *testing.T) {
	bed := startTestBed(t)
	stalled, anchor := bed.acceptCharger("c1")
	var attempt *chargerConnection
	select {
	case attempt = <-bed.connections: // Its handshake gets no answer.
	case <-time.After(testTimeout):
		require.FailNow(t, "the charger has not given up the silent connection")
	}
	defer attempt.Close()

	require.EqualValues(t, 32, stalled.grantAndWait(anchor, time.Minute).LimitAmps)
	require.Equal(t, stalled.LocalAddr().String(), bed.listChargers()[0].Gateway)
	require.NoError(t, attempt.SetDeadline(time.Now().Add(testTimeout)))
	_, err := io.Copy(io.Discard, attempt.NetConn())
	require.NoError(t, err, "the charger must close its attempt")

	stalled.Close()
	_, status := bed.acceptCharger("c1")
	require.EqualValues(t, 32, status.LimitAmps)
}

func TestKeyAndFallbackSurviveRebootAndRestartButNotReplacement(t *testing.T) {
	bed := startTestBed(t)
	original, anchor := bed.acceptCharger("c1")
	original.grantAndWait(anchor, time.Minute)
	requireBoot := func(bootID uint64, amps int32, isSameDevice bool) {
		connection, status := bed.acceptCharger("c1")
		expected := &chargerpb.Status{BootId: bootID, Clock: status.Clock, LimitAmps: amps, FallbackAmps: amps, AwaitsEcho: true, SupportsSteps: true}
		require.True(t, expected.EqualVT(status), "expected %v, actual %v", expected, status)
		require.Equal(t, isSameDevice, string(original.getDeviceID()) == string(connection.getDeviceID()))
	}

	bed.callAPI("POST", "/c1/reboot", "")
	requireBoot(2, 6, true)
	start := time.Now()
	bed.callAPI("POST", "/c1/reboot", `{"downtime_ms": 300}`)
	requireBoot(3, 6, true)
	require.GreaterOrEqual(t, time.Since(start), 300*time.Millisecond)
	bed.stop()
	bed.startSimulator()
	requireBoot(4, 6, true)
	bed.callAPI("POST", "/c1/replace", "")
	requireBoot(5, 0, false)
}

func TestInjectedFaultsKeepTheConnectionOpen(t *testing.T) {
	bed := startTestBed(t)
	connection, anchor := bed.acceptCharger("c1")
	bed.callAPI("PATCH", "/c1", `{"uplink_loss": 1}`)
	bed.callAPI("PATCH", "/c1", `{"demand_max_amps": 11}`)
	bed.callAPI("POST", ":batch", `{"chargers": [{"id": "c1", "uplink_loss": 0, "duplicate": 1, "demand_max_amps": 12}]}`)
	status := connection.waitForStatus(func(s *chargerpb.Status) bool { return s.DemandMaxAmps != 0 })
	require.EqualValues(t, 12, status.DemandMaxAmps)
	require.True(t, status.EqualVT(connection.readUplink().Status))

	bed.callAPI("PATCH", "/c1", `{"delay_ms": 100, "apply_delay_ms": 100}`)
	start := time.Now()
	connection.grantAndWait(anchor, time.Minute)
	require.GreaterOrEqual(t, time.Since(start), 300*time.Millisecond)
	events := bed.readHistory()
	require.True(t, events[len(events)-1].ChargerState.Impaired)
}

func TestChargersAreAddedAndRemovedAtRunTime(t *testing.T) {
	bed := startTestBed(t)
	connection, anchor := bed.acceptCharger("c1")
	connection.grantAndWait(anchor, time.Minute)
	bed.callAPI("PUT", "/c2", "")
	bed.acceptCharger("c2")
	bed.callAPI("DELETE", "/c1", "")
	require.Len(t, bed.listChargers(), 1)
	events := bed.readHistory()
	require.Equal(t, "c1", events[len(events)-1].ChargerId)
	require.Zero(t, events[len(events)-1].ChargerState.ActiveAmps)
}

func TestInvalidRequestIsRefusedAndChangesNothing(t *testing.T) {
	bed := startTestBed(t)
	connection, anchor := bed.acceptCharger("c1")
	connection.grantAndWait(anchor, time.Minute)
	expected := bed.listChargers()
	const admin, valid = "admin.secret", `"demand_max_amps": 32`
	for _, test := range []struct {
		token, method, path, body string
		statusCode                int
		text                      string
	}{
		{"viewer.secret", "PATCH", "/c1", "{" + valid + "}", 401, "Authorization"},
		{"", "GET", "", "", 401, "Authorization"},
		{admin, "PATCH", "/c9", "{" + valid + "}", 404, "c9"},
		{admin, "POST", "/c9/reboot", "", 404, "c9"},
		{admin, "DELETE", "/c9", "", 404, "c9"},
		{admin, "PUT", "/a%2Cb", "", 422, "a,b"},
		{admin, "PATCH", "/c1", "{" + valid + `, "uplink_loss": 1.5}`, 422, `"location":"body.uplink_loss","value":1.5`},
		{admin, "PATCH", "/c1", "{" + valid + `, "latency": 1}`, 422, "body.latency"},
		{admin, "PATCH", "/c1", `{"demand_max_amps": -1}`, 422, "body.demand_max_amps"},
		{admin, "PATCH", "/c1", "{" + valid, 400, "JSON"},
		{admin, "POST", "/c1/reboot", `{"downtime_ms": -1}`, 422, "body.downtime_ms"},
		{admin, "POST", ":batch", fmt.Sprintf(`{"chargers": [{"id": "c1", %s}, {"id": "c9"}]}`, valid), 404, "chargers[1].id"},
	} {
		statusCode, body := bed.sendRequest(test.token, test.method, test.path, test.body)
		require.Equal(t, test.statusCode, statusCode, "%+v: %s", test, body)
		require.Contains(t, body, test.text)
	}
	require.Equal(t, expected, bed.listChargers())
}

func TestRunRefusesUnsafeConfiguration(t *testing.T) {
	bed := startTestBed(t)
	bed.acceptCharger("c1")
	config := bed.config
	config.ListenAddress = "0.0.0.0:0"
	require.ErrorContains(t, Run(t.Context(), config), "not a loopback address")
	config.ListenAddress = "127.0.0.1:0"
	require.ErrorContains(t, Run(t.Context(), config), "lock against other simulators")
}
