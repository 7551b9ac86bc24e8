package e2e

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/cli/operator"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/controller/core/accounting"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	ocppcsms "github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/csms"
	"github.com/veltra-depots/ampgrant/internal/testbed/bench"
	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// siteCluster has the site of depot north, behind an uplink that a test can cut.
type siteCluster struct {
	*testCluster
	site    *localcluster.Node
	network bench.Network
}

// newSiteDepot returns a depot of 100 A with an offline limit of 60 A.
func newSiteDepot(chargerIDs ...string) topology.Depot {
	depot := newDepot("north", 100, chargerIDs...)
	depot.HasSite, depot.OfflinePercent = true, new(int32(60))
	return depot
}

func startSiteCluster(t *testing.T, config localcluster.Config, depots ...topology.Depot) *siteCluster {
	t.Helper()
	config.Fleet = &topology.Fleet{Depots: depots}
	network, _, err := bench.StartNetwork(t.Context(), &config, 1)
	require.NoError(t, err)
	t.Cleanup(network.Close)
	c := startClusterWithConfig(t, config)
	if config.HistoryDirectory != "" {
		c.recorder, err = history.Create(c.historyDirectory, "test")
		require.NoError(t, err)
	}
	return &siteCluster{c, c.GetSite("north"), network}
}

// waitForReportedOfflineLimit returns once the store has a report in which the depot keeps to its offline limit.
// An earlier one counts the OCPP chargers without a setup at their hardware maximum.
func (c *siteCluster) waitForReportedOfflineLimit() {
	c.t.Helper()
	waitUntil(c.t, func() error {
		list, err := client.New(c.APIURL, c.Tokens[token.RoleViewer]).ListDepots(c.t.Context())
		if err != nil {
			return err
		}
		for _, depot := range list.Depots {
			if depot.ID == "north" && depot.Offline != nil && depot.Offline.MaxAmps <= 60 {
				return nil
			}
		}
		return fmt.Errorf("expected north with an offline maximum of at most 60 A, actual %+v", list.Depots)
	})
}

// cutUplink returns once the store has noticed.
func (c *siteCluster) cutUplink() (repair func()) {
	c.t.Helper()
	c.waitForReportedOfflineLimit()
	repair = c.network.BlockLinks(bench.ListUplinks(c.Cluster, c.site))
	c.waitForOutput("status north", `north has been offline since .*, and may draw 60 A`)
	return repair
}

func (c *siteCluster) waitForOwner(pattern string) {
	c.t.Helper()
	c.waitForOutput("status", `(?m)^north +(ok|paused) .* `+pattern+`$`)
}

func TestSiteReallocatesThroughAnOutage(t *testing.T) {
	t.Parallel()
	depot := newSiteDepot("a", "b", "van", "late-van")
	useOCPP(depot, 2, leased)
	useOCPP(depot, 3, leased)
	c := startSiteCluster(t, localcluster.Config{HistoryDirectory: t.TempDir()}, depot)
	c.plug("a", "van")
	c.waitForLimits(limits{"a": maxAmps, "van": maxAmps})
	assert.Contains(t, c.runCLI("explain van"), "van")
	receiver := &eventReceiver{t: t}
	webhook := httptest.NewServer(receiver)
	defer webhook.Close()
	defer c.startWebhookRelay(webhook.URL, filepath.Join(t.TempDir(), "cursor"))()

	c.recordMarker(history.MarkerFaultStart)
	repair := c.cutUplink()
	leader, err := c.FindStoreLeader(newWaitContext(t))
	require.NoError(t, err)
	assert.Contains(t, fetchMonitorPage(t, leader, "/metrics"), `ampgrant_store_site_offline_max_amps{depot="north"} 60`)
	assert.Contains(t, fetchMonitorPage(t, leader, "/metrics"), `ampgrant_store_site_offline_since_timestamp_seconds{depot="north"} 1`)
	assert.Contains(t, fetchMonitorPage(t, c.site, "/metrics"), "\nampgrant_site_has_depot 1\n")
	c.waitForLimits(limits{"a": 30, "van": 30})
	c.plug("b", "late-van")
	c.waitForLimits(limits{"a": 15, "b": 15, "van": 15, "late-van": 15})
	c.rebootCharger("b", 0)
	c.patchCharger("a", object{"session_energy_wh": 2500})
	c.patchCharger("a", object{"demand_max_amps": 0})
	c.waitForLimits(limits{"b": 20, "van": 20, "late-van": 20})
	assert.ErrorContains(t, c.call(http.MethodPut, "/v1/rules/cap?wait=enforced&timeout=100ms", newDepotCap("north", 90), nil), `"status":"saved"`)
	assert.Contains(t, c.runCLI("rule status cap"), "north has been offline since")
	for _, query := range []string{"explain a", "readiness north", "rule delete cap --loosen-safety --dry-run"} {
		_, stderr := c.runCLIExpecting(operator.ExitUnavailable, query)
		assert.Contains(t, stderr, "north has been offline since", query)
	}

	repair()
	c.waitForLimits(limits{"b": 30, "van": 30, "late-van": 30})
	c.recordMarker(history.MarkerFaultEnd)
	c.waitForOutput("rule status cap", "enforced")
	c.waitForOutput("sessions --ended", `a .*2\.5 kWh`)
	c.waitForOutput("sessions", `late-van`)
	receiver.waitForEvents("vehicle.plugged b", "vehicle.unplugged a", "rule.enforced cap")
	assert.Regexp(t, `site-north +north +yes +yes`, c.runCLI("cluster status"))
}

