package e2e

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/cli/operator"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// newCLICommand splits commandLine at spaces, and appends arguments as they are.
func (c *testCluster) newCLICommand(commandLine string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(newWaitContext(c.t), binary, append(strings.Fields(commandLine), arguments...)...)
	command.Env = append(os.Environ(), "AMPGRANT_API_URL=", "AMPGRANT_CLUSTER="+c.GetManifestPath())
	return command
}

func (c *testCluster) runCLIExpecting(expectedCode int, commandLine string, arguments ...string) (stdout, stderr string) {
	c.t.Helper()
	var errorOutput bytes.Buffer
	command := c.newCLICommand(commandLine, arguments...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	require.Equal(c.t, expectedCode, command.ProcessState.ExitCode(), "%s: %v\n%s%s", commandLine, err, output, &errorOutput)
	return string(output), errorOutput.String()
}

// runCLI runs a command that must succeed, and returns its stdout.
func (c *testCluster) runCLI(commandLine string, arguments ...string) string {
	c.t.Helper()
	stdout, _ := c.runCLIExpecting(0, commandLine, arguments...)
	return stdout
}

// runRefusedCLI runs a command that must be refused, and returns its stderr.
func (c *testCluster) runRefusedCLI(commandLine string, arguments ...string) string {
	c.t.Helper()
	_, stderr := c.runCLIExpecting(operator.ExitRefused, commandLine, arguments...)
	return stderr
}

// waitForOutput repeats a command until its output matches pattern.
func (c *testCluster) waitForOutput(commandLine, pattern string) {
	c.t.Helper()
	require.EventuallyWithT(c.t, func(t *assert.CollectT) {
		output, _ := c.newCLICommand(commandLine).CombinedOutput()
		assert.Regexp(t, pattern, string(output))
	}, waitTimeout, 4*pollInterval, commandLine)
}

// setLinkLoss sets the probability with which a charger's messages are lost.
func (c *testCluster) setLinkLoss(chargerID string, probability float64) {
	c.t.Helper()
	c.patchCharger(chargerID, object{"uplink_loss": probability, "downlink_loss": probability})
}

func TestCLISetsExplainsAndDeletesARule(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 64, "a", "b"))
	c.plug("a", "b")
	c.waitForLimits(limits{"a": 32, "b": 32})
	const setRule = "rule set hot --tier safety --depot north --max-amps "

	assert.Regexp(t, `north +a +32 A +20 A`, c.runCLI(setRule+"40 --dry-run"))
	assert.Empty(t, c.listRuleVersions())
	assert.Contains(t, c.runCLI(setRule+"40 --wait --wait-timeout 2m"), "enforced")
	c.waitForLimits(limits{"a": 20, "b": 20})
	c.waitForOutput("status", `north +ok +40 A +40 A +64 A +2/2`)
	c.waitForOutput("status north", `a +main +charging +32 A +20 A +20 A +6 A +rule hot`)
	c.waitForOutput("explain a", `Bound by +rule hot`)
	assert.Regexp(t, `hot +\d+ +safety +depot north +max_amps=40 +always`, c.runCLI("rule get hot"))
	assert.Contains(t, c.runCLI("__complete rule get h"), "hot\n")
	assert.Contains(t, c.runRefusedCLI("explain nobody"), "nobody")

	c.setLinkLoss("a", 1)
	c.runCLIExpecting(operator.ExitNotEnforced, setRule+"4 --wait --wait-timeout 200ms")
	c.waitForOutput("rule status hot", `north +blocked +\d+ A +a `)
	c.setLinkLoss("a", 0)
	c.runCLI("rule status hot --wait --wait-timeout 2m")

	assert.Contains(t, c.runRefusedCLI(setRule+"5"), "raises max_amps from 4 to 5")
	assert.Contains(t, c.runRefusedCLI("rule delete hot"), "--loosen-safety")
	c.runCLI("rule delete hot --loosen-safety")
	c.waitForLimits(limits{"a": 32, "b": 32})
	assert.Regexp(t, `(?s)admin +delete_rule +hot.*max_amps=4,.*max_amps=40,`, c.runCLI("rule audit hot"))
}

