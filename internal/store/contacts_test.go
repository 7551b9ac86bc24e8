package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestClientIsStableOnlyAfterUninterruptedContactInBothDirections(t *testing.T) {
	table, now := &presenceTable{controllerTimeout: DefaultControllerTimeout}, time.Now()
	stream := &nodePresence{peer: pki.Peer{Name: "controller-1", Role: pki.RoleController}}
	reportFor := func(duration time.Duration, isMemberSilent bool) (reachableAndStable [2]uint32) {
		for end := now.Add(duration); now.Before(end); now = now.Add(50 * time.Millisecond) {
			table.recordReport(stream, &wire.NodeReport{IsMemberSilent: isMemberSilent}, now)
		}
		counts := table.countClients(now)
		return [2]uint32{counts.Reachable[0], counts.Stable[0]}
	}
	assert.Equal(t, [2]uint32{1, 0}, reportFor(time.Second, false))
	assert.Equal(t, [2]uint32{1, 1}, reportFor(stableContactDuration, false))
	assert.Equal(t, [2]uint32{1, 0}, reportFor(DefaultControllerTimeout, true))
	assert.Equal(t, [2]uint32{0, 0}, reportFor(DefaultControllerTimeout, true))
	assert.Equal(t, [2]uint32{1, 0}, reportFor(time.Second, false))
}
