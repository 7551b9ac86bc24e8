package gateway_test

import (
	"context"
	"encoding/base64"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/common/expfmt"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/passwordfile"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/gateway"
	"github.com/veltra-depots/ampgrant/internal/gateway/ocppserver"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient/recordtest"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// ocppGateway relays one charger with a password to a CSMS that counts its requests.
type ocppGateway struct {
	*testGateway
	controller                       *fakeController
	client                           *http.Client
	chargerID, password              string
	passwordsPath, csmsPasswordsPath string
	passwords                        *passwordfile.File
	csmsRequestCount                 atomic.Int32
	offeredVersions                  []string
	handlePing                       func(context.Context, []byte) bool
	// csmsOffers is the set of the subprotocol headers that the CSMS has received.
	csmsOffers sync.Map
	authority  *pkitest.Authority
	records    *recordtest.Store
	// serveCSMS, if set, answers each request to the CSMS.
	serveCSMS atomic.Pointer[http.HandlerFunc]
}

func startOCPPGateway(t *testing.T, chargerID string, devices ...*wire.ClaimedDevices) *ocppGateway {
	return startOCPPGatewayWithRecords(t, recordtest.NewStore(), chargerID, devices...)
}

func startOCPPGatewayWithRecords(t *testing.T, records *recordtest.Store, chargerID string, devices ...*wire.ClaimedDevices) *ocppGateway {
	authority, listener := pkitest.New(t), listenOnLoopback(t)
	claim := &wire.Claim{DepotId: "north", Epoch: 1, ChargerIds: []string{chargerID}, Devices: devices}
	g := &ocppGateway{
		testGateway: &testGateway{t: t, node: nodetest.New(t, authority, pki.RoleGateway, "gateway"), address: listener.Addr().String(), directory: make(fakeDirectory)},
		authority:   authority,
		records:     records,
		controller:  startController(t, authority, claim, func(context.Context, *wire.RelayUplink) {}),
		client:      &http.Client{Transport: &http.Transport{TLSClientConfig: authority.GetChargerIssuer().OCPPClientConfig()}},
		chargerID:   chargerID, passwordsPath: filepath.Join(t.TempDir(), "ocpp"), csmsPasswordsPath: filepath.Join(t.TempDir(), "csms"),
		offeredVersions: []string{"ocpp1.6", "ocpp2.0.1"},
	}
	csms := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		g.csmsOffers.Store(request.Header.Get("Sec-WebSocket-Protocol"), nil)
		g.csmsRequestCount.Add(1)
		if serve := g.serveCSMS.Load(); serve != nil {
			(*serve)(writer, request)
		}
	}))
	t.Cleanup(csms.Close)
	config := &gateway.OCPPConfig{Listener: listener}
	var err error
	g.password, err = passwordfile.AddPassword(g.passwordsPath, chargerID)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(g.csmsPasswordsPath, nil, 0o600))
	config.TLSConfig, err = g.node.Credentials.OCPPServerConfig(nil)
	require.NoError(t, err)
	config.Server.Passwords, err = passwordfile.Open(g.passwordsPath)
	require.NoError(t, err)
	g.passwords = config.Server.Passwords
	config.Server.Upstream, err = ocppserver.NewUpstream("ws://"+csms.Listener.Addr().String(), nil)
	require.NoError(t, err)
	config.Server.Upstream.Outbox = g.records.NewClient()
	config.Server.Upstream.Passwords, err = passwordfile.OpenPlain(g.csmsPasswordsPath)
	require.NoError(t, err)

	result, nativeListener := make(chan error, 1), listenOnLoopback(t)
	go func() {
		result <- gateway.Run(t.Context(), gateway.Config{Node: g.node, Listener: nativeListener, Directory: g.directory, OCPP: config})
	}()
	t.Cleanup(func() { require.NoError(t, <-result) })
	t.Cleanup(g.node.Close) // Its file watchers must not log after the test.
	g.directory <- newDirectory(g.controller.address, 1)
	g.controller.downlinks <- &wire.RelayDownlink{UnixMicros: time.Now().UnixMicro()}
	return g
}

// connectCharger repeats the upgrade while the gateway lacks the controller's time.
func (g *ocppGateway) connectCharger() *websocket.Conn {
	options := &websocket.DialOptions{HTTPClient: g.client, Subprotocols: g.offeredVersions, OnPingReceived: g.handlePing, HTTPHeader: http.Header{
		"Authorization": {"Basic " + base64.StdEncoding.EncodeToString([]byte(g.chargerID+":"+g.password))},
	}}
	for {
		socket, response, err := websocket.Dial(g.t.Context(), "wss://"+g.address+"/"+g.chargerID, options) //nolint:bodyclose // Dial closes the body.
		if response == nil || response.StatusCode != http.StatusServiceUnavailable {
			require.NoError(g.t, err)
			g.t.Cleanup(func() { _ = socket.CloseNow() })
			return socket
		}
		g.controller.downlinks <- &wire.RelayDownlink{UnixMicros: time.Now().UnixMicro()}
	}
}

