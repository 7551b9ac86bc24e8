package store

import (
	"encoding/binary"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestEntriesReportEachPartOfAStallOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		proposer, log := newTestProposer()
		startTime, committedCount := time.Now(), 0
		// proposeAfter returns the stall in the next entry, in milliseconds from startTime.
		proposeAfter := func(delay time.Duration) []int64 {
			time.Sleep(delay)
			require.NoError(t, proposer.submitProposal(&proposal{entry: &wire.Entry{}}, laneControl))
			var entry wire.Entry
			require.NoError(t, entry.UnmarshalVT(log.entries[len(log.entries)-1][proposalIDBytes:]))
			if entry.CommitStall == nil {
				return nil
			}
			return []int64{(entry.CommitStall.Start - startTime.UnixMicro()) / 1000, (entry.CommitStall.End - startTime.UnixMicro()) / 1000}
		}
		commitAll := func() {
			for ; committedCount < len(log.entries); committedCount++ {
				proposer.takeProposals(binary.BigEndian.Uint64(log.entries[committedCount]))
			}
		}
		assert.Nil(t, proposeAfter(0))
		assert.Nil(t, proposeAfter(900*time.Millisecond))
		commitAll()

		assert.Nil(t, proposeAfter(9100*time.Millisecond))
		assert.Equal(t, []int64{10_000, 12_000}, proposeAfter(2*time.Second))
		assert.Nil(t, proposeAfter(100*time.Millisecond))
		time.Sleep(200 * time.Millisecond)
		commitAll()
		assert.Equal(t, []int64{12_000, 12_300}, proposeAfter(time.Minute))
		commitAll()
		assert.Nil(t, proposeAfter(time.Minute))
	})
}
