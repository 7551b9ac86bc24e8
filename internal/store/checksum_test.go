package store_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
	"github.com/veltra-depots/ampgrant/test/knownbug"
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

// corruptState puts the log of a stopped member on top of another initial state, in which the admin is a viewer.
func (c *cluster) corruptState(diverged *member) {
	other := c.t.TempDir()
	require.NoError(c.t, store.Bootstrap(other, diverged.name, store.Genesis{ClusterID: "test", Members: c.getAddresses(), Tokens: []*wire.Token{
		{Id: "admin", Role: "viewer", SecretSha256: make([]byte, sha256.Size)},
	}}))
	const snapshotPath = "raft/00000000000000000001/snapshot"
	require.NoError(c.t, os.Rename(filepath.Join(other, snapshotPath), filepath.Join(diverged.dataDirectory, snapshotPath)))
}

func TestDivergedMemberStopsAndRejoinsWithTheStateOfTheMajority(t *testing.T) {
	c := newCluster(t, 3)
	diverged, witness := c.members["store-3"], c.members["store-1"]
	c.saveWrite(newCreateWrite("kept", "safety"))
	c.waitUntil(func() bool { return witness.getMetric(t, "checksums_total") >= 2 }, "two checksums")
	assert.Zero(t, witness.getMetric(t, "checksum_mismatches_total"))

	diverged.stop()
	c.corruptState(diverged)
	require.ErrorIs(t, store.Run(t.Context(), c.configureMember(diverged)), replica.ErrDiverged)
	c.waitUntil(func() bool { return witness.getMetric(t, "checksum_mismatches_total") > 0 }, "a counted mismatch")

	c.startMember(diverged)
	c.findLeader()
	c.waitUntil(func() bool { return diverged.getMetric(t, "checksums_total") >= 3 }, "three checksums after the rejoin")
	assert.Zero(t, diverged.getMetric(t, "checksum_mismatches_total"))
	assert.Len(t, c.readVersions(), 1)
}

func TestStatesAreComparedSoonAfterAnElection(t *testing.T) {
	c := newCluster(t, 3)
	c.findLeader()
	c.stopAllMembers()
	c.checksumInterval = time.Hour
	diverged := c.members["store-3"]
	c.corruptState(diverged)
	c.startMember(c.members["store-1"])
	c.startMember(c.members["store-2"])
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.ErrorIs(t, store.Run(ctx, c.configureMember(diverged)), replica.ErrDiverged)
}

// checkRuleIsKept reads the acknowledged rule "kept" from the leader.
func (c *cluster) checkRuleIsKept() error {
	if c.readVersions()["kept"] == 0 {
		return errors.New("the acknowledged rule is missing")
	}
	return nil
}

func TestDivergedLeaderGivesNoWrongAnswer(t *testing.T) {
	c := newCluster(t, 3)
	c.saveWrite(newCreateWrite("kept", "safety"))
	c.stopAllMembers()
	c.corruptState(c.members["store-2"])
	c.startMember(c.members["store-1"])
	c.startMember(c.members["store-2"])
	// On a busy machine, an election can replace the diverged leader before the read.
	var failure error
	for deadline := time.Now().Add(testTimeout); failure == nil && time.Now().Before(deadline); {
		c.handOverToSecondMember()
		failure = c.checkRuleIsKept()
	}
	knownbug.ExpectFailure(t, "diverged-leader", "is missing", failure)
}

func TestCorruptSnapshotsOfAMajorityLoseNoWrite(t *testing.T) {
	c := newCluster(t, 3)
	c.saveWrite(newCreateWrite("kept", "safety"))
	c.stopAllMembers()
	for _, name := range []string{"store-1", "store-2"} {
		c.corruptState(c.members[name])
		c.startMember(c.members[name])
	}
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	_ = store.Run(ctx, c.configureMember(c.members["store-3"]))
	knownbug.ExpectFailure(t, "snapshot-of-joined-fragments", "is missing", c.checkRuleIsKept())
}
