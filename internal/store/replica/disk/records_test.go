package disk

import (
	"bytes"
	"fmt"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/veltra-depots/ampgrant/internal/store/replica/consensus"
)

func formatLog(hardState *raftpb.HardState, entries []*raftpb.Entry) string {
	text := fmt.Sprintf("term %d, vote %d, commit %d", hardState.GetTerm(), hardState.GetVote(), hardState.GetCommit())
	for _, entry := range entries {
		text += fmt.Sprintf("; %d/%d %v %q", entry.GetTerm(), entry.GetIndex(), entry.GetType(), entry.GetData())
	}
	return text
}

// A flipped bit may look like an earlier end of the log, which recovery detects as an old disk.
func TestEveryBitFlipInTheLogIsCorruptionOrAnEarlierEnd(t *testing.T) {
	directory, err := Lock(t.TempDir())
	require.NoError(t, err)
	d := &testDirectory{directory, t}
	d.saveSnapshot(1, "first")
	hardState := buildHardState(1, 1)
	require.NoError(t, d.Write(&consensus.Write{Identity: consensus.NewCluster("a", "c", map[string]string{"a": "a:1"}).Identity, SnapshotIndex: 1, HardState: hardState}))
	prefixes := []string{formatLog(nil, nil), formatLog(hardState, nil)}
	var entries []*raftpb.Entry
	for _, entry := range []*raftpb.Entry{
		{Term: new(uint64(1))},
		{Term: new(uint64(1)), Data: []byte("write")},
		{Term: new(uint64(2)), Data: []byte("members"), Type: raftpb.EntryConfChange.Enum()},
		{Term: new(uint64(2)), Type: raftpb.EntryNormal.Enum()},
		{Term: new(uint64(7)), Data: []byte("last")},
	} {
		entry.Index = new(uint64(len(entries) + 2))
		entries = append(entries, entry)
		prefixes = append(prefixes, formatLog(hardState, entries))
		hardState = &raftpb.HardState{Term: entry.Term, Vote: entry.Term, Commit: entry.Index}
		require.NoError(t, d.Write(&consensus.Write{Entries: []*raftpb.Entry{entry}, HardState: hardState}))
		prefixes = append(prefixes, formatLog(hardState, entries))
	}
	require.NoError(t, d.Close())

	path := d.getFirstSegmentPath(1)
	require.NoError(t, os.Truncate(path, walHeaderBytes))
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	corruptCount := 0
	for bit := range 8 * len(bytes.TrimRight(original, "\x00")) {
		damaged := bytes.Clone(original)
		damaged[bit/8] ^= 1 << (bit % 8)
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		stored, err := d.Read()
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt, "bit %d", bit)
			corruptCount++
			continue
		}
		require.Contains(t, prefixes, formatLog(stored.HardState, stored.Entries), "bit %d", bit)
	}
	assert.Positive(t, corruptCount)
}