func TestOfflineSiteFollowsTheVehiclesOfAChargerWhoseStopWaits(t *testing.T) {
	t.Parallel()
	depot := newSiteDepot("a", "b", "van")
	useOCPP(depot, 2, leased)
	c := startSiteCluster(t, localcluster.Config{HistoryDirectory: t.TempDir()}, depot)
	c.plug("a", "b", "van")
	c.waitForSessions("running 0", "running 0", "running 0")
	require.EqualValues(t, codec.Version201, c.getCharger("van").OCPPVersion)

	c.recordMarker(history.MarkerFaultStart)
	c.cutUplink()
	c.waitForLimits(limits{"a": 20, "b": 20, "van": 20})
	c.patchCharger("van", object{"demand_max_amps": 0})
	time.Sleep(2*ocppcsms.ErrorDelay + time.Second) // By then it hides its vehicles.
	c.waitForLimits(limits{"a": 30, "b": 30})
	c.plug("van")
	c.waitForLimits(limits{"a": 20, "b": 20, "van": 20})
}

// waitForSpool returns once the site has at least minBytes of reports, all on its disk.
func (c *siteCluster) waitForSpool(minBytes float64) (sizeBytes float64) {
	c.t.Helper()
	waitUntil(c.t, func() (err error) {
		sizeBytes, err = c.site.ReadMetric(c.t.Context(), "ampgrant_site_spool_bytes")
		unsavedCount, countErr := c.site.ReadMetric(c.t.Context(), "ampgrant_site_spool_unsaved_reports")
		if err = errors.Join(err, countErr); err == nil && (sizeBytes < minBytes || unsavedCount > 0) {
			err = fmt.Errorf("the spool has %v bytes and %v unsaved reports, expected at least %v and 0", sizeBytes, unsavedCount, minBytes)
		}
		return err
	})
	return sizeBytes
}

func TestSiteKeepsItsRecordsThroughARestartInAnOutage(t *testing.T) {
	t.Parallel()
	c := startSiteCluster(t, localcluster.Config{}, newSiteDepot("a"))
	receiver := &eventReceiver{t: t}
	webhook := httptest.NewServer(receiver)
	defer webhook.Close()
	defer c.startWebhookRelay(webhook.URL, filepath.Join(t.TempDir(), "cursor"))()
	c.plug("a")
	c.waitForSessions("running 0")
	receiver.waitForEvents("vehicle.plugged a")

	repair := c.cutUplink()
	var sizeBytes float64
	for _, change := range []object{{"session_energy_wh": 2500, "demand_max_amps": 0}, {"session_energy_wh": 0, "demand_max_amps": maxAmps}} {
		c.patchCharger("a", change)
		time.Sleep(2 * accounting.CollectionPeriod) // A report from before the change could pass for its own.
		sizeBytes = c.waitForSpool(sizeBytes + 1)
	}
	for _, stop := range []func() error{c.site.Kill, c.site.Terminate} {
		require.NoError(t, stop())
		require.NoError(t, c.site.Start())
		c.waitForSpool(sizeBytes)
	}

	repair()
	c.waitForLimits(limits{"a": maxAmps})
	c.patchCharger("a", object{"session_energy_wh": 4000})
	c.patchCharger("a", object{"demand_max_amps": 0})
	c.waitForSessions("finished 2500", "finished 4000")
	c.patchCharger("a", object{"connector_fault": "GroundFailure"})
	receiver.waitForEvents("charger.faulted a GroundFailure")
	assert.Equal(t, 2, receiver.countEvents("vehicle.plugged a"))
	assert.Equal(t, 2, receiver.countEvents("vehicle.unplugged a"))
	assert.Contains(t, c.runCLI("energy north"), "the chargers of north reported 6.5 kWh")
}

