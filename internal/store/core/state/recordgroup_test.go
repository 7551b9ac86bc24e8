package state_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/recordstate"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

func TestRestoredStateCanGoBackOnlyWithRecordsOfItsRelease(t *testing.T) {
	for formatVersion, expectedVersion := range map[uint32]uint32{recordstate.FirstFormatVersion: state.Version5, recordstate.FormatVersion: wire.Version} {
		restored, err := state.Restore(&wire.Snapshot{FormatVersion: state.Version5})
		require.NoError(t, err)

		restored.SetRecordGroup(&wire.RecordGroup{Id: "restored-0", IsEstablished: true}, formatVersion)

		assert.Equal(t, expectedVersion, restored.GetClusterVersion())
	}
}
