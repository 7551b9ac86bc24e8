package e2e

import (
	"bytes"
	"errors"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
)

// useOCPP gives the charger at index a model without pauses and with the shortest lease.
func useOCPP(depot topology.Depot, index int, model topology.OCPPModel) *topology.Charger {
	charger := &depot.Chargers[index]
	model.LeaseSeconds, model.ReplyTimeoutSeconds = topology.MinLeaseSeconds, 2
	charger.Protocol, charger.OCPP, charger.SettleSeconds, charger.MinPauseSeconds = topology.ProtocolOCPP, &model, new(int32(0)), new(int32(0))
	charger.MinIncreaseIntervalSeconds = new(int32(0))
	return charger
}

var leased = topology.OCPPModel{Trust: topology.TrustLeased}

func TestOCPPAndNativeChargersShareACircuitThroughFailures(t *testing.T) {
	t.Parallel()
	depot := newDepot("north", 72, "native", "van", "bus", "twin")
	useOCPP(depot, 1, leased).SettleSeconds = new(int32(1))
	useOCPP(depot, 2, topology.OCPPModel{Trust: topology.TrustLeased, Unit: topology.UnitWatts, Output: topology.OutputDC})
	twin := useOCPP(depot, 3, topology.OCPPModel{Trust: topology.TrustAcknowledged, Connectors: 2})
	twin.MinAmps, twin.FallbackAmps = new(int32(12)), 12
	c := startCluster(t, depot)
	c.plug("native", "van", "bus", "twin")
	c.waitForLimits(limits{"native": 18, "van": 18, "bus": 18, "twin": 18})

	for _, role := range []localcluster.Role{localcluster.RoleGateway, localcluster.RoleController} {
		for _, node := range c.GetNodes(role) {
			require.NoError(t, node.Kill())
			c.putRule("cap", newDepotCap("north", 56))
			c.waitForLimits(limits{"native": 14, "van": 14, "bus": 14, "twin": 14})
			require.NoError(t, node.Start())
			require.NoError(t, node.WaitUntilReady(newWaitContext(t)))
			c.deleteRule("cap")
			c.waitForLimits(limits{"native": 18, "van": 18, "bus": 18, "twin": 18})
		}
	}
	c.rebootCharger("van", time.Second)
	c.patchCharger("bus", object{"demand_max_amps": 0})
	c.waitForLimits(limits{"native": 24, "van": 24, "bus": 0, "twin": 24})
}

func TestChargerInWattsIsLimitedLikeACUntilItIsDescribedAsDC(t *testing.T) {
	t.Parallel()
	depot := newDepot("north", 32, "van", "native")
	model := useOCPP(depot, 0, topology.OCPPModel{Trust: topology.TrustLeased, Unit: topology.UnitWatts}).OCPP
	c := startUnverifiedCluster(t, depot)
	c.plug("van", "native")
	c.waitForLimits(limits{"van": 23, "native": 9})
	c.waitForOutput("explain van", "without ocpp.output, so it gets only the watts of one phase")

	model.Output = topology.OutputDC
	assert.Contains(t, c.runRefusedCLI("topology apply -f", writeTopology(t, depot)), "ocpp.output of charger van changes from none to dc")
	model.Output = topology.OutputAC
	c.applyTopology(depot)
	assert.Contains(t, c.runCLI("topology export"), "output: ac")
}

func TestOnlyALeasedChargerReleasesCurrentWhileItIsCutOff(t *testing.T) {
	t.Parallel()
	north, south := newDepot("north", 40, "leased", "a"), newDepot("south", 40, "acknowledged", "b")
	useOCPP(north, 0, leased)
	useOCPP(south, 0, topology.OCPPModel{Trust: topology.TrustAcknowledged})
	c := startCluster(t, north, south)
	// The native chargers get 32 A only once a setup has released the hardware maximum.
	c.plug("a", "b")
	c.waitForLimits(limits{"a": 32, "b": 32})
	for _, chargerID := range []string{"a", "b"} {
		c.patchCharger(chargerID, object{"demand_max_amps": 0})
	}
	c.plug("leased", "acknowledged")
	c.waitForLimits(limits{"leased": 32, "acknowledged": 32})
	c.setLinkLoss("acknowledged", 1)
	c.setLinkLoss("leased", 1)
	c.plug("a", "b")
	c.waitForLimits(limits{"leased": 32, "a": 8, "acknowledged": 32, "b": 8})
	c.waitForLimits(limits{"leased": fallbackAmps, "a": 32, "acknowledged": fallbackAmps})
	time.Sleep(2 * time.Second)
	require.NoError(t, c.checkLimits(limits{"b": 8}))

	c.setLinkLoss("acknowledged", 0)
	c.setLinkLoss("leased", 0)
	c.waitForLimits(limits{"leased": 20, "a": 20, "acknowledged": 20, "b": 20})
}

