package state_test

import (
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// readReleasedSnapshot returns a snapshot that commit a98f7ba wrote.
func readReleasedSnapshot(t *testing.T) *wire.Snapshot {
	data, err := os.ReadFile("testdata/snapshot-v1.pb")
	require.NoError(t, err)
	snapshot := &wire.Snapshot{}
	require.NoError(t, snapshot.UnmarshalVT(data))
	return snapshot
}

func TestReleasedSnapshotOpensWhole(t *testing.T) {
	restored, err := state.Restore(readReleasedSnapshot(t))
	require.NoError(t, err)
	expected := readReleasedSnapshot(t)
	// The format leaves the order of the rules open.
	slices.SortFunc(expected.Rules, func(a, b *wire.Rule) int { return strings.Compare(a.Id, b.Id) })
	assert.Equal(t, expected.String(), decodeSnapshot(t, restored.TakeSnapshot()).String())

	h := newHarness(t)
	h.state = restored
	retry := newRuleWrite("safety", "fuse", newRule("safety", &wire.Scope{Depot: "north", Circuit: "left"}))
	retry.IdempotencyKey = "fuse"
	revision := restored.GetRevision()
	h.requireSaved(retry)
	assert.Equal(t, revision, restored.GetRevision(), "the retry of a stored write is not applied again")
}

func TestFirstEntryOfAHigherVersionRaisesTheClusterVersion(t *testing.T) {
	restored, err := state.Restore(readReleasedSnapshot(t))
	require.NoError(t, err)
	for _, step := range []struct{ entryVersion, expected uint32 }{{1, 1}, {2, 2}, {1, 2}} {
		_, err = restored.Apply(&wire.Entry{FormatVersion: step.entryVersion})
		require.NoError(t, err)
		assert.Equal(t, step.expected, restored.GetClusterVersion())
		assert.Equal(t, step.expected, decodeSnapshot(t, restored.TakeSnapshot()).FormatVersion)
	}
}
