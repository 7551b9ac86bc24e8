package records

import (
	"bytes"
	"io"
	"iter"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func (c *cluster) listMembers() (members []Member) {
	for _, m := range c.members {
		members = append(members, m.Member)
	}
	return members
}

// restoreCluster imports into two of three members, so the third joins by a copy.
func restoreCluster(t *testing.T, export io.Reader, entries iter.Seq2[[]byte, error]) *cluster {
	c := newStoppedCluster(t, 3)
	c.clusterID = "restored"
	var err error
	c.group, err = Import(c.clusterID, c.listMembers()[:2], Provenance{}, export, entries)
	require.NoError(t, err)
	c.startAll()
	return c
}

func TestImportOfAnExportHoldsEveryMessage(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	load := c.startLoad()
	load.waitForAppends(50)
	load.stop()

	restored := restoreCluster(t, bytes.NewReader(c.members[0].export()), nil)
	load.verify(restored)
	api := restored.newClient(pki.RoleAPI)
	page, err := retryCall(t.Context(), func() (*wire.BillingPage, error) {
		return api.QueryBilling(t.Context(), &wire.BillingQuery{Kind: wire.BillingQuery_KIND_QUEUES, Limit: 1})
	})
	require.NoError(t, err)
	assert.Equal(t, page.Summary.Totals.AppendedCount, page.Summary.HeldCount)
}

func TestStoppedMemberExportsItsUnflushedEntries(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	load, only := c.startLoad(), c.members[0]
	load.waitForAppends(50)
	load.stop()
	_, err := ReadStopped(only.DataDirectory, c.group.Id)
	require.Error(t, err, "the member is running")
	only.stop()

	replicas, err := ReadStopped(only.DataDirectory, c.group.Id)
	require.NoError(t, err)
	require.Len(t, replicas, 1)
	stopped, writeExport := replicas[0], ExportNothing
	if stopped.Database != nil {
		writeExport = stopped.ExportDatabase
	}
	var export bytes.Buffer
	require.NoError(t, writeExport(&export))
	load.verify(restoreCluster(t, &export, stopped.Log.IterateEntries()))

	replicas, err = ReadStopped(only.DataDirectory, "other-1")
	require.NoError(t, err)
	require.Empty(t, replicas)
}

func TestImportAppliesOverlappingEntriesAndRefusesAGap(t *testing.T) {
	t.Parallel()
	entries, _ := generateLog(t, rand.New(rand.NewPCG(4, 0)), 30)
	source := openTestMachine(t, vfs.Default, t.TempDir())
	defer source.close()
	require.NoError(t, source.Apply(entries[:10]))
	var export bytes.Buffer
	require.NoError(t, source.exportWithEntries(&export))
	members := []Member{{Name: "store-1", Address: "127.0.0.1:1", DataDirectory: filepath.Join(t.TempDir(), "new")}}
	importFrom := func(firstIndex int) (*wire.RecordGroup, error) {
		return Import("restored", members, Provenance{}, bytes.NewReader(export.Bytes()), func(yield func([]byte, error) bool) {
			for index := firstIndex; index < len(entries) && yield(entries[index], nil); index++ {
				continue
			}
		})
	}

	_, err := importFrom(11)
	require.ErrorContains(t, err, "entry 12 follows a database that ends at entry 10")
	leftovers, _ := os.ReadDir(filepath.Join(members[0].DataDirectory, rootName))
	assert.Empty(t, leftovers)

	group, err := importFrom(5)
	require.NoError(t, err)
	replicas, err := ReadStopped(members[0].DataDirectory, group.Id)
	require.NoError(t, err)
	assert.Greater(t, replicas[0].Database.EntryCount, uint64(len(entries)))
}
