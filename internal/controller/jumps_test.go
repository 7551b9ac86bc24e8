package controller

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/node/nodetest"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/pki/pkitest"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/controller/core/storeclock"
)

func TestNewEpochInheritsTheJumpsThatItsControllerKnows(t *testing.T) {
	for name, updates := range map[string][]*wire.SessionUpdate{
		"between two confirmations": {{UnixMicros: 1}, {UnixMicros: time.Hour.Microseconds()}},
		"before the first":          {{UnixMicros: 1, RecentJumpMicros: time.Hour.Microseconds()}, {UnixMicros: 1, RecentJumpMicros: time.Hour.Microseconds()}},
	} {
		t.Run(name, func(t *testing.T) {
			c := newController(Config{Node: nodetest.New(t, pkitest.New(t), pki.RoleController, "controller-1"), Reconciler: reconciler.DefaultConfig}, nil)
			c.session.watchdog = time.NewTimer(streamTimeout)
			startedAt := c.readInstant()
			stream := &fakeStream{fakeStore: &fakeStore{updates: make(chan *wire.SessionUpdate, len(updates))}, ctx: t.Context()}
			for _, update := range updates {
				c.session.isHeartbeatDue = true
				update.ConfirmationNumber = c.session.takeRequestLocked().ConfirmationNumber
				stream.updates <- update
			}
			close(stream.updates)
			require.Error(t, c.session.receiveUpdates(stream))

			clock := storeclock.New()
			clock.InheritJumps(c.config.Reconciler.Jumps, startedAt, 0)
			require.InDelta(t, time.Hour, clock.GetJumpSum(), float64(time.Minute))
		})
	}
}
