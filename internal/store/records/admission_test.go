package records

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestOnlyTheStoresBatchesWaitForALaggingFollower(t *testing.T) {
	batch := &wire.RecordCommand{Kind: &wire.RecordCommand_Batch{Batch: &wire.RecordBatch{}}}
	for name, test := range map[string]struct {
		role                      pki.Role
		command                   *wire.RecordCommand
		lagDuration, expectedWait time.Duration
	}{
		"a batch without a lag":      {pki.RoleStore, batch, 0, 0},
		"a batch until the lag ends": {pki.RoleStore, batch, maxFailoverWait / 2, maxFailoverWait / 2},
		"a batch in an endless lag":  {pki.RoleStore, batch, time.Hour, maxFailoverWait},
		"a gateway's command":        {pki.RoleGateway, &wire.RecordCommand{}, time.Hour, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			measureRoom := func() int { return int(time.Since(start)-test.lagDuration) + 1 }
			require.NoError(t, waitForFailoverRoom(t.Context(), measureRoom, pki.Peer{Role: test.role}, []*wire.RecordCommand{test.command}))
			assert.Equal(t, test.expectedWait, time.Since(start), name)
		})
	}
}
