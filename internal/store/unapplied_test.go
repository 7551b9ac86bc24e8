package store

import (
	"encoding/binary"
	"math"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestOldestUnappliedDateOutlastsTheCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		proposer, log := newTestProposer()
		var ids []uint64
		var dates []int64
		for index := range 3 {
			time.Sleep(time.Second)
			entry := &wire.Entry{}
			require.NoError(t, proposer.submitProposal(&proposal{entry: entry}, laneControl))
			ids, dates = append(ids, binary.BigEndian.Uint64(log.entries[index])), append(dates, entry.UnixMicros)
		}
		foreignID := ids[0] - 1000

		proposer.takeProposals(ids...)
		proposer.recordApplied([]uint64{foreignID})
		require.Equal(t, dates[0], proposer.getOldestUnappliedDate())
		proposer.recordApplied([]uint64{foreignID, ids[0], ids[1]})
		require.Equal(t, dates[2], proposer.getOldestUnappliedDate())
		proposer.recordApplied(ids[2:])
		require.EqualValues(t, math.MaxInt64, proposer.getOldestUnappliedDate())
	})
}
