package store

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/core/state"
	"github.com/veltra-depots/ampgrant/internal/wire"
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
	assert.Equal(t, []state.ControllerID{controllerB}, test.runFor(reconnectTimeout, controllerA))
}

func TestReturningControllerGivesTheOthersTimeToReturn(t *testing.T) {
	test := newLivenessTest()
	test.runFor(time.Minute)
	assert.Empty(t, test.runFor(reconnectTimeout-timerInterval, controllerA))
	assert.Empty(t, test.runFor(time.Second, controllerA, controllerB))
}

func TestPausedLeaderExpiresNoController(t *testing.T) {
	test := newLivenessTest()
	test.runFor(time.Second, controllerA, controllerB)
	test.now = test.now.Add(time.Minute)
	assert.Empty(t, test.runFor(DefaultControllerTimeout/2, controllerA))
	assert.Equal(t, []state.ControllerID{controllerB}, test.runFor(DefaultControllerTimeout, controllerA))
}

func TestRegistrationWaitsAfterATakeoverUnlessTheControllerIsNeeded(t *testing.T) {
	for name, endDelay := range map[string]func(*livenessTest){
		"delay has passed":    func(test *livenessTest) { test.runFor(registrationDelay, controllerA) },
		"successor is silent": func(test *livenessTest) { test.runFor(DefaultControllerTimeout) },
		"successor has ended": func(test *livenessTest) { test.recordBrokenStream(controllerA, test.now) },
		"successor drains": func(test *livenessTest) {
			test.setRegistered([]*wire.ControllerEntry{{Name: "a", Draining: true}}, test.now)
		},
	} {
		test, restarted := newLivenessTest(), state.ControllerID{Name: "b", Incarnation: 2}
		test.runFor(timerInterval, controllerA)
		assert.False(t, test.isRegistrationDelayed(restarted, test.now))
		assert.NotEmpty(t, test.runFor(DefaultControllerTimeout, controllerA))
		test.setRegistered([]*wire.ControllerEntry{{Name: "a"}}, test.now)
		assert.True(t, test.isRegistrationDelayed(restarted, test.now))
		assert.False(t, test.isRegistrationDelayed(controllerA, test.now))
		endDelay(test)
		assert.False(t, test.isRegistrationDelayed(restarted, test.now), name)
	}
}

func TestExpiryOfADrainedControllerDelaysNoRegistration(t *testing.T) {
	test := newLivenessTest()
	test.setRegistered([]*wire.ControllerEntry{{Name: "a"}, {Name: "b", Draining: true}}, test.now)
	assert.NotEmpty(t, test.runFor(DefaultControllerTimeout, controllerA))
	assert.False(t, test.isRegistrationDelayed(state.ControllerID{Name: "b", Incarnation: 2}, test.now))
}
