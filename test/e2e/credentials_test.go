package e2e

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"io"
	"math/big"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/cli/operator"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
	"github.com/veltra-depots/ampgrant/pkg/client"
	"github.com/veltra-depots/ampgrant/pkg/frame"
)

var serverRoles = []localcluster.Role{localcluster.RoleStore, localcluster.RoleController, localcluster.RoleGateway, localcluster.RoleAPI}

func (c *testCluster) getFilePath(elements ...string) string {
	return filepath.Join(append([]string{filepath.Dir(filepath.Dir(c.GetTokenPath(token.RoleAdmin)))}, elements...)...)
}

// runInit runs "ampgrant init" on the directory from which the nodes read their credentials.
func (c *testCluster) runInit(commandLine string, arguments ...string) string {
	c.t.Helper()
	return c.runCLI("init "+commandLine, append(arguments, "--output-dir", c.getFilePath())...)
}

func fetchMonitorPage(t *testing.T, node *localcluster.Node, path string) string {
	t.Helper()
	response, err := http.Get(node.MonitorURL + path)
	require.NoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	return string(body)
}

// sumMetric adds up a counter or a gauge over all nodes of a role.
func (c *testCluster) sumMetric(role localcluster.Role, name string) (sum float64) {
	c.t.Helper()
	for _, node := range c.GetNodes(role) {
		sum += sumNodeMetric(c.t, node, name)
	}
	return sum
}

func sumNodeMetric(t *testing.T, node *localcluster.Node, name string) (sum float64) {
	t.Helper()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(strings.NewReader(fetchMonitorPage(t, node, "/metrics")))
	require.NoError(t, err)
	require.Contains(t, families, name)
	for _, metric := range families[name].Metric {
		sum += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
	}
	return sum
}

func waitForReadinessText(t *testing.T, node *localcluster.Node, pattern string) {
	t.Helper()
	waitUntil(t, func() error {
		if text := fetchMonitorPage(t, node, "/readyz"); !regexp.MustCompile(pattern).MatchString(text) {
			return fmt.Errorf("/readyz of %s is %q, expected %q", node.Name, text, pattern)
		}
		return nil
	})
}

func waitForLogLines(t *testing.T, node *localcluster.Node, pattern string, expectedCount int) {
	t.Helper()
	waitUntil(t, func() error {
		log, err := os.ReadFile(node.LogFile)
		require.NoError(t, err)
		if count := len(regexp.MustCompile(pattern).FindAll(log, -1)); count < expectedCount {
			return fmt.Errorf("the log of %s has %d lines with %q, expected %d", node.Name, count, pattern, expectedCount)
		}
		return nil
	})
}

// requireCapApplies checks that a new cap reaches charger "a", which is plugged.
func (c *testCluster) requireCapApplies(amps int32) {
	c.t.Helper()
	waitUntil(c.t, func() error { _, err := c.tryPutRule("control", newChargerCap("a", int(amps))); return err })
	c.waitForLimits(limits{"a": amps})
}

func (c *testCluster) getDevice(chargerID string) client.Device {
	c.t.Helper()
	var list client.DeviceList
	require.NoError(c.t, json.Unmarshal([]byte(c.runCLI("device list --json --charger", chargerID)), &list))
	require.Len(c.t, list.Devices, 1)
	return list.Devices[0]
}

func TestCAsRotateWithoutARestartOrALockedOutCharger(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 64, "a", "b"))
	c.plug("a")
	c.requireCapApplies(20)
	device := c.getDevice("a")
	waitForPreviousCACount := func(expected float64) {
		waitUntil(t, func() error {
			if actual := c.sumMetric(localcluster.RoleGateway, "ampgrant_gateway_previous_ca_connections"); actual != expected {
				return fmt.Errorf("%v connections use the previous CA, expected %v", actual, expected)
			}
			return nil
		})
	}

	for index, step := range []string{"trust", "issue", "finish --confirm-chargers-updated"} {
		c.runInit("rotate " + step)
		for _, node := range c.GetNodes(serverRoles...) {
			waitForLogLines(t, node, "certificates reloaded", index+1)
		}
		c.rebootCharger("a", 0)
		c.requireCapApplies(21 + int32(index))
		if step == "issue" {
			waitForPreviousCACount(2)
			_, stderr := c.runCLIExpecting(1, "init rotate finish --output-dir", c.getFilePath())
			assert.Contains(t, stderr, "--confirm-chargers-updated")
			// A simulator reads the charger issuer when it starts.
			require.NoError(t, c.GetNodes(localcluster.RoleSimulator)[0].Restart())
			require.NoError(t, c.WaitUntilReady(newWaitContext(t)))
			require.NoError(t, c.WaitUntilConnected(newWaitContext(t)))
			waitForPreviousCACount(0)
			c.plug("a")
		}
	}
	assert.Equal(t, device, c.getDevice("a"))
	assert.Zero(t, c.sumMetric(localcluster.RoleController, "ampgrant_controller_lease_expiries_total"))
}

