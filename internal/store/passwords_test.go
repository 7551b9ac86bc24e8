package store_test

import (
	"bytes"
	"crypto/sha256"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store"
	"github.com/veltra-depots/ampgrant/internal/store/storeclient"
)

// watchPasswords returns a function that waits until the latest list of client has expectedCount passwords.
func (c *cluster) watchPasswords(client *storeclient.Client) (waitForCount func(expectedCount int)) {
	var latest atomic.Pointer[map[string][]byte]
	var watcher sync.WaitGroup
	watcher.Go(func() { client.WatchPasswords(c.t.Context(), func(hashes map[string][]byte) { latest.Store(&hashes) }) })
	c.t.Cleanup(watcher.Wait)
	return func(expectedCount int) {
		c.t.Helper()
		c.waitUntil(func() bool { hashes := latest.Load(); return hashes != nil && len(*hashes) == expectedCount }, "the list of passwords")
	}
}

func (c *cluster) createPassword(chargerID string) {
	password := &wire.ChargerPassword{ChargerId: chargerID, Sha256: bytes.Repeat([]byte{1}, sha256.Size)}
	c.saveWrite(&wire.Write{TokenId: "admin", Change: &wire.Write_Passwords{Passwords: &wire.PasswordBatch{Passwords: []*wire.ChargerPassword{password}}}})
}

func TestGatewayGetsAnEmptyListOfPasswordsAtItsStartAndAfterARestore(t *testing.T) {
	c := newCluster(t, 1)
	backupPath := c.takeBackup()
	waitForCount := c.watchPasswords(c.newClient(pki.RoleGateway, "gateway-1"))
	waitForCount(0)
	c.createPassword("north-1")
	waitForCount(1)

	restored := c.members["store-1"]
	restored.stop()
	_, err := planRestore(t, backupPath).Execute([]store.RecoveredMember{{Name: restored.name, Address: restored.proxy.Addr().String(), DataDirectory: restored.dataDirectory}})
	require.NoError(t, err)
	c.startMember(restored)

	waitForCount(0)
}
