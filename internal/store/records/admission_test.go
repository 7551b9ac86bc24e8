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

type fakeRoomMeter struct {
	logLagEnd, applyLagEnd time.Time
}

func (m fakeRoomMeter) MeasureFailoverRoom() int { return int(time.Since(m.logLagEnd)) + 1 }
func (m fakeRoomMeter) MeasureApplyRoom() int    { return int(time.Since(m.applyLagEnd)) + 1 }

func TestOnlyTheControllersReportsWaitForALaggingDatabase(t *testing.T) {
	commands := []*wire.RecordCommand{{Kind: &wire.RecordCommand_Batch{Batch: &wire.RecordBatch{}}}}
	for role, expectedWait := range map[pki.Role]time.Duration{pki.RoleController: maxFailoverWait, pki.RoleStore: 0, pki.RoleSite: 0, pki.RoleGateway: 0} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			require.NoError(t, waitForFailoverRoom(t.Context(), fakeRoomMeter{start, start.Add(time.Hour)}, pki.Peer{Role: role}, commands))
			assert.Equal(t, expectedWait, time.Since(start), role)
		})
	}
}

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
			meter := fakeRoomMeter{start.Add(test.lagDuration), start}
			require.NoError(t, waitForFailoverRoom(t.Context(), meter, pki.Peer{Role: test.role}, []*wire.RecordCommand{test.command}))
			assert.Equal(t, test.expectedWait, time.Since(start), name)
		})
	}
}
