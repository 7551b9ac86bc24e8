package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

var controllerA, controllerB = state.ControllerID{Name: "a"}, state.ControllerID{Name: "b"}

type livenessTest struct {
	*livenessTable
	now time.Time
}

func newLivenessTest() *livenessTest {
	now := time.Unix(1, 0)
	test := &livenessTest{newLivenessTable(DefaultControllerTimeout, now), now}
	test.setRegistered([]*wire.ControllerEntry{{Name: "a"}, {Name: "b"}}, now)
	return test
}

// runFor returns the controllers that expire while those in senders send requests.
func (l *livenessTest) runFor(duration time.Duration, senders ...state.ControllerID) (expired []state.ControllerID) {
	for range duration / timerInterval {
		l.now = l.now.Add(timerInterval)
		for _, id := range senders {
			l.recordRequest(id, l.now)
		}
		expired = append(expired, l.takeExpired(l.now)...)
	}
	return expired
}

func TestSilentControllerExpiresOnce(t *testing.T) {
	test := newLivenessTest()
	assert.Empty(t, test.runFor(DefaultControllerTimeout-timerInterval, controllerA))
	assert.Equal(t, []state.ControllerID{controllerB}, test.runFor(10*timerInterval, controllerA))
}

func TestBrokenStreamShortensTheTimeout(t *testing.T) {
	test := newLivenessTest()
	test.recordBrokenStream(controllerB, test.now)
	assert.Empty(t, test.runFor(reconnectTimeout-timerInterval, controllerA))
	assert.Equal(t, []state.ControllerID{controllerB}, test.runFor(timerInterval, controllerA))
}

func TestNoControllerExpiresWithoutASuccessor(t *testing.T) {
	test := newLivenessTest()
	test.runFor(time.Second, controllerA, controllerB)
	assert.Empty(t, test.runFor(time.Minute))
	assert.Equal(t, []state.ControllerID{controllerB}, test.runFor(maxGraceDuration+timerInterval, controllerA))
}

func TestReturningControllerGivesTheOthersTimeToReturn(t *testing.T) {
	test := newLivenessTest()
	test.runFor(time.Minute)
	assert.Empty(t, test.runFor(time.Second, controllerA))
	test.recordBrokenStream(controllerB, test.now) // Its stream from before the outage is reset.
	assert.Empty(t, test.runFor(time.Second, controllerA))
	assert.Empty(t, test.runFor(timerInterval, controllerA, controllerB))
	assert.Equal(t, []state.ControllerID{controllerB}, test.runFor(DefaultControllerTimeout, controllerA), "a failure after its return has the usual timeout")
}

func TestGracePeriodIsAsLongAsAShortOutage(t *testing.T) {
	test := newLivenessTest()
	test.runFor(time.Second, controllerA, controllerB)
	test.runFor(400 * time.Millisecond)
	assert.Empty(t, test.runFor(400*time.Millisecond, controllerA))
	assert.Equal(t, []state.ControllerID{controllerB}, test.runFor(2*timerInterval, controllerA))
}

func TestSilentControllerWithALongerTimeoutIsNoSuccessor(t *testing.T) {
	test := newLivenessTest()
	test.setRoundTrip(controllerA, DefaultControllerTimeout)
	test.runFor(time.Second, controllerA, controllerB)
	assert.Empty(t, test.runFor(time.Minute))
}

func TestRestartedControllerGivesTheOthersTimeToRestart(t *testing.T) {
	test, restarted := newLivenessTest(), state.ControllerID{Name: "a", Incarnation: 1}
	test.runFor(time.Second, controllerA, controllerB)
	test.recordBrokenStream(controllerA, test.now)
	test.recordBrokenStream(controllerB, test.now)
	test.runFor(100 * time.Millisecond)
	test.recordOpening(restarted, test.now)
	test.setRegistered([]*wire.ControllerEntry{{Name: "a", Incarnation: 1}, {Name: "b"}}, test.now)
	assert.Empty(t, test.runFor(maxGraceDuration-timerInterval, restarted))
	assert.Equal(t, []state.ControllerID{controllerB}, test.runFor(timerInterval, restarted))
}

