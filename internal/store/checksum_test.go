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

func (m *member) getMetric(t testing.TB, name string) float64 {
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
	c.replaceInitialState(diverged, &wire.Token{Id: "admin", Role: "viewer", SecretSha256: make([]byte, sha256.Size)})
}

func (c *cluster) replaceInitialState(stopped *member, tokens ...*wire.Token) {
	other := c.t.TempDir()
	require.NoError(c.t, store.Bootstrap(other, stopped.name, store.Genesis{ClusterID: "test", Members: c.getAddresses(), Tokens: tokens}))
	const snapshotPath = "raft/00000000000000000001/snapshot"
	require.NoError(c.t, os.Rename(filepath.Join(other, snapshotPath), filepath.Join(stopped.dataDirectory, snapshotPath)))
}

func TestDivergedFollowerRejoinsWithTheStateOfTheMajorityAndHoldsNoLimit(t *testing.T) {
	c := newCluster(t, 3)
	witness := c.findLeader()
	diverged := c.members["store-3"]
	if diverged == witness {
		diverged = c.members["store-2"]
	}
	c.saveWrite(newCreateWrite("kept", "safety"))
	c.waitUntil(func() bool { return diverged.getMetric(t, "checksums_total") >= 4 }, "four checksums")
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

	assert.False(t, c.openNewSession("controller-1").depots[0].Assignment.IsUnconfirmed)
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

// waitForHold waits until the cluster holds all limits.
func (c *cluster) waitForHold(witness *member) {
	c.waitUntil(func() bool { return witness.getMetric(c.t, "is_unconfirmed") == 1 }, "the hold of all limits")
}

// The third member is down at first, so nothing shows which of the other two is wrong.
func TestDivergedLeaderGivesNoWrongAnswer(t *testing.T) {
	c := newCluster(t, 3)
	c.saveWrite(newCreateWrite("kept", "safety"))
	c.stopAllMembers()
	diverged := c.members["store-2"]
	c.corruptState(diverged)
	c.startMember(c.members["store-1"])
	exit := make(chan error, 1)
	config := c.configureMember(diverged)
	go func() { exit <- store.Run(t.Context(), config) }()

	c.handOverToSecondMember()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	result, err := c.api.Read(ctx, &wire.Read{TokenId: "admin", Query: &wire.Read_Rules{Rules: &wire.RuleFilter{Limit: 10}}})
	require.Error(t, err, "answered %v", result)
	c.waitForHold(c.members["store-1"])

	c.startMember(c.members["store-3"])
	require.ErrorIs(t, <-exit, replica.ErrDiverged)
	assert.Contains(t, c.readVersions(), "kept")
}

// divergeRunningLeader deletes the rule "kept" from the leader's memory alone, and returns the result of that member's Run.
func (c *cluster) divergeRunningLeader() <-chan error {
	c.saveWrite(newCreateWrite("kept", "safety"))
	diverged, exit := c.members["store-2"], make(chan error, 1)
	c.members["store-3"].stop()
	diverged.stop()
	config := c.configureMember(diverged)
	go func() { exit <- store.Run(c.t.Context(), config) }()
	c.handOverToSecondMember()
	c.startMember(c.members["store-3"])
	require.Same(c.t, diverged, c.findLeader())
	deletion := &wire.Write{TokenId: "admin", Change: &wire.Write_Rules{Rules: &wire.RuleBatch{Operations: []*wire.RuleOperation{{Id: "kept"}}}}}
	require.NoError(c.t, store.ApplyOutsideLog(diverged.registry, deletion))
	return exit
}

func TestRunningLeaderThatDivergesIsReplacedAndGivesNoWrongAnswer(t *testing.T) {
	c := newCluster(t, 3)
	exit := c.divergeRunningLeader()

	result, _ := c.api.Read(t.Context(), &wire.Read{TokenId: "admin", Query: &wire.Read_Rules{Rules: &wire.RuleFilter{Limit: 10}}})

	require.ErrorIs(t, <-exit, replica.ErrDiverged)
	c.waitForHold(c.members["store-1"])
	assert.Contains(t, c.readVersions(), "kept")
	if result == nil || len(result.Rules) > 0 {
		t.Skip("a checksum has preceded the read")
	}
	knownbug.ExpectFailure(t, "diverged-running-leader", "lacks the rule", errors.New("the first read after the divergence lacks the rule"))
}

func TestDisputedLeaderAllowsOnlyCutsAndRenewals(t *testing.T) {
	c := newCluster(t, 3)
	c.findLeader()
	c.stopAllMembers()
	// This state differs in an unused token only, so either member can lead.
	c.replaceInitialState(c.members["store-2"], &wire.Token{Id: "admin", Role: "admin", SecretSha256: make([]byte, sha256.Size)},
		&wire.Token{Id: "other", Role: "viewer", SecretSha256: make([]byte, sha256.Size)})
	c.startMember(c.members["store-1"])
	c.startMember(c.members["store-2"])

	session := c.openNewSession("controller-1")
	require.True(t, session.depots[0].Assignment.IsUnconfirmed)
	version := c.saveWrite(newCreateWrite("cut", "safety"))
	session.waitForUpdate(func(update *wire.DepotUpdate) bool { return update.Revision == version && len(update.PutRules) == 1 })
	deletion := &wire.Write{TokenId: "admin", Change: &wire.Write_Rules{Rules: &wire.RuleBatch{Operations: []*wire.RuleOperation{{Id: "cut"}}}}}
	for _, write := range []*wire.Write{deletion, newCreateWrite("routine", "operator"), {TokenId: "admin", Change: &wire.Write_ConfirmRecovery{ConfirmRecovery: true}}} {
		var result *wire.WriteResult
		c.waitUntil(func() bool {
			result, _ = c.api.Write(t.Context(), write)
			return result != nil
		}, "an answer to the write")
		assert.Equal(t, wire.Refusal_CODE_CONFLICT, result.Refusal.GetCode(), "%v", write)
	}
}

// P2 assumes that no majority is wrong in the same way. Its state prevails, but nothing rises by it.
func TestCorruptSnapshotsOfAMajorityHoldAllLimitsAndKeepTheEvidence(t *testing.T) {
	c := newCluster(t, 3)
	c.saveWrite(newCreateWrite("kept", "safety"))
	c.findLeader()
	c.stopAllMembers()
	for _, name := range []string{"store-1", "store-2"} {
		c.corruptState(c.members[name])
		c.startMember(c.members[name])
	}
	intact := c.members["store-3"]
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.ErrorIs(t, store.Run(ctx, c.configureMember(intact)), replica.ErrDiverged)
	c.waitForHold(c.members["store-1"])

	c.startMember(intact)
	c.findLeader()
	discarded, err := store.ReadDiscardedState(intact.dataDirectory)
	require.NoError(t, err)
	require.Len(t, discarded.Rules, 1)
	assert.Equal(t, "kept", discarded.Rules[0].Id)
	assert.Len(t, discarded.Depots, 2)
}
