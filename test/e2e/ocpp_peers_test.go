package e2e

import (
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"sync/atomic"
	"testing"

	"github.com/coder/websocket"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
)

const peersDirectory = "../ocpp-rpc"

// peer is a process whose output goes to a file, such as a script of peersDirectory.
type peer struct {
	t          *testing.T
	outputPath string
	process    *os.Process
}

func requirePeers(t *testing.T) {
	if _, err := os.Stat(filepath.Join(peersDirectory, "node_modules")); err != nil {
		t.Skip("run \"npm --prefix test/ocpp-rpc ci\" first")
	}
}

func startPeer(t *testing.T, script string, arguments ...string) *peer {
	output, err := os.Create(filepath.Join(t.TempDir(), "output"))
	require.NoError(t, err)
	defer output.Close()
	command := exec.CommandContext(t.Context(), "node", append([]string{filepath.Join(peersDirectory, script)}, arguments...)...)
	command.Stdout, command.Stderr = output, output
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test has killed it.
	return &peer{t, output.Name(), command.Process}
}

// waitForOutput fails as soon as the peer has seen an invalid message.
func (p *peer) waitForOutput(pattern string) (output string) {
	p.t.Helper()
	waitUntil(p.t, func() error {
		content, err := os.ReadFile(p.outputPath)
		require.NoError(p.t, err)
		output = string(content)
		require.NotContains(p.t, output, "invalid")
		if !regexp.MustCompile(pattern).MatchString(output) {
			return fmt.Errorf("output does not match %q:\n%s", pattern, output)
		}
		return nil
	})
	return output
}

func (p *peer) waitForLimit(amps int) string {
	p.t.Helper()
	return p.waitForOutput(fmt.Sprintf(`limit %d\n([^l].*\n)*$`, amps))
}

// useCSMS restarts every gateway with that URL.
func (c *testCluster) useCSMS(url string) {
	for _, gateway := range c.GetNodes(localcluster.RoleGateway) {
		require.NoError(c.t, gateway.Terminate())
		gateway.Command = append(gateway.Command, "--csms", url)
		require.NoError(c.t, gateway.Start())
		require.NoError(c.t, gateway.WaitUntilReady(newWaitContext(c.t)))
	}
}

// connectPeer adds a charger that no simulator runs to depot north, and starts it.
func (c *testCluster) connectPeer(version codec.Version) *peer {
	depot := newDepot("north", 40, "native", "peer")
	useOCPP(depot, 1, leased)
	require.NoError(c.t, c.call(http.MethodPut, "/v1/topology", topology.Fleet{Depots: []topology.Depot{depot}}, nil))
	caPath := filepath.Join(c.GetFiles().GetChargerIssuerPath(), "gateway-ca.crt")
	return startPeer(c.t, "charger.js", "wss://"+c.GetNodes(localcluster.RoleGateway)[0].OCPPAddress+"/ocpp", string(version), "peer", c.createPassword("peer"), caPath)
}

func TestIndependentChargerAcceptsEveryMessage(t *testing.T) {
	t.Parallel()
	requirePeers(t)
	for _, version := range []codec.Version{codec.Version16, codec.Version201} {
		t.Run(string(version), func(t *testing.T) {
			t.Parallel()
			c := startUnverifiedCluster(t, newDepot("north", 40, "native"))
			charger := c.connectPeer(version)
			charger.waitForOutput("answered Heartbeat")
			charger.waitForLimit(32)
			c.plug("native")
			c.waitForLimits(limits{"native": 20})
			charger.waitForLimit(20)

			// The charger has no BootNotification to send on its next connection.
			gateway := c.GetNodes(localcluster.RoleGateway)[0]
			require.NoError(t, gateway.Kill())
			require.NoError(t, gateway.Start())
			c.putRule("cap", newDepotCap("north", 24))
			require.NotContains(t, charger.waitForLimit(12), "failed")
		})
	}
}

// connectPeerInOutage returns once a charger has had results for a whole transaction. The CSMS's port answers nothing until startCSMS.
func connectPeerInOutage(t *testing.T) (c *testCluster, charger *peer, startCSMS func(arguments ...string) *peer) {
	requirePeers(t)
	listener, err := net.Listen("tcp", nodetest.ReserveAddress(t).String())
	require.NoError(t, err)
	c = startUnverifiedCluster(t, newDepot("north", 40, "native"))
	c.useCSMS("ws://" + listener.Addr().String())
	c.plug("native")
	charger = c.connectPeer(codec.Version16)
	charger.waitForLimit(20)
	require.NotContains(t, charger.waitForOutput("answered StopTransaction"), "failed")
	return c, charger, func(arguments ...string) *peer {
		require.NoError(t, listener.Close())
		return startPeer(t, "csms.js", append([]string{strconv.Itoa(listener.Addr().(*net.TCPAddr).Port)}, arguments...)...)
	}
}

func TestProxyKeepsItsLimitsAndLosesNoBillingMessage(t *testing.T) {
	t.Parallel()
	c, charger, startCSMS := connectPeerInOutage(t)
	c.putRule("cap", newDepotCap("north", 24))
	charger.waitForLimit(12)

	csms := startCSMS()
	csms.waitForOutput(`(?s)received StartTransaction from peer.*MeterValues from peer 77.*StopTransaction from peer 77`)
	csms.waitForOutput(`(?s)maximum Rejected\n.*reused-id Rejected\n.*clear-all Unknown\n.*lower Accepted`)
	require.Regexp(t, `limit 12\n([^l].*\n)*limit 8\n`, charger.waitForLimit(8))
}

