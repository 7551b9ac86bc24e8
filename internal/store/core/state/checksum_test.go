package state_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

func computeChecksum(t testingT, source *state.State) []byte {
	checksum, err := source.TakeSnapshot().ComputeChecksum()
	require.NoError(t, err)
	return checksum
}

func TestChecksumDependsOnTheStateAndNotOnMapOrder(t *testing.T) {
	computeEdited := func(edit func(*wire.Snapshot)) []byte {
		snapshot, labels := readReleasedSnapshot(t), map[string]string{}
		for number := range 16 {
			labels[fmt.Sprint("key-", number)] = "value"
		}
		snapshot.Tokens[0].Labels, snapshot.Depots[0].Config.Labels = labels, labels
		snapshot.Rules[0].Scope = &wire.Scope{Labels: labels}
		edit(snapshot)
		restored, err := state.Restore(snapshot)
		require.NoError(t, err)
		return computeChecksum(t, restored)
	}
	expected := computeEdited(func(*wire.Snapshot) {})
	for range 10 {
		assert.Equal(t, expected, computeEdited(func(*wire.Snapshot) {}))
	}
	for name, edit := range map[string]func(*wire.Snapshot){
		"label":   func(s *wire.Snapshot) { s.Tokens[0].Labels["key-3"] = "other" },
		"ceiling": func(s *wire.Snapshot) { s.Depots[0].Records[0].LimitCeilingAmps++ },
		"rating":  func(s *wire.Snapshot) { s.Depots[0].Config.Circuits[0].RatingAmps++ },
		"rule":    func(s *wire.Snapshot) { s.Rules[0].Version++ },
		"audit":   func(s *wire.Snapshot) { s.CriticalAuditEntries[len(s.CriticalAuditEntries)-1].UnixMicros++ },
	} {
		assert.NotEqual(t, expected, computeEdited(edit), name)
	}
}

func TestEntryWithAnUnknownPartChangesNothing(t *testing.T) {
	unknownField := protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1)
	withUnknownField, unknownWrite := &wire.Entry{}, &wire.Write{}
	require.NoError(t, withUnknownField.UnmarshalVT(unknownField))
	require.NoError(t, unknownWrite.UnmarshalVT(unknownField))
	for _, entry := range []*wire.Entry{
		withUnknownField,
		{Writes: []*wire.ClientWrite{{Write: unknownWrite}}},
		{ControllerCommands: []*wire.ControllerCommand{{Action: 999}}},
	} {
		replica := state.New(nil)
		expected := computeChecksum(t, replica)
		entry.FormatVersion, entry.UnixMicros = state.FormatVersion, 1
		_, err := replica.Apply(entry)
		require.ErrorContains(t, err, "this build does not know")
		assert.Equal(t, expected, computeChecksum(t, replica))
	}
}