func TestChargerWithAColonInItsIDLogsIn(t *testing.T) {
	t.Parallel()
	require.NotEmpty(t, startOCPPGateway(t, "north:1").connectCharger().Subprotocol())
}

func TestUnknownPasswordIsWrongOnlyOnceTheStoredOnesHaveArrived(t *testing.T) {
	t.Parallel()
	g := startOCPPGateway(t, "north-1")
	g.passwords.ExpectStored()
	require.NoError(t, g.connectCharger().CloseNow(), "a password of the file works without the store")
	sendUpgrade := func() *http.Response {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "https://"+g.address+"/north-1", nil)
		require.NoError(t, err)
		request.SetBasicAuth("north-1", "other")
		response, err := g.client.Do(request)
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		return response
	}

	refusal := sendUpgrade() //nolint:bodyclose // It is closed.
	require.Equal(t, http.StatusServiceUnavailable, refusal.StatusCode)
	require.NotEmpty(t, refusal.Header.Get("Retry-After"))
	g.passwords.SetStored(nil)
	require.Equal(t, http.StatusUnauthorized, sendUpgrade().StatusCode) //nolint:bodyclose // It is closed.
}

func TestRemovedPasswordEndsItsConnection(t *testing.T) {
	t.Parallel()
	g := startOCPPGateway(t, "a")
	g.connectCharger()
	require.NoError(t, os.WriteFile(g.passwordsPath, nil, 0o600))
	g.waitForMetric("closed_connections_total", "revoked", 1)
}

func TestInvalidPasswordFilesAreExportedWithoutAnyLogin(t *testing.T) {
	t.Parallel()
	g := startOCPPGateway(t, "a")
	for name, path := range map[string]string{"ocpp-passwords": g.passwordsPath, "csms-passwords": g.csmsPasswordsPath} {
		require.NoError(t, os.WriteFile(path, []byte("incomplete"), 0o600))
		require.Eventually(t, func() bool {
			text, _ := testutil.CollectAndFormat(g.node.Registry, expfmt.TypeTextPlain, "ampgrant_certificate_reload_failed")
			return strings.Contains(string(text), name+`"} 1`)
		}, testTimeout, pollInterval, name)
	}
}

// sendFromOwner addresses the gateway's first connection, once that is open.
func (g *ocppGateway) sendFromOwner(frame *chargerpb.Downlink) {
	g.waitForMetric("connections", "", 1)
	g.controller.downlinks <- &wire.RelayDownlink{UnixMicros: time.Now().UnixMicro(), Deliveries: []*wire.Delivery{{ConnectionId: 1, Frame: frame}}}
}

// A charger that offers two versions is normally preceded by a request to the CSMS, before its own upgrade is answered.
func TestExcludedDeviceReachesTheCSMSOnlyOnceTheOwnerAdmitsIt(t *testing.T) {
	t.Parallel()
	g := startOCPPGateway(t, "a", &wire.ClaimedDevices{ChargerId: "a", DeviceId: []byte("replacement")})
	g.connectCharger()
	g.waitForMetric("connections", "", 1)
	require.Zero(t, g.csmsRequestCount.Load())
	g.sendFromOwner(&chargerpb.Downlink{Fence: &chargerpb.Fence{Epoch: 1}})
	require.Eventually(t, func() bool { return g.csmsRequestCount.Load() > 0 }, testTimeout, pollInterval)
}

func TestRefusedDeviceDoesNotReachTheCSMSAgain(t *testing.T) {
	t.Parallel()
	g := startOCPPGateway(t, "a")
	socket := g.connectCharger()
	g.sendFromOwner(&chargerpb.Downlink{Close: &chargerpb.Close{Reason: "bound to another device", Refused: true}})
	for err := error(nil); err == nil; {
		_, _, err = socket.Read(t.Context())
	}
	require.Positive(t, g.csmsRequestCount.Load())
	g.offeredVersions = []string{"ocpp2.0.1", "ocpp1.6"} // This tells its requests from late ones of the first connection.
	g.connectCharger()
	_, wasRequested := g.csmsOffers.Load("ocpp2.0.1,ocpp1.6")
	require.False(t, wasRequested)
}