func TestUncontrolledChargerCountsAtItsHardwareMaximum(t *testing.T) {
	t.Parallel()
	depot := newDepot("north", 50, "default", "native")
	useOCPP(depot, 0, topology.OCPPModel{}).HardwareMaxAmps = 40
	c := startUnverifiedCluster(t, depot)
	c.patchCharger("default", object{"profile_fault": "ignore"})
	c.plug("default", "native")
	c.waitForLimits(limits{"native": 10})
	c.waitForOutput("status north", `default +main +uncontrolled`)
	c.waitForOutput("explain default", `uncontrolled and counts as 40 A, because its ocpp.trust`)
}

func TestFaultsOfATrustedChargerAreReportedAndReleaseNothing(t *testing.T) {
	t.Parallel()
	depot := newDepot("north", 40, "ocpp", "native")
	useOCPP(depot, 0, topology.OCPPModel{Trust: topology.TrustLeased, FirmwareVersion: "1.0"})
	c := startUnverifiedCluster(t, depot)
	// The native charger gets 32 A only once the other is trusted. That one has 32 A before its setup too.
	c.plug("native")
	c.waitForLimits(limits{"native": 32})
	c.patchCharger("native", object{"demand_max_amps": 0})
	c.plug("ocpp")
	c.waitForLimits(limits{"ocpp": 32})

	c.patchCharger("ocpp", object{"profile_fault": "reject"})
	c.plug("native")
	c.waitForOutput("explain ocpp", `rejects profiles \(SetChargingProfile: Rejected\).* because it does not follow its limits`)
	c.waitForOutput("status north", `ocpp rejects profiles`)
	c.waitForLimits(limits{"ocpp": 32, "native": 8})
	c.patchCharger("ocpp", object{"profile_fault": "none"})
	c.waitForLimits(limits{"ocpp": 20, "native": 20})

	c.patchCharger("ocpp", object{"firmware_version": "2.0"})
	c.rebootCharger("ocpp", 0)
	c.waitForOutput("explain ocpp", `uncontrolled and counts as 32 A, because it runs firmware "2.0"`)
	c.waitForLimits(limits{"native": 8})
}

func (c *testCluster) createPassword(chargerID string) string {
	return strings.TrimSpace(c.runCLI("init charger-password "+chargerID+" --output-dir", string(c.GetFiles())))
}

func (c *testCluster) dialOCPP(chargerID, password string, otherVersions ...string) (*websocket.Conn, int) {
	return c.dialOCPPAt(c.GetNodes(localcluster.RoleGateway)[0].OCPPAddress, chargerID, password, otherVersions...)
}

func (c *testCluster) waitForOCPPConnection(chargerID, password string, otherVersions ...string) (socket *websocket.Conn) {
	waitUntil(c.t, func() error {
		if socket, _ = c.dialOCPP(chargerID, password, otherVersions...); socket == nil {
			return errors.New("the gateway refuses the upgrade")
		}
		return nil
	})
	return socket
}

// dialOCPPAt returns the status of a refused upgrade, or a connection. It offers OCPP 1.6 last.
func (c *testCluster) dialOCPPAt(address, chargerID, password string, otherVersions ...string) (*websocket.Conn, int) {
	issuer, err := pki.LoadChargerIssuer(c.GetFiles().GetChargerIssuerPath())
	require.NoError(c.t, err)
	request := http.Request{Header: http.Header{}}
	request.SetBasicAuth(chargerID, password)
	//nolint:bodyclose // Dial closes the body.
	socket, response, err := websocket.Dial(c.t.Context(), "wss://"+address+"/"+chargerID, &websocket.DialOptions{
		HTTPClient:   &http.Client{Transport: &http.Transport{TLSClientConfig: issuer.OCPPClientConfig()}},
		HTTPHeader:   request.Header,
		Subprotocols: append(otherVersions, string(codec.Version16)),
	})
	require.NotNil(c.t, response, err)
	return socket, response.StatusCode
}

