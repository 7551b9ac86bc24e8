package e2e

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/testbed/history"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// nextReleaseEdits turn this source into that of a next release. From its cluster version on, a rule's reason moves
// to another field, in the messages between nodes as in the log and the snapshots. This release would lose it there.
// From its first start it also adds a field to the reports of its nodes.
var nextReleaseEdits = []struct{ path, old, replacement string }{
	{"internal/common/wire/version.go", fmt.Sprintf("const Version uint32 = %d", wire.Version), fmt.Sprintf("const Version uint32 = %d", wire.Version+1)},
	{"internal/common/wire/version.go", fmt.Sprintf("const MinPeerVersion uint32 = %d", wire.MinPeerVersion), fmt.Sprintf("const MinPeerVersion uint32 = %d", wire.Version)},
	{"internal/common/wire/version.go", "package wire\n", `package wire
import "google.golang.org/protobuf/encoding/protowire"
func encodeNewField(text string) []byte { return protowire.AppendString(protowire.AppendTag(nil, 999, protowire.BytesType), text) }
func (r *Rule) MoveReason() { r.unknownFields, r.Reason = encodeNewField(r.Reason), "" }
func (r *Rule) CopyMovedReason(source *Rule) { r.unknownFields = source.unknownFields }
func (r *NodeReport) AddNewField() *NodeReport { r.unknownFields = encodeNewField("new"); return r }
func (r *Rule) readReason() string {
	if len(r.unknownFields) == 0 { return r.Reason }
	text, _ := protowire.ConsumeString(r.unknownFields[protowire.SizeTag(999):])
	return "moved " + text
}
`},
	{"internal/common/wire/convert.go", " r.Reason,", " r.readReason(),"},
	{"internal/store/core/ruleset/encoding.go", "	identityBytes = identity.SizeVT()\n", "	value.CopyMovedReason(rule)\n	identityBytes = identity.SizeVT()\n"},
	{"internal/api/store.go", "	result, err := s.store.Write(ctx, write)\n", `
	for _, operation := range write.GetRules().GetOperations() {
		if rule := operation.GetRule(); rule.GetReason() != "" && s.store.GetClusterView().ClusterVersion >= wire.Version {
			rule.MoveReason()
		}
	}
	result, err := s.store.Write(ctx, write)
`},
	{"internal/store/storeclient/nodes.go", "t.buildReport(member, interval)", "t.buildReport(member, interval).AddNewField()"},
}

func buildNextRelease(t *testing.T) (nextBinary string) {
	directory, overlay := t.TempDir(), map[string]string{}
	for index, edit := range nextReleaseEdits {
		path, err := filepath.Abs(filepath.Join("../..", edit.path))
		require.NoError(t, err)
		source, err := os.ReadFile(cmp.Or(overlay[path], path))
		require.NoError(t, err)
		require.Equal(t, 1, strings.Count(string(source), edit.old), "%s must have %q once", edit.path, edit.old)
		overlay[path] = filepath.Join(directory, fmt.Sprintf("%d.go", index))
		require.NoError(t, os.WriteFile(overlay[path], []byte(strings.Replace(string(source), edit.old, edit.replacement, 1)), 0o600))
	}
	encoded, err := json.Marshal(object{"Replace": overlay})
	require.NoError(t, err)
	overlayPath, nextBinary := filepath.Join(directory, "overlay.json"), filepath.Join(directory, "ampgrant")
	require.NoError(t, os.WriteFile(overlayPath, encoded, 0o600))
	output, err := exec.Command("go", "build", "-overlay", overlayPath, "-o", nextBinary, "../../cmd/ampgrant").CombinedOutput()
	require.NoError(t, err, string(output))
	return nextBinary
}

// replaceBinary restarts each node with path, as the manual says, while load goes on.
func (c *testCluster) replaceBinary(load *writeLoad, path string, nodes ...*localcluster.Node) {
	c.t.Helper()
	for _, node := range nodes {
		require.NoError(c.t, node.Terminate())
		node.Command[0] = path
		c.startNodes([]*localcluster.Node{node})
		require.NoError(c.t, c.WaitForRecordStore(newWaitContext(c.t)))
		require.NoError(c.t, c.WaitUntilConnected(newWaitContext(c.t)))
		waitUntil(c.t, func() error {
			var status client.ClusterStatus
			if err := c.call(http.MethodGet, "/v1/cluster", nil, &status); err != nil || !status.Healthy {
				return cmp.Or(err, fmt.Errorf("the cluster is not healthy: %q", status.Problems))
			}
			return nil
		})
		load.waitForWrites(c.t, 20)
	}
}

