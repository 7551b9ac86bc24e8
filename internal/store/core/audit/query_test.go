package audit_test

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/audit"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

func TestPageEndsAfterABoundedScanAndTheNextFindsTheRest(t *testing.T) {
	const entryCount = audit.MaxScannedCount + 10
	trail := audit.NewTrail()
	for index := range entryCount {
		entry := &wire.AuditEntry{TokenId: "busy"}
		if index == 0 || index == entryCount-1 {
			entry.TokenId = "rare"
		}
		trail.Append(wire.Version, wire.AuditTierAdmin, entry, "", nil)
	}
	readPage := func(filter *wire.AuditFilter) (numbers []uint64, result *wire.ReadResult) {
		filter.TokenId = "rare"
		result, err := trail.Read(audit.Query{Filter: filter, PageSize: 100, IsCanceled: func() bool { return false }}, &kv.Memory{})
		require.NoError(t, err)
		for _, entry := range result.AuditEntries {
			numbers = append(numbers, entry.Number)
		}
		return numbers, result
	}

	numbers, newest := readPage(&wire.AuditFilter{})
	assert.Equal(t, []uint64{entryCount}, numbers)
	require.True(t, newest.Truncated)
	numbers, rest := readPage(&wire.AuditFilter{BeforeNumber: newest.LastScannedAuditNumber})
	assert.Equal(t, []uint64{1}, numbers)
	assert.False(t, rest.Truncated)

	numbers, oldest := readPage(&wire.AuditFilter{AfterNumber: new(uint64)})
	assert.Equal(t, []uint64{1}, numbers)
	require.True(t, oldest.Truncated)
	numbers, _ = readPage(&wire.AuditFilter{AfterNumber: &oldest.LastScannedAuditNumber})
	assert.Equal(t, []uint64{entryCount}, numbers)
}
