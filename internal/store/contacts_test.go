package store

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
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

func TestControllerThatReceivesNothingTimesOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		presence := &presenceTable{controllerTimeout: DefaultControllerTimeout}
		term := &leaderTerm{termConfig: termConfig{presence: presence}, liveness: newLivenessTable(DefaultControllerTimeout, time.Now())}
		term.liveness.setRegistered([]*wire.ControllerEntry{{Name: "cut"}, {Name: "healthy"}}, time.Now())
		var expired []state.ControllerID
		for range DefaultControllerTimeout * 3 / 2 / timerInterval {
			for _, name := range []string{"cut", "healthy"} {
				presence.recordReport(&nodePresence{peer: pki.Peer{Name: name}}, &wire.NodeReport{IsMemberSilent: name == "cut"}, time.Now())
				opened := &session{id: state.ControllerID{Name: name}, term: term, proposedAction: wire.ControllerCommand_ACTION_RESUME}
				assert.NoError(t, opened.handleRequest(&wire.SessionRequest{}))
			}
			time.Sleep(timerInterval)
			expired = append(expired, term.liveness.takeExpired(time.Now())...)
		}
		assert.Equal(t, []state.ControllerID{{Name: "cut"}}, expired)
	})
}