func TestBillingOfARemovedChargerOutlastsItsGatewayAndARejection(t *testing.T) {
	t.Parallel()
	c, charger, startCSMS := connectPeerInOutage(t)
	gateway := c.GetNodes(localcluster.RoleGateway)[0]
	require.NoError(t, gateway.Kill())
	require.NoError(t, charger.process.Kill())
	c.applyTopology(newDepot("north", 40, "native"))

	// Another gateway delivers them.
	csms := startCSMS("MeterValues")
	csms.waitForOutput(`^received StartTransaction from peer \nrejected MeterValues\nreceived StopTransaction from peer 77\n$`)
	c.waitForOutput("billing list", `peer .*MeterValues .*ProtocolError`)
	c.runCLI("billing retry --charger peer")
	csms.waitForOutput(`StopTransaction from peer 77\nreceived MeterValues from peer 77\n$`)
}

func TestProxyAuthenticatesToACSMSOverTLS(t *testing.T) {
	t.Parallel()
	const password = "password-at-the-csms"
	csms := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		user, secret, _ := r.BasicAuth()
		if !assert.Equal(t, []string{"/csms/van", "van", password}, []string{r.URL.Path, user, secret}) {
			return
		}
		socket, err := websocket.Accept(w, r, &websocket.AcceptOptions{Subprotocols: []string{string(codec.Version16)}})
		if !assert.NoError(t, err) {
			return
		}
		defer socket.CloseNow() //nolint:errcheck // The gateway may have closed it.
		for _, message, err := socket.Read(t.Context()); err == nil; _, message, err = socket.Read(t.Context()) {
			if frame, _ := codec.ParseFrame(message); frame.Action == "Authorize" {
				reply := codec.Frame{Type: codec.TypeResult, ID: frame.ID, Payload: []byte(`{"idTagInfo":{"status":"Blocked"}}`)}
				assert.NoError(t, socket.Write(t.Context(), websocket.MessageText, reply.Encode()))
			}
		}
	}))
	t.Cleanup(csms.Close)
	caPath, passwordsPath := filepath.Join(t.TempDir(), "ca.crt"), filepath.Join(t.TempDir(), "passwords")
	require.NoError(t, os.WriteFile(caPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: csms.Certificate().Raw}), 0o600))
	require.NoError(t, os.WriteFile(passwordsPath, []byte("other wrong\nvan "+password+"\n"), 0o600))

	c := startUnverifiedCluster(t, newDepot("north", 40, "native"))
	chargerPassword := c.createPassword("van")
	gateway := c.GetNodes(localcluster.RoleGateway)[0]
	require.NoError(t, gateway.Terminate())
	gateway.Command = append(gateway.Command, "--csms", "wss://"+csms.Listener.Addr().String()+"/csms", "--csms-ca", caPath, "--csms-passwords", passwordsPath)
	require.NoError(t, gateway.Start())
	require.NoError(t, gateway.WaitUntilReady(newWaitContext(t)))
	depot := newDepot("north", 40, "native", "van")
	useOCPP(depot, 1, leased)
	require.NoError(t, c.call(http.MethodPut, "/v1/topology", topology.Fleet{Depots: []topology.Depot{depot}}, nil))

	socket := c.waitForOCPPConnection("van", chargerPassword)
	defer socket.CloseNow() //nolint:errcheck // The test has ended.
	require.NoError(t, socket.Write(t.Context(), websocket.MessageText, []byte(`[2,"1","Authorize",{"idTag":"driver"}]`)))
	for {
		_, message, err := socket.Read(newWaitContext(t))
		require.NoError(t, err)
		if frame, _ := codec.ParseFrame(message); frame.Type == codec.TypeResult {
			// Without the CSMS, the gateway would accept the tag.
			require.JSONEq(t, `{"idTagInfo":{"status":"Blocked"}}`, string(frame.Payload))
			return
		}
	}
}

func TestCSMSChoosesTheVersionOfAChargerThatOffersBoth(t *testing.T) {
	t.Parallel()
	var csmsVersion atomic.Value
	csms := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if socket, err := websocket.Accept(w, r, &websocket.AcceptOptions{Subprotocols: []string{csmsVersion.Load().(string)}}); err == nil {
			_ = socket.CloseNow()
		}
	}))
	t.Cleanup(csms.Close)
	c := startUnverifiedCluster(t, newDepot("north", 40, "native"))
	south := newDepot("south", 40, "van")
	useOCPP(south, 0, leased)
	c.applyTopology(south)
	password, gateway := c.createPassword("van"), c.GetNodes(localcluster.RoleGateway)[0]
	require.NoError(t, gateway.Terminate())
	gateway.Command = append(gateway.Command, "--csms", "ws://"+csms.Listener.Addr().String())
	require.NoError(t, gateway.Start())
	require.NoError(t, gateway.WaitUntilReady(newWaitContext(t)))
	// The CSMS is asked only once the gateway has the claim of a depot that lists the charger.
	csmsVersion.Store("ocpp2.0.1")
	waitUntil(t, func() error {
		socket := c.waitForOCPPConnection("van", password, "ocpp2.0.1")
		if _ = socket.CloseNow(); socket.Subprotocol() != "ocpp2.0.1" {
			return fmt.Errorf("the subprotocol is %s, expected ocpp2.0.1", socket.Subprotocol())
		}
		return nil
	})
	for _, version := range []string{"ocpp1.6", "ocpp2.0.1"} {
		csmsVersion.Store(version)
		socket := c.waitForOCPPConnection("van", password, "ocpp2.0.1")
		require.Equal(t, version, socket.Subprotocol())
		require.NoError(t, socket.CloseNow())
	}
}