func TestNewLeaderKeepsTheGracePeriodOfAnOutageBeforeItsTerm(t *testing.T) {
	test, presence := newLivenessTest(), &presenceTable{controllerTimeout: DefaultControllerTimeout}
	test.setRegistered([]*wire.ControllerEntry{{Name: "a"}, {Name: "b"}, {Name: "c"}}, test.now)
	recordControllerReports(presence, test.now.Add(-time.Minute), test.now.Add(-40*time.Second), "a", "b", "c")
	recordControllerReports(presence, test.now.Add(-time.Second), test.now.Add(-time.Second/2), "a", "c")
	recordControllerReports(presence, test.now.Add(-time.Second/2), test.now, "a")
	test.inheritReports(presence, test.now)
	assert.Equal(t, []state.ControllerID{{Name: "c"}}, test.runFor(timerInterval, controllerA), "c has returned and then failed")
	assert.NotContains(t, test.runFor(maxGraceDuration-time.Second-2*timerInterval, controllerA), controllerB)
	assert.Contains(t, test.runFor(timerInterval, controllerA), controllerB)
}

func recordControllerReports(presence *presenceTable, start, end time.Time, names ...string) {
	for now := start; !now.After(end); now = now.Add(50 * time.Millisecond) {
		for _, name := range names {
			presence.recordReport(&nodePresence{peer: pki.Peer{Name: name, Role: pki.RoleController}}, &wire.NodeReport{}, now)
		}
	}
}

func TestPausedLeaderExpiresNoController(t *testing.T) {
	test := newLivenessTest()
	test.runFor(time.Second, controllerA, controllerB)
	test.now = test.now.Add(time.Minute)
	assert.Empty(t, test.runFor(DefaultControllerTimeout/2, controllerA))
	assert.Equal(t, []state.ControllerID{controllerB}, test.runFor(DefaultControllerTimeout, controllerA))
}

func TestControllerThatStallsRepeatedlyExpiresOnce(t *testing.T) {
	test := newLivenessTest()
	var expired []state.ControllerID
	for range 60 {
		test.runFor(time.Second, controllerA, controllerB)
		expired = append(expired, test.runFor(DefaultControllerTimeout*3/2, controllerA)...)
	}
	assert.Equal(t, []state.ControllerID{controllerB}, expired)
}

func TestControllerThatFailsAgainAfterABriefOutageExpiresInTimeForATakeover(t *testing.T) {
	test := newLivenessTest()
	test.runFor(time.Second, controllerA, controllerB)
	test.runFor(600*time.Millisecond, controllerA)
	test.runFor(time.Second, controllerA, controllerB)
	assert.Empty(t, test.runFor(700*time.Millisecond, controllerA))
	assert.Equal(t, []state.ControllerID{controllerB}, test.runFor(50*time.Millisecond, controllerA))
}

func TestFlappingControllerIsReadmittedLaterEachTime(t *testing.T) {
	test := newLivenessTest()
	test.runFor(time.Second, controllerA, controllerB)
	expireB := func() {
		test.setRegistered([]*wire.ControllerEntry{{Name: "a"}, {Name: "b"}}, test.now)
		test.runFor(timerInterval, controllerA, controllerB)
		assert.Equal(t, []state.ControllerID{controllerB}, test.runFor(DefaultControllerTimeout, controllerA))
		test.setRegistered([]*wire.ControllerEntry{{Name: "a"}}, test.now)
	}
	const outage = 1500 * time.Millisecond
	for _, expectedDelay := range []time.Duration{outage, 2 * time.Second, 4 * time.Second, 8 * time.Second} {
		expireB()
		expiredAt := test.now
		test.runFor(outage, controllerA)
		for test.isReadmissionDelayed(controllerB, test.now) {
			test.runFor(timerInterval, controllerA, controllerB)
		}
		assert.Equal(t, expectedDelay, test.now.Sub(expiredAt))
	}
	expireB()
	assert.True(t, test.isReadmissionDelayed(controllerB, test.now))
	test.runFor(DefaultControllerTimeout)
	assert.False(t, test.isReadmissionDelayed(controllerB, test.now), "no other controller is live")
}

func TestNewLeaderCountsTheSilenceBeforeItsTerm(t *testing.T) {
	test, presence := newLivenessTest(), &presenceTable{controllerTimeout: DefaultControllerTimeout}
	recordControllerReports(presence, test.now.Add(-time.Minute), test.now.Add(-DefaultControllerTimeout), "a", "b")
	recordControllerReports(presence, test.now.Add(-DefaultControllerTimeout), test.now, "a")
	test.inheritReports(presence, test.now)
	assert.Equal(t, []state.ControllerID{controllerB}, test.runFor(timerInterval, controllerA))
}

