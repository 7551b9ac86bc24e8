package e2e

import (
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/cli/operator"
	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
	"github.com/veltra-depots/ampgrant/internal/store/storeclient"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// openOutbox connects to the outbox as a further gateway with this name.
func (c *testCluster) openOutbox(name string) *recordclient.Client {
	c.t.Helper()
	credentialsPath, err := c.IssueCredentials(localcluster.RoleGateway, name)
	require.NoError(c.t, err)
	localNode, err := node.Start(node.Options{Name: name, CredentialsDirectory: credentialsPath, LogLevel: "error"})
	require.NoError(c.t, err)
	c.t.Cleanup(localNode.Close)
	store, err := storeclient.New(localNode, c.ListAddresses(localcluster.RoleStore))
	require.NoError(c.t, err)
	c.t.Cleanup(store.Close)
	outbox := store.NewRecordClient()
	c.t.Cleanup(outbox.Close)
	return outbox
}

// addBills writes straight to the outbox, since the cluster has no CSMS. Each message's
// attempt ends with outcome, and it has its id as its id tag.
func (c *testCluster) addBills(chargerID string, outcome wire.FinishBillingAttempt_Outcome, ids ...string) {
	c.t.Helper()
	outbox, ctx := c.openOutbox("writer-"+ids[0]), c.t.Context()
	var claimed recordclient.ClaimedQueue
	waitUntil(c.t, func() (err error) { claimed, err = outbox.Attach(ctx, chargerID); return err })
	for _, id := range ids {
		message := &wire.BillingMessage{OcppVersion: "ocpp1.6", Action: "StopTransaction", MessageId: id, Digest: []byte(id), Payload: []byte(`{"idTag":"` + id + `"}`)}
		waitUntil(c.t, func() error {
			appended, err := outbox.Append(ctx, claimed.Claim, message, true)
			_, finishErr := outbox.FinishAttempt(ctx, claimed.Claim, &wire.FinishBillingAttempt{Sequence: appended.GetSequence(), Outcome: outcome, ErrorDescription: "unknown meter"})
			return errors.Join(err, finishErr)
		})
	}
}

func (c *testCluster) listBillIDs(state client.BillingState) (ids []string) {
	c.t.Helper()
	var list client.BillingMessageList
	require.NoError(c.t, json.Unmarshal([]byte(c.runCLI("billing list --json --state "+string(state))), &list))
	for _, message := range list.Messages {
		ids = append(ids, message.MessageID)
	}
	return ids
}

func TestAdminExportsDiscardsAndRetriesRejectedBills(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 40, "native"))
	c.addBills("van", wire.FinishBillingAttempt_OUTCOME_REJECTED, "tag-1", "tag-2")
	c.addBills("bus", wire.FinishBillingAttempt_OUTCOME_REJECTED, "tag-3")
	leader, err := c.FindRecordLeader(newWaitContext(t))
	require.NoError(t, err)
	require.NoError(t, leader.Kill())
	c.waitForOutput("billing status", `(?s)Pending: 0, of which held: 0\. Rejected: 3\..*bus +0 +1 .*van +0 +2 `)
	c.waitForOutput("cluster status", `RECORD STORE +ROLE +DISK +PROBLEM\n(.*\n)?store-\d +leader +\d+ MiB +-`)
	assert.Regexp(t, `van +1 .* StopTransaction +tag-1 +- +no +unknown meter`, c.runCLI("billing list"))
	assert.Contains(t, c.runRefusedCLI("billing list --token-file", c.GetTokenPath(token.RoleSafety)), "admin")

	path := filepath.Join(t.TempDir(), "rejected.jsonl")
	assert.Contains(t, c.runCLI("billing export --charger van", path), "Messages: 2.")
	info, err := os.Stat(path)
	require.NoError(t, err)
	assert.EqualValues(t, 0o600, info.Mode().Perm())
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	assert.Contains(t, string(content), `"payload":"{\"idTag\":\"tag-2\"}"`)
	c.addBills("van", wire.FinishBillingAttempt_OUTCOME_REJECTED, "tag-4")

	truncatedPath := path + ".truncated"
	require.NoError(t, os.WriteFile(truncatedPath, content[:len(content)-10], 0o600))
	assert.Contains(t, c.runRefusedCLI("billing discard", truncatedPath), "message 2")
	assert.Contains(t, c.runCLI("billing discard", path), "Messages discarded: 2.")
	assert.Equal(t, []string{"tag-3", "tag-4"}, c.listBillIDs(client.BillingRejected))

	c.runCLIExpecting(operator.ExitUsage, "billing retry")
	assert.Contains(t, c.runCLI("billing retry --all"), "Messages queued again: 2.")
	assert.Equal(t, []string{"tag-3", "tag-4"}, c.listBillIDs(client.BillingPending))
	assert.Regexp(t, `\n1 .* admin +discard +van +2 +1 +2\n2 .* admin +retry `, c.runCLI("billing audit"))
}
