package records

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

func TestOnlySmallBatchesOfReportsWaitForOthers(t *testing.T) {
	report := &wire.RecordCommand{Kind: &wire.RecordCommand_Events{Events: &wire.EventReport{}}}
	billing := &wire.RecordCommand{Kind: &wire.RecordCommand_Billing{Billing: &wire.BillingCommand{}}}
	assert.Equal(t, replica.Background, getUrgency([]*wire.RecordCommand{report, report}))
	assert.Equal(t, replica.Routine, getUrgency([]*wire.RecordCommand{billing, report}))
	assert.Equal(t, replica.Routine, getUrgency(slices.Repeat([]*wire.RecordCommand{report}, maxBackgroundCommandCount+1)))
}