func TestExpiredNodeIsNotReadyUntilItIsRenewed(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 64, "a"))
	c.plug("a")
	var names []string
	for _, node := range c.GetNodes(serverRoles...) {
		names = append(names, node.Name)
	}
	c.runInit("renew --valid-for 15s", names...)
	for _, node := range c.GetNodes(serverRoles...) {
		waitForReadinessText(t, node, `certificate "CN=`+node.Name+`.*" expired at`)
		waitForLogLines(t, node, "peers refuse this node's certificate", 1)
	}
	c.rebootCharger("a", 0)
	waitForLogLines(t, c.GetNodes(localcluster.RoleGateway)[0], `"handshake failed".*"cause":"refused_by_peer"`, 1)

	c.runInit("renew", names...)
	require.NoError(t, c.WaitUntilReady(newWaitContext(t)))
	c.requireCapApplies(20)
}

func TestRevokedNodeIsCutOffUntilItHasANewKey(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 64, "a"))
	c.plug("a")
	leader, err := c.FindStoreLeader(newWaitContext(t))
	require.NoError(t, err)
	for index, node := range []*localcluster.Node{c.GetNodes(localcluster.RoleGateway)[0], c.GetNodes(localcluster.RoleController)[0], leader} {
		certificatePath := c.getFilePath(node.Name, "credentials", "node.crt")
		assert.Contains(t, c.runRefusedCLI("key revoke", certificatePath), "node "+node.Name+" is connected with this key")
		c.runCLI("key revoke --allow-in-use", certificatePath)
		waitForReadinessText(t, node, "is revoked|neither a store leader nor a controller|confirmed nothing")
		waitForLogLines(t, node, `"handshake failed".*"cause":"refused_by_peer"`, 1)
		c.requireCapApplies(20 + int32(index))

		keyID := regexp.MustCompile(`key revoke (\w+)`).FindStringSubmatch(c.runInit("renew", node.Name))[1]
		assert.Contains(t, c.runCLI("key list"), keyID)
		require.NoError(t, c.WaitUntilReady(newWaitContext(t)))
	}
}

func writePublicKey(t *testing.T, path string, key crypto.Signer) {
	der, err := x509.MarshalPKIXPublicKey(key.Public())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: der}), 0o600))
}

// openDeviceConnection returns once the gateway has sent a frame to the charger.
func openDeviceConnection(gateway *localcluster.Node, chargerID string, config *tls.Config) (*tls.Conn, error) {
	connection, err := tls.Dial("tcp", gateway.Address, config)
	if err != nil {
		return nil, err
	}
	hello, err := frame.Append(nil, &chargerpb.Uplink{Hello: &chargerpb.Hello{ProtocolVersion: 1, ChargerId: chargerID}})
	if err == nil {
		_, _ = connection.Write(hello) // The read reports a refusal with its cause.
		_, err = frame.NewReader(connection).ReadPayload()
	}
	if err != nil {
		connection.Close()
	}
	return connection, err
}