func TestSiteTakesAndReturnsItsDepot(t *testing.T) {
	t.Parallel()
	c := startSiteCluster(t, localcluster.Config{HistoryDirectory: t.TempDir()}, newSiteDepot("a", "b"))
	c.plug("a", "b")
	c.waitForLimits(limits{"a": maxAmps, "b": maxAmps})
	output, err := exec.CommandContext(newWaitContext(t), c.site.Command[0], c.site.Command[1:]...).CombinedOutput()
	assert.Error(t, err)
	assert.Contains(t, string(output), "another site process holds")

	c.recordMarker(history.MarkerFaultStart)
	for index, step := range []struct {
		change func() error
		owner  string
	}{
		{func() error { _ = c.site.Kill(); return c.site.Start() }, "site-north"},
		{c.site.Terminate, `controller-\d`},
		{c.site.Start, "site-north"},
	} {
		require.NoError(t, step.change())
		amps := 30 - 2*index
		c.putRule("cap", newDepotCap("north", 2*amps))
		c.waitForLimits(limits{"a": int32(amps), "b": int32(amps)})
		c.waitForOwner(step.owner)
	}
	c.recordMarker(history.MarkerFaultEnd)
}

func TestSiteSendsItsChargersAwayWithoutSiteNode(t *testing.T) {
	t.Parallel()
	depot := newSiteDepot("a", "van")
	useOCPP(depot, 1, leased)
	c := startSiteCluster(t, localcluster.Config{}, depot)
	c.plug("a", "van")
	c.waitForLimits(limits{"a": maxAmps, "van": maxAmps})

	depot.HasSite = false
	c.applyTopology(depot)

	c.putRule("cap", newDepotCap("north", 40))
	c.waitForLimits(limits{"a": 20, "van": 20})
	c.waitForOwner(`controller-\d`)
}

func TestSiteOnAnotherMachineWaitsForAnAttestation(t *testing.T) {
	t.Parallel()
	c := startSiteCluster(t, localcluster.Config{}, newSiteDepot("a"))
	assert.Contains(t, c.runRefusedCLI("cluster close-site north --confirm-off"), "from which the store has heard")

	require.NoError(t, c.site.Kill())
	require.NoError(t, os.RemoveAll(c.site.DataDirectory))
	require.NoError(t, c.site.Start())
	c.waitForOutput("cluster status", `site-north is not ready: .*ampgrant cluster close-site north`)
	c.waitForOutput("status", `north has been offline since`)
	assert.Contains(t, c.runRefusedCLI("cluster close-site north"), "--confirm-off")
	c.runCLI("cluster close-site north --confirm-off")

	c.plug("a")
	c.waitForLimits(limits{"a": maxAmps})
	c.waitForOwner("site-north")
	c.waitForOutput("rule audit", `admin +close_site +north`)
}

func TestRevokedSiteIsCutOff(t *testing.T) {
	t.Parallel()
	c := startSiteCluster(t, localcluster.Config{}, newSiteDepot("a"))
	certificatePath := filepath.Join(c.GetFiles().GetCredentialsPath(c.site.Name), "node.crt")
	assert.Contains(t, c.runRefusedCLI("key revoke", certificatePath), "site-north")

	c.runCLI("key revoke --allow-in-use", certificatePath)

	c.waitForOutput("status", `north has been offline since`)
	assert.Contains(t, c.runInit("site north --name site-north-2"), "site-north-2.site.ampgrant")
}

// waitForPassword sends requests without an upgrade, which the site refuses with 401 until it has the password.
func (c *siteCluster) waitForPassword(chargerID, password string) {
	issuer, err := pki.LoadChargerIssuer(c.GetFiles().GetChargerIssuerPath())
	require.NoError(c.t, err)
	config := issuer.OCPPClientConfig()
	config.ServerName = pki.GetSiteServerName(c.site.Name)
	httpClient := &http.Client{Transport: &http.Transport{TLSClientConfig: config, DisableKeepAlives: true}}
	waitUntil(c.t, func() error {
		response, err := httpClient.Get("https://" + chargerID + ":" + password + "@" + c.site.OCPPAddress + "/" + chargerID)
		if err != nil {
			return err
		}
		if response.Body.Close(); response.StatusCode == http.StatusUnauthorized {
			return errors.New(response.Status)
		}
		return nil
	})
}