// newDistantLivenessTest starts a term in which a is near and b is 70 ms away. c has fallen silent with the former leader.
func newDistantLivenessTest() *livenessTest {
	test, presence := newLivenessTest(), &presenceTable{controllerTimeout: DefaultControllerTimeout}
	test.setRegistered([]*wire.ControllerEntry{{Name: "a"}, {Name: "b"}, {Name: "c"}}, test.now)
	streams := []*nodePresence{{peer: pki.Peer{Name: "a"}}, {peer: pki.Peer{Name: "b"}, roundTrip: distantRoundTrip}, {peer: pki.Peer{Name: "c"}, roundTrip: distantRoundTrip}}
	for age := 5 * time.Second; age > 0; age -= 50 * time.Millisecond {
		if age < 400*time.Millisecond {
			streams = streams[:2]
		}
		for _, stream := range streams {
			stream.peer.Role = pki.RoleController
			presence.recordReport(stream, &wire.NodeReport{}, test.now.Add(-age))
		}
	}
	test.inheritReports(presence, test.now)
	return test
}

const distantRoundTrip = 70 * time.Millisecond

func TestNewLeaderExpiresASilentControllerBeforeAnySessionHasOpened(t *testing.T) {
	assert.Equal(t, []state.ControllerID{{Name: "c"}}, newDistantLivenessTest().runFor(timerInterval))
}

func TestNewLeaderGivesADistantControllerTimeToConnect(t *testing.T) {
	test := newDistantLivenessTest()
	assert.NotContains(t, test.runFor(DefaultControllerTimeout+2*distantRoundTrip, controllerA), controllerB)
	assert.Contains(t, test.runFor(2*distantRoundTrip, controllerA), controllerB, "its reports alone do not keep it registered")
}

func TestDistantControllerSurvivesTheLossOfItsLastPacket(t *testing.T) {
	test := newLivenessTest()
	test.setRoundTrip(controllerB, distantRoundTrip)
	test.runFor(time.Second, controllerA, controllerB)
	const retransmissionTimeout = 200*time.Millisecond + distantRoundTrip
	assert.Empty(t, test.runFor(retransmissionTimeout, controllerA))
	assert.Equal(t, []state.ControllerID{controllerB}, test.runFor(distantRoundTrip, controllerA))
}

func TestReportsSpareADistantControllerWhoseSessionStalls(t *testing.T) {
	const roundTrip = 20 * time.Millisecond
	for name, test := range map[string]struct{ roundTrip, reportDuration, expectedTimeout time.Duration }{
		"stalled session":       {roundTrip, time.Minute, maxControllerTimeoutFactor * DefaultControllerTimeout},
		"failure":               {roundTrip, 50 * time.Millisecond, DefaultControllerTimeout + roundTrip},
		"failure after a stall": {roundTrip, 300 * time.Millisecond, 300*time.Millisecond + DefaultControllerTimeout},
		"near controller":       {0, time.Minute, DefaultControllerTimeout},
	} {
		t.Run(name, func(t *testing.T) {
			table, presence := newLivenessTest(), &presenceTable{controllerTimeout: DefaultControllerTimeout}
			reports := &nodePresence{peer: pki.Peer{Name: controllerB.Name, Role: pki.RoleController}}
			table.setRoundTrip(controllerB, test.roundTrip)
			table.runFor(time.Second, controllerA, controllerB)
			requestedAt := table.now
			for isExpired := false; !isExpired; {
				if table.now = table.now.Add(timerInterval); table.now.Sub(requestedAt) <= test.reportDuration {
					presence.recordReport(reports, &wire.NodeReport{}, table.now)
				}
				table.recordRequest(controllerA, table.now)
				table.extendByReports(presence, table.now)
				isExpired = len(table.takeExpired(table.now)) > 0
			}
			assert.Equal(t, test.expectedTimeout, table.now.Sub(requestedAt))
		})
	}
}

func TestAnAppliedConfirmationRefutesAOneWayCut(t *testing.T) {
	for step, isExpected := range map[uint64]bool{0: true, 1: false} {
		table, presence := newLivenessTest(), &presenceTable{controllerTimeout: DefaultControllerTimeout}
		s := &session{id: controllerB, term: &leaderTerm{liveness: table.livenessTable, termConfig: termConfig{presence: presence}}}
		reports, isExpired := &nodePresence{peer: pki.Peer{Name: controllerB.Name, Role: pki.RoleController}}, false
		for index := range uint64(100) {
			presence.recordReport(reports, &wire.NodeReport{IsMemberSilent: true}, table.now)
			s.recordLiveness(&wire.SessionRequest{AppliedConfirmationNumber: 1 + step*index}, table.now)
			isExpired = len(table.runFor(timerInterval, controllerA)) > 0 || isExpired
		}
		assert.Equal(t, isExpected, isExpired)
	}
}