func (c *testCluster) putReason(ruleID, reason string) {
	rule := newDepotCap("depot-0", depotRatingAmps)
	rule["reason"] = reason
	c.putRule(ruleID, rule)
}

func (c *testCluster) getReason(ruleID string) string {
	var rule client.RuleEntry
	require.NoError(c.t, c.call(http.MethodGet, "/v1/rules/"+ruleID, nil, &rule))
	return rule.Reason
}

func (c *testCluster) readBackupHeader() string {
	path := filepath.Join(c.t.TempDir(), "backup")
	c.runCLI("cluster backup", path)
	backup, err := os.ReadFile(path)
	require.NoError(c.t, err)
	header, _, _ := strings.Cut(string(backup), "\n")
	return header
}

// requireRefusal runs node with this release's binary until it has logged that the cluster has a later version.
func (c *testCluster) requireRefusal(node *localcluster.Node) {
	logPath := filepath.Join(c.t.TempDir(), "log")
	log, err := os.Create(logPath)
	require.NoError(c.t, err)
	outdated := exec.CommandContext(c.t.Context(), binary, node.Command[1:]...)
	outdated.Stderr = log
	require.NoError(c.t, errors.Join(outdated.Start(), log.Close()))
	waitUntil(c.t, func() error {
		if output, _ := os.ReadFile(logPath); !strings.Contains(string(output), fmt.Sprint("version ", wire.Version+1, "; this build")) {
			return fmt.Errorf("%s has not refused the cluster version:\n%s", node.Name, output)
		}
		return nil
	})
	_, _ = outdated.Process.Kill(), outdated.Wait() // A store has exited by itself.
}

func TestUpgradeRollsForwardAndBackUntilItIsFinalized(t *testing.T) {
	// The build precedes the parallel tests, whose clusters it would starve.
	nextBinary := buildNextRelease(t)
	t.Parallel()
	c, depots := startPluggedCluster(t)
	servers := c.GetNodes(localcluster.RoleStore, localcluster.RoleController, localcluster.RoleGateway, localcluster.RoleAPI)
	store, gateway, last := c.GetNodes(localcluster.RoleStore)[0], c.GetNodes(localcluster.RoleGateway)[0], len(servers)-1
	load := startWriteLoad(c, depots)
	c.recordMarker(history.MarkerFaultStart)

	c.replaceBinary(load, nextBinary, servers[:last]...)
	assert.Contains(t, c.runRefusedCLI("cluster finalize"), fmt.Sprintf("%s has version %d", servers[last].Name, wire.Version))
	assert.Contains(t, c.runCLI("cluster status"), "Not upgraded yet: "+servers[last].Name+".")
	c.replaceBinary(load, nextBinary, servers[last])
	assert.Contains(t, c.runCLI("cluster status"), "All nodes are upgraded")
	c.putReason("before", "text")
	assert.Equal(t, fmt.Sprint("ampgrant-backup ", wire.Version), c.readBackupHeader())

	c.replaceBinary(load, binary, servers...)
	assert.Equal(t, "text", c.getReason("before"))

	c.replaceBinary(load, nextBinary, servers...)
	assert.Contains(t, c.runCLI("cluster finalize"), fmt.Sprint("The cluster has version ", wire.Version+1))
	waitUntil(t, func() error {
		if c.putReason("after", "text"); c.getReason("after") != "moved text" {
			return errors.New("the api node does not use the new format")
		}
		return nil
	})
	assert.Equal(t, fmt.Sprint("ampgrant-backup ", wire.Version+1), c.readBackupHeader())

	for _, node := range []*localcluster.Node{store, gateway} {
		require.NoError(t, node.Terminate())
		c.requireRefusal(node)
		c.startNodes([]*localcluster.Node{node})
	}
	assert.NoDirExists(t, filepath.Join(store.DataDirectory, "corrupt"))
	load.waitForWrites(t, 20)
	load.stop()
	c.recordMarker(history.MarkerFaultEnd)
	assert.Equal(t, []string{"text", "moved text"}, []string{c.getReason("before"), c.getReason("after")})
	assert.Subset(t, c.listRuleVersions(), load.acknowledgedVersions)
	c.requireControl(depots)
}