func TestBillingWaitsInTheChargerWhileItsSiteIsOffline(t *testing.T) {
	t.Parallel()
	requirePeers(t)
	csmsAddress := nodetest.ReserveAddress(t)
	csms := startPeer(t, "csms.js", strconv.Itoa(csmsAddress.Port))
	depot := newSiteDepot("native")
	c := startSiteCluster(t, localcluster.Config{CSMSURL: "ws://" + csmsAddress.String()}, depot)
	depot.Chargers = slices.Concat(depot.Chargers, newDepot("north", 0, "peer").Chargers)
	useOCPP(depot, 1, leased)
	c.applyTopology(depot)
	_, password, _ := strings.Cut(strings.Fields(c.runCLI("password create peer"))[1], ",")
	caPath := filepath.Join(c.GetFiles().GetChargerIssuerPath(), "gateway-ca.crt")
	startCharger := func() *peer {
		return startPeer(t, "charger.js", "wss://"+c.site.OCPPAddress+"/ocpp", string(codec.Version16), "peer", password, caPath, pki.GetSiteServerName(c.site.Name))
	}
	c.waitForPassword("peer", password)
	// The first connection binds the device, which needs the store.
	charger := startCharger()
	charger.waitForOutput("answered Heartbeat")
	csms.waitForOutput("lower ") // It exits if a call of its own loses the connection.
	require.NoError(t, charger.process.Kill())

	repair := c.cutUplink()
	c.plug("native")
	charger = startCharger()
	assert.NotContains(t, charger.waitForLimit(30), "answered StartTransaction")

	repair()
	charger.waitForOutput("answered StopTransaction")
	csms.waitForOutput(`(?s)(received StartTransaction from peer.*StopTransaction from peer 77.*){2}`)
}

func TestSiteServesItsDepotAgainAfterARestore(t *testing.T) {
	t.Parallel()
	c := startSiteCluster(t, localcluster.Config{}, newSiteDepot("a", "b"))
	c.plug("a")
	c.waitForLimits(limits{"a": maxAmps})

	tokenFile := c.restoreWithoutLogs(c.takeBackup())

	assert.Regexp(t, `site-north +\w+ +keeps it`, c.confirmWithRunningNodes(tokenFile, 0))
	c.runCLI("token enable admin --token-file", tokenFile)
	c.plug("b")
	c.waitForLimits(limits{"a": maxAmps, "b": maxAmps})
	c.waitForOwner("site-north")
}

func TestDevRunsSites(t *testing.T) {
	t.Parallel()
	run := newDevDirectory(t).start("--idle", "--sites", "--topology", writeFile(t, "topology.yaml", smallTopology))
	run.callSimulator(http.MethodPatch, "/v1/chargers/a", object{"demand_max_amps": 32}, nil)
	run.waitForActiveAmps(32)
	var status client.DepotStatus
	require.NoError(t, run.call(http.MethodGet, "/v1/depots/north/status", nil, &status))
	assert.Equal(t, "site-north", status.Owner)
}

// The stores' methods are tested in their package. These servers refuse the handshake, and so every method.
func TestControllersAndGatewaysRefuseTheKeyOfASite(t *testing.T) {
	t.Parallel()
	c := startSiteCluster(t, localcluster.Config{}, newSiteDepot("a"))
	credentials, err := pki.Load(c.GetFiles().GetCredentialsPath(c.site.Name))
	require.NoError(t, err)
	for _, role := range []localcluster.Role{localcluster.RoleController, localcluster.RoleGateway} {
		config := credentials.ClientConfig(pki.Role(role))
		// Only the server's verdict is of interest.
		config.InsecureSkipVerify, config.VerifyConnection = true, nil
		connection, err := (&tls.Dialer{Config: config}).DialContext(newWaitContext(t), "tcp", c.GetNodes(role)[0].Address)
		require.NoError(t, err)
		_, err = connection.Read(make([]byte, 1))
		assert.Regexp(t, "remote error: tls: (bad certificate|unknown certificate authority)", err, role)
		connection.Close()
	}
}