func TestBadOCPPPeerClosesOnlyItself(t *testing.T) {
	t.Parallel()
	depot := newDepot("north", 40, "healthy")
	useOCPP(depot, 0, leased)
	c := startCluster(t, depot)
	c.plug("healthy")
	c.waitForLimits(limits{"healthy": 32})
	password := c.createPassword("bad")
	for chargerID, wrongPassword := range map[string]string{"bad": "wrong", "healthy": password} {
		_, statusCode := c.dialOCPP(chargerID, wrongPassword)
		require.Equal(t, http.StatusUnauthorized, statusCode)
	}

	heartbeat := []byte(`[2,"1","Heartbeat",{}]`)
	for _, test := range []struct {
		message        []byte
		count          int
		expectedReason string
	}{
		{[]byte(`[2,"1"`), 1, "malformed_frame"},
		{append(bytes.Repeat([]byte(" "), codec.MaxMessageBytes), heartbeat...), 1, "read limited"},
		{heartbeat, 20 * ocpp.MaxMessagesPerSecond, "rate_limit"},
	} {
		socket := c.waitForOCPPConnection("bad", password)
		go func() {
			for index := 0; index < test.count && socket.Write(t.Context(), websocket.MessageText, test.message) == nil; {
				index++
			}
		}()
		var err error
		for err == nil {
			_, _, err = socket.Read(newWaitContext(t))
		}
		require.ErrorContains(t, err, test.expectedReason)
	}
	c.putRule("cap", newDepotCap("north", 10))
	c.waitForLimits(limits{"healthy": 10})
}

func TestOCPPChargerStepsEarlyToItsShareOfAScheduledCap(t *testing.T) {
	t.Parallel()
	depot := newDepot("north", 64, "ocpp", "native")
	useOCPP(depot, 0, leased).OCPP.ReplyTimeoutSeconds = 60
	c := startCluster(t, depot)
	c.plug("ocpp", "native")
	c.waitForLimits(limits{"ocpp": 32, "native": 32})
	rule, start := newDepotCap("north", 40), time.Now().Add(64*time.Second)
	rule["start_time"] = start
	c.putRule("cap", rule)
	c.waitForLimits(limits{"ocpp": 20, "native": 32})
	require.Greater(t, time.Until(start), 45*time.Second, "the charger was at its fallback until 45 s before the cap")
}

func TestExplainSaysWhenALimitMayRiseAgain(t *testing.T) {
	t.Parallel()
	depot := newDepot("north", 40, "ocpp")
	useOCPP(depot, 0, leased).MinIncreaseIntervalSeconds = new(int32(120))
	c := startUnverifiedCluster(t, depot)
	c.waitForLimits(limits{"ocpp": fallbackAmps})
	c.plug("ocpp")
	c.waitForOutput("explain ocpp", `its limit has just risen, and may rise again in \d+ s`)
	require.NoError(t, c.checkLimits(limits{"ocpp": fallbackAmps}))
}

func TestDashboardNamesUncontrolledAndFaultyChargers(t *testing.T) {
	t.Parallel()
	b := startBrowser(t)
	depot := newDepot("north", 140, "default", "rejecting", "ignoring", "native")
	useOCPP(depot, 0, topology.OCPPModel{}).HardwareMaxAmps = 40
	useOCPP(depot, 1, leased)
	useOCPP(depot, 2, leased)
	c := startUnverifiedCluster(t, depot)
	c.patchCharger("ignoring", object{"meter_period_ms": 500})
	c.plug("default", "rejecting", "ignoring", "native")
	c.waitForLimits(limits{"rejecting": 32, "ignoring": 32})
	c.waitForOutput("status north", `rejecting +main +charging`) // A fault during its setup would leave it uncontrolled.
	c.patchCharger("rejecting", object{"profile_fault": "reject"})
	c.patchCharger("ignoring", object{"profile_fault": "ignore"})
	c.putRule("first", newChargerCap("rejecting", 10))
	c.putRule("second", newChargerCap("ignoring", 10))

	b.openDashboard(c, c.APIURL)
	b.click(getRowSelector("depots", "north") + " a")
	for _, test := range []struct{ chargerID, expectedState, expectedText string }{
		{"default", "uncontrolled up to 40", "default is uncontrolled"},
		{"rejecting", "faulty", "rejecting rejects profiles (SetChargingProfile: Rejected); has its sessions refused or stopped"},
		{"ignoring", "uncontrolled up to 32", "ignoring draws more than its limit."},
	} {
		b.waitForText("#charger-problems", test.expectedText)
		b.waitForText(getRowSelector("chargers", test.chargerID), test.chargerID+" "+test.expectedState)
		b.waitForText(getRowSelector("chargers", test.chargerID)+" .explanation", test.expectedText)
	}
	require.NotContains(t, b.getText("#charger-problems"), "native")

	c.patchCharger("rejecting", object{"profile_fault": "none"})
	b.waitForText(getRowSelector("chargers", "rejecting"), "rejecting charging 10")
	require.NotContains(t, b.getText("#charger-problems"), "rejects")
}
