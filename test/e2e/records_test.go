package e2e

import (
	"encoding/json"
	"errors"
	"math/rand/v2"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// appendNumbers appends the messages 0, 1, ... until stop is set and the last is acknowledged.
func appendNumbers(t *testing.T, outbox recordclient.Outbox, chargerID string, acknowledgedCount *atomic.Int64, stop *atomic.Bool) {
	ctx, err := newWaitContext(t), recordclient.ErrUnavailable
	var claimed recordclient.ClaimedQueue
	for errors.Is(err, recordclient.ErrUnavailable) && ctx.Err() == nil {
		claimed, err = outbox.Attach(ctx, chargerID)
	}
	for ctx.Err() == nil && (errors.Is(err, recordclient.ErrUnavailable) || err == nil && !stop.Load()) {
		id := strconv.FormatInt(acknowledgedCount.Load(), 10)
		if _, err = outbox.Append(ctx, claimed.Claim, &wire.BillingMessage{MessageId: id, Digest: []byte(id), Payload: []byte("{}")}, false); err == nil {
			acknowledgedCount.Add(1)
		}
	}
	assert.NoError(t, err)
}

func TestAcknowledgedBillsSurviveKillsAndPowerLossUnderLoad(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 40, "native"))
	outbox, stores := c.openOutbox("writer"), c.GetNodes(localcluster.RoleStore)
	var acknowledgedCounts [4]atomic.Int64
	var stop atomic.Bool
	var writers sync.WaitGroup
	t.Cleanup(writers.Wait)
	for index := range acknowledgedCounts {
		writers.Go(func() { appendNumbers(t, outbox, strconv.Itoa(index), &acknowledgedCounts[index], &stop) })
	}
	waitForAppends := func() {
		expectedCount := acknowledgedCounts[0].Load() + 5 + rand.Int64N(30)
		require.Eventually(t, func() bool { return acknowledgedCounts[0].Load() >= expectedCount }, waitTimeout, pollInterval)
	}

	for _, fault := range []struct {
		killsAll   bool
		getRemoved func(*localcluster.Node) string
	}{
		{false, func(*localcluster.Node) string { return "" }},
		{true, func(*localcluster.Node) string { return "" }},
		{true, func(store *localcluster.Node) string { return store.RuntimeDirectory }},
		{false, func(store *localcluster.Node) string { return store.DataDirectory }},
	} {
		waitForAppends()
		leader, err := c.FindRecordLeader(newWaitContext(t))
		require.NoError(t, err)
		killed := []*localcluster.Node{leader}
		if fault.killsAll {
			killed = stores
		}
		for _, store := range killed {
			require.NoError(t, store.Kill())
			require.NoError(t, os.RemoveAll(fault.getRemoved(store)))
		}
		if !fault.killsAll {
			waitForAppends()
		}
		for _, store := range killed {
			require.NoError(t, store.Start())
		}
		require.NoError(t, c.WaitUntilReady(newWaitContext(t)))
		require.NoError(t, c.WaitForRecordStore(newWaitContext(t)))
	}
	stop.Store(true)
	writers.Wait()

	api := client.New(c.APIURL, c.Tokens[token.RoleAdmin])
	for index := range acknowledgedCounts {
		filter, count := client.BillingFilter{Charger: strconv.Itoa(index), Limit: client.MaxBillingPageCount}, 0
		for hasMore := true; hasMore; hasMore = filter.After != "" {
			page, err := api.ListBillingMessages(t.Context(), client.BillingPending, filter)
			require.NoError(t, err)
			for _, message := range page.Messages {
				require.Equal(t, strconv.Itoa(count), message.MessageID)
				count++
			}
			filter.After = page.NextAfter
		}
		assert.EqualValues(t, acknowledgedCounts[index].Load(), count)
	}
}

func TestRestoreHoldsBillsUntilAnAdminDecides(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 40, "native"))
	c.addBills("van", wire.FinishBillingAttempt_OUTCOME_FAILED, "tag-1")
	c.addBills("bus", wire.FinishBillingAttempt_OUTCOME_FAILED, "tag-2")
	c.addBills("truck", wire.FinishBillingAttempt_OUTCOME_REJECTED, "tag-3")
	backupPath, exportPath := t.TempDir()+"/backup", t.TempDir()+"/held.jsonl"
	c.runCLI("cluster backup", backupPath)
	arguments := []string{backupPath}
	for _, store := range c.GetNodes(localcluster.RoleStore) {
		require.NoError(t, store.Kill())
		require.NoError(t, os.RemoveAll(store.DataDirectory))
		arguments = append(arguments, "--member", store.Name+"="+store.Address+"="+store.DataDirectory)
	}
	var recovery struct{ Token string }
	require.NoError(t, json.Unmarshal([]byte(c.runCLI("cluster restore --confirm-stopped --json", arguments...)), &recovery))
	tokenPath := t.TempDir() + "/recovery.token"
	require.NoError(t, os.WriteFile(tokenPath, []byte(recovery.Token), 0o600))
	runBilling := func(commandLine string, arguments ...string) string {
		return c.runCLI("billing "+commandLine, append(arguments, "--token-file", tokenPath)...)
	}
	for _, store := range c.GetNodes(localcluster.RoleStore) {
		require.NoError(t, store.Start())
	}

	c.waitForOutput("billing status --token-file "+tokenPath, `Pending: 2, of which held: 2\. Rejected: 1\.`)
	assert.Regexp(t, `van +1 .* tag-1 +- +yes`, runBilling("list --state pending"))
	runBilling("export --state pending --charger bus", exportPath)
	assert.Contains(t, runBilling("discard", exportPath), "Messages discarded: 1.")
	assert.Contains(t, runBilling("release --all"), "Messages released: 1.")
	assert.Contains(t, runBilling("status"), "Pending: 1, of which held: 0. Rejected: 1.")
}