func TestCSMSIsNotDialedWhileAnotherGatewayAwaitsItsReply(t *testing.T) {
	t.Parallel()
	g := startOCPPGateway(t, "a")
	other := g.records.NewClient()
	claimed, err := other.Attach(t.Context(), "a")
	require.NoError(t, err)
	_, err = other.Append(t.Context(), claimed.Claim, wire.NewBillingMessage("ocpp1.6", "MeterValues", []byte("{}"), "", time.Now()), true)
	require.NoError(t, err)
	g.connectCharger()
	require.Zero(t, g.csmsRequestCount.Load())
	other.Release(claimed.Claim)
	require.Eventually(t, func() bool { return g.csmsRequestCount.Load() > 0 }, testTimeout, pollInterval)
}

func TestAnotherGatewayKeepsTheChoiceOfTheCSMSInItsOutage(t *testing.T) {
	t.Parallel()
	g := startOCPPGateway(t, "a")
	g.serveCSMS.Store(new(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if socket, err := websocket.Accept(writer, request, &websocket.AcceptOptions{Subprotocols: []string{"ocpp2.0.1"}}); err == nil {
			discardMessages(t.Context(), socket)
		}
	})))
	require.Eventually(t, func() bool { return g.connectCharger().Subprotocol() == "ocpp2.0.1" }, testTimeout, pollInterval)
	other := startOCPPGatewayWithRecords(t, g.records, "a")
	require.Eventually(t, func() bool { return other.connectCharger().Subprotocol() == "ocpp2.0.1" }, testTimeout, pollInterval)
}

func TestKnownFaultOfAVersionThatIsChosenBeforeAnyAnswerOfTheCSMS(t *testing.T) {
	t.Parallel()
	var failure error
	// This CSMS refuses each upgrade. It would speak only 2.0.1.
	if version := startOCPPGateway(t, "a").connectCharger().Subprotocol(); version != "ocpp2.0.1" {
		failure = fmt.Errorf("the charger has got %s", version)
	}
	knownbug.ExpectFailure(t, "a gateway guesses the version of the CSMS", "has got ocpp1.6", failure)
}

func TestCSMSIsDialedAgainOnlyOnceTheChargerHasAnsweredAPing(t *testing.T) {
	t.Parallel()
	g := startOCPPGateway(t, "a")
	g.waitForMetric("streams", "", 1)
	g.offeredVersions = []string{"ocpp1.6"}
	countsAtPing := make(chan int32, 1)
	g.handlePing = func(context.Context, []byte) bool {
		select {
		case countsAtPing <- g.csmsRequestCount.Load():
		default:
		}
		return true
	}
	socket := g.connectCharger()
	g.sendFromOwner(&chargerpb.Downlink{Fence: &chargerpb.Fence{Epoch: 1}})
	require.Eventually(t, func() bool { return g.csmsRequestCount.Load() > 0 }, testTimeout, pollInterval)
	time.Sleep(time.Second) // This exceeds the first backoff. The charger reads nothing meanwhile.
	go func() {
		for err := error(nil); err == nil; {
			_, _, err = socket.Read(t.Context())
		}
	}()
	require.Eventually(t, func() bool { return g.csmsRequestCount.Load() > 1 }, testTimeout, pollInterval)
	require.Len(t, countsAtPing, 1)
	require.EqualValues(t, 1, <-countsAtPing)
}

func discardMessages(ctx context.Context, socket *websocket.Conn) {
	for err := error(nil); err == nil; {
		_, _, err = socket.Read(ctx)
	}
}

// connectPingingCharger connects a charger that pings until the test ends. The CSMS answers a ping if handlePing returns true.
func (g *ocppGateway) connectPingingCharger(handlePing func() bool) {
	serve := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		socket, err := websocket.Accept(writer, request, &websocket.AcceptOptions{
			Subprotocols: []string{"ocpp1.6"}, OnPingReceived: func(context.Context, []byte) bool { return handlePing() },
		})
		if err == nil {
			discardMessages(g.t.Context(), socket)
		}
	})
	g.serveCSMS.Store(&serve)
	g.offeredVersions = []string{"ocpp1.6"}
	g.waitForMetric("streams", "", 1)
	socket := g.connectCharger()
	g.sendFromOwner(&chargerpb.Downlink{Fence: &chargerpb.Fence{Epoch: 1}})
	go discardMessages(g.t.Context(), socket)
	go func() {
		for socket.Ping(g.t.Context()) == nil {
			time.Sleep(50 * time.Millisecond) // This stays below the rate limit.
		}
	}()
}

func TestPingsOfAChargerReachTheCSMS(t *testing.T) {
	t.Parallel()
	g := startOCPPGateway(t, "a")
	var pingCount atomic.Int32
	g.connectPingingCharger(func() bool { pingCount.Add(1); return true })
	require.Eventually(t, func() bool { return pingCount.Load() >= 3 }, testTimeout, pollInterval)
	require.EqualValues(t, 1, g.csmsRequestCount.Load())
}