func TestCLIAppliesARuleFileAtomically(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 64, "a"))
	c.runCLI("rule apply -f", writeFile(t, "rules.yaml", "\ufeffrules: # comment\r\n"+
		"- {id: hot, tier: safety, scope: {depot: north}, max_amps: 40}\r\n"+
		"- {id: later, tier: utility, scope: {fleet: true}, max_percent: 50, start_time: 2099-01-01T22:00:00+01:00}\r\n"))
	expectedVersions := c.listRuleVersions()
	require.Len(t, expectedVersions, 2)
	assert.Equal(t, "No changes.\n", c.runCLI("rule apply --prune -f", writeFile(t, "export.yaml", c.runCLI("rule export"))))

	const boost = "rules:\n- {id: boost, tier: operator, scope: {charger: a}, priority: 1}\n"
	boostFile := writeFile(t, "boost.yaml", boost)
	assert.Contains(t, c.runRefusedCLI("rule apply --prune -f", boostFile), "--loosen-safety-rule hot")
	unknownScopeFile := writeFile(t, "bad.yaml", boost+"- {id: bad, tier: operator, scope: {depot: west}, priority: 1}")
	assert.Contains(t, c.runRefusedCLI("rule apply -f", unknownScopeFile), "west")
	assert.Regexp(t, `remove +later`, c.runCLI("rule apply --prune --loosen-safety-rule hot --dry-run -f", boostFile))
	assert.Equal(t, expectedVersions, c.listRuleVersions())

	c.runCLI("rule apply --prune --tier operator -f", boostFile)
	assert.Len(t, c.listRuleVersions(), 3)
	c.runCLI("rule apply --prune --loosen-safety-rule hot -f", boostFile)
	assert.Len(t, c.listRuleVersions(), 1)
}

func TestStatusWatchFollowsChangesUntilInterrupted(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 64, "a"))
	command := c.newCLICommand("status --watch --interval 100ms --json")
	stdout, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	decoder := json.NewDecoder(stdout)
	var list client.DepotList
	require.NoError(t, decoder.Decode(&list))
	c.plug("a")
	for !slices.ContainsFunc(list.Depots, func(depot client.DepotSummary) bool { return depot.ExposureAmps == maxAmps }) {
		require.NoError(t, decoder.Decode(&list))
	}
	require.NoError(t, command.Process.Signal(os.Interrupt))
	assert.NoError(t, command.Wait())
}

func TestTokenIsLimitedToItsDepotsAndTierUntilRevoked(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 64, "a"), newDepot("south", 64, "b"))
	bearer := c.runCLI("token create north-ops --role operator --depots north")
	connection := []string{"--api-url", c.APIURL, "--token-file", writeFile(t, "token", bearer)}
	list := c.runCLI("token list")
	assert.Regexp(t, `north-ops +operator +north`, list)
	assert.NotContains(t, list, strings.TrimSpace(strings.TrimPrefix(bearer, "north-ops.")))

	c.runCLI("rule set own --tier operator --depot north --max-amps 10", connection...)
	status := c.runCLI("status", connection...)
	assert.Contains(t, status, "north")
	assert.NotContains(t, status, "south")
	for _, commandLine := range []string{
		"rule set other --tier operator --depot south --max-amps 10", "rule set other --tier operator --fleet --max-amps 10",
		"rule set other --tier safety --depot north --max-amps 10", "explain b", "token list", "topology retire a",
	} {
		c.runRefusedCLI(commandLine, connection...)
	}

	c.runCLI("token revoke north-ops")
	assert.Contains(t, c.runRefusedCLI("rule delete own", connection...), "401")
	assert.Len(t, c.listRuleVersions(), 1)
}
