package records

import (
	"bytes"
	"crypto/rand"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
)

// listExtensionsWith returns the extension of each of the member's files that contains content. It skips those that are deleted meanwhile.
func (m *member) listExtensionsWith(content []byte) (extensions []string) {
	_ = filepath.WalkDir(m.DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
		if data, _ := os.ReadFile(path); bytes.Contains(data, content) {
			extensions = append(extensions, filepath.Ext(path))
		}
		return nil
	})
	return extensions
}

func TestPurgeLeavesADeliveredMessageInNoFile(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	only, gateway, ctx := c.waitForLeader(), c.newClient(pki.RoleGateway), t.Context()
	claimed, err := retryCall(ctx, func() (recordclient.ClaimedQueue, error) { return gateway.Attach(ctx, "a") })
	require.NoError(t, err)
	payload := make([]byte, 256) // Random bytes are not compressed.
	rand.Read(payload)
	appended, err := retryCall(ctx, func() (*wire.BillingResult, error) {
		return gateway.Append(ctx, claimed.Claim, &wire.BillingMessage{MessageId: "1", Digest: []byte("1"), Payload: payload}, true)
	})
	require.NoError(t, err)
	running, sample := only.store.Load().group.Load(), payload[100:132]
	require.NoError(t, running.machine.flush())
	_, err = retryCall(ctx, func() (*wire.BillingQueue, error) {
		return gateway.FinishAttempt(ctx, claimed.Claim, &wire.FinishBillingAttempt{Sequence: appended.Sequence, Outcome: wire.FinishBillingAttempt_OUTCOME_DELIVERED})
	})
	require.NoError(t, err)
	require.ElementsMatch(t, []string{".sst", ".wal"}, only.listExtensionsWith(sample))

	require.NoError(t, running.purgeDeletedMessages(ctx))

	c.waitUntil(func() bool { return len(only.listExtensionsWith(sample)) == 0 }, "the deletion of the files")
}
