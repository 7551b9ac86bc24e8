package store_test

import (
	"crypto/sha256"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

func (m *member) getMetric(t *testing.T, name string) float64 {
	families, err := m.registry.Gather()
	require.NoError(t, err)
	for _, family := range families {
		if family.GetName() == "ampgrant_store_"+name {
			return family.GetMetric()[0].GetCounter().GetValue() + family.GetMetric()[0].GetGauge().GetValue()
		}
	}
	return 0
}

func TestDivergedMemberStopsAndRejoinsWithTheStateOfTheMajority(t *testing.T) {
	c := newCluster(t, 3)
	diverged, witness := c.members["store-3"], c.members["store-1"]
	c.saveWrite(newCreateWrite("kept", "safety"))
	c.waitUntil(func() bool { return witness.getMetric(t, "checksums_total") >= 2 }, "two checksums")
	assert.Zero(t, witness.getMetric(t, "checksum_mismatches_total"))

	// The same log on top of another initial state gives another state.
	diverged.stop()
	other := t.TempDir()
	require.NoError(t, store.Bootstrap(other, diverged.name, store.Genesis{ClusterID: "test", Members: c.getAddresses(), Tokens: []*wire.Token{
		{Id: "admin", Role: "viewer", SecretSha256: make([]byte, sha256.Size)},
	}}))
	const snapshotPath = "raft/00000000000000000001/snapshot"
	require.NoError(t, os.Rename(filepath.Join(other, snapshotPath), filepath.Join(diverged.dataDirectory, snapshotPath)))
	require.ErrorIs(t, store.Run(t.Context(), c.configureMember(diverged)), replica.ErrDiverged)
	c.waitUntil(func() bool { return witness.getMetric(t, "checksum_mismatches_total") > 0 }, "a counted mismatch")

	c.startMember(diverged)
	c.findLeader()
	c.waitUntil(func() bool { return diverged.getMetric(t, "checksums_total") >= 3 }, "three checksums after the rejoin")
	assert.Zero(t, diverged.getMetric(t, "checksum_mismatches_total"))
	assert.Len(t, c.readVersions(), 1)
}