func TestChargersAreProvisionedInBulkAndRevoked(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 64, "a"))
	require.NoError(t, c.Request(t.Context(), http.MethodPut, c.APIURL+"/v1/depots/south", newDepot("south", 64, "p256", "rsa"), nil))
	p256Key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	rsaKey, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	keys := map[string]crypto.Signer{"p256": p256Key, "rsa": rsaKey}
	requests, certificates := t.TempDir(), filepath.Join(t.TempDir(), "certificates")
	for chargerID, key := range keys {
		writePublicKey(t, filepath.Join(requests, chargerID+".pub"), key)
	}

	writePublicKey(t, filepath.Join(requests, "clone.pub"), p256Key)
	_, stderr := c.runCLIExpecting(1, "init chargers --output-dir", c.getFilePath(), requests, certificates)
	assert.Contains(t, stderr, "has the same key as")
	assert.NoDirExists(t, certificates)
	require.NoError(t, os.Remove(filepath.Join(requests, "clone.pub")))
	assert.Contains(t, c.runInit("chargers", requests, certificates), "Wrote 2 certificates")

	nodeCA, err := os.ReadFile(c.getFilePath("charger-issuer", "node-ca.crt"))
	require.NoError(t, err)
	for chargerID, key := range keys {
		certificatePath := filepath.Join(certificates, chargerID+".crt")
		content, err := os.ReadFile(certificatePath)
		require.NoError(t, err)
		block, _ := pem.Decode(content)
		config := &tls.Config{
			Certificates: []tls.Certificate{{Certificate: [][]byte{block.Bytes}, PrivateKey: key}},
			RootCAs:      x509.NewCertPool(), ServerName: "gateway.ampgrant", ClientSessionCache: tls.NewLRUClientSessionCache(1),
		}
		config.RootCAs.AppendCertsFromPEM(nodeCA)
		gateway := c.GetNodes(localcluster.RoleGateway)[0]
		// Many TLS libraries send the name that they have dialed, which is one of --gateway-hosts.
		byHostName := config.Clone()
		byHostName.ServerName = "localhost"
		connection, err := openDeviceConnection(gateway, chargerID, byHostName)
		require.NoError(t, err)
		connection.Close()
		connection, err = openDeviceConnection(gateway, chargerID, config)
		require.NoError(t, err)

		c.runCLI("key revoke", certificatePath)
		remaining, _ := io.ReadAll(connection)
		connection.Close()
		assert.Contains(t, string(remaining), "is revoked")
		_, err = openDeviceConnection(gateway, chargerID, config)
		assert.ErrorContains(t, err, "bad certificate")
	}

	c.plug("a")
	c.requireCapApplies(20)
	keyID := c.getDevice("a").KeyID
	c.runCLI("key revoke", keyID)
	assert.True(t, c.getDevice("a").Revoked)
	assert.Equal(t, "south", c.getDevice("rsa").Depot)
	c.waitForOutput("status north --json", `"connected": false`)
	c.runCLI("key reinstate", keyID)
	c.requireCapApplies(21)
}

func TestTokenExpires(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 64, "a"))
	c.runCLIExpecting(operator.ExitUsage, "token create past --role viewer --valid-for -1h")
	lasting := writeFile(t, "lasting.token", c.runCLI("token create lasting --role viewer --valid-for 1h"))
	brief := writeFile(t, "brief.token", c.runCLI("token create brief --role viewer --valid-for 5s"))
	c.waitForOutput("status --token-file "+brief, "the token expired at")
	c.runCLI("status --token-file", lasting)
	assert.Regexp(t, `brief .*\(expired\)`, c.runCLI("token list"))
}

func TestAPIReloadsItsHTTPSCertificate(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 64, "a"))
	path := filepath.Join(t.TempDir(), "https.pem")
	installCertificate := func(expiryTime time.Time) *x509.CertPool {
		key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
		require.NoError(t, err)
		template := &x509.Certificate{SerialNumber: big.NewInt(1), NotAfter: expiryTime, DNSNames: []string{"api.example"}}
		certificateDER, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
		require.NoError(t, err)
		keyDER, err := x509.MarshalPKCS8PrivateKey(key)
		require.NoError(t, err)
		content := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificateDER})
		require.NoError(t, os.WriteFile(path, append(content, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})...), 0o600))
		pool := x509.NewCertPool()
		pool.AppendCertsFromPEM(content)
		return pool
	}
	api := c.GetNodes(localcluster.RoleAPI)[0]
	installCertificate(time.Now().Add(-time.Hour))
	api.Command = append(api.Command, "--tls-cert", path, "--tls-key", path)
	require.NoError(t, api.Restart())
	waitForLogLines(t, api, `peers refuse this node's certificate.*"certificate":"https"`, 1)
	waitForReadinessText(t, api, "https: certificate .* expired at")

	pool := installCertificate(time.Now().Add(time.Hour))
	waitForReadinessText(t, api, "^ok")
	connection, err := tls.Dial("tcp", api.Address, &tls.Config{RootCAs: pool, ServerName: "api.example"})
	require.NoError(t, err)
	connection.Close()
}
