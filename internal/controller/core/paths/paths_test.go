package paths

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

type testGateway struct{ isSilent bool }

func (g *testGateway) IsSilent() bool { return g.isSilent }

type testPath = Path[*testGateway]

func newCharger() (c *Charger[*testGateway], connection, standby testPath) {
	c, connection, standby = &Charger[*testGateway]{}, testPath{&testGateway{}, 1}, testPath{&testGateway{}, 2}
	c.HandleStatus(standby, true, newStatus(1, 0))
	c.HandleStatus(connection, false, newStatus(2, 0))
	return c, connection, standby
}

func newStatus(clock int64, sequence uint64) *chargerpb.Status {
	return &chargerpb.Status{BootId: 1, Clock: clock, Epoch: 5, Sequence: sequence}
}

func sendGrant(c *Charger[*testGateway], sequence uint64, amps int32) testPath {
	isRepetition := c.unanswered.Frame.GetGrant().GetLimitAmps() == amps
	return c.SendFrame(wire.Lane_LANE_CUT, &chargerpb.Downlink{Grant: &chargerpb.Grant{Epoch: 5, Sequence: sequence, LimitAmps: amps}}, isRepetition).Path
}

func TestResendsAlternateAndNewLimitsTakeTheConnection(t *testing.T) {
	c, connection, standby := newCharger()
	require.Equal(t, []testPath{connection, standby, connection}, []testPath{sendGrant(c, 1, 10), sendGrant(c, 2, 10), sendGrant(c, 3, 10)})
	c.HandleStatus(connection, false, newStatus(3, 3))
	require.Equal(t, connection, sendGrant(c, 4, 10), "a renewal is no resend")
}

func TestOnlyARepetitionBesideAUsablePathIsSpare(t *testing.T) {
	c, connection, _ := newCharger()
	isSpare := func(isRepetition bool) bool {
		return c.SendFrame(wire.Lane_LANE_CUT, &chargerpb.Downlink{Grant: &chargerpb.Grant{Epoch: 5, Sequence: 1}}, isRepetition).IsSpare
	}
	require.Equal(t, []bool{false, true, false, false}, []bool{isSpare(false), isSpare(true), isSpare(true), isSpare(false)})
	connection.Gateway.isSilent = true
	require.Equal(t, []bool{false, false}, []bool{isSpare(true), isSpare(true)})
}

func TestFramesLeaveAConnectionThatDeliversNoStatus(t *testing.T) {
	c, connection, standby := newCharger()
	require.Equal(t, []testPath{connection, connection, standby}, []testPath{sendGrant(c, 1, 10), sendGrant(c, 2, 9), sendGrant(c, 3, 8)})
	c.HandleStatus(standby, true, newStatus(3, 3))
	require.Equal(t, []testPath{standby, connection}, []testPath{sendGrant(c, 4, 7), sendGrant(c, 4, 7)})
	c.HandleStatus(connection, false, newStatus(4, 4))
	require.Equal(t, connection, sendGrant(c, 5, 6))
}

func TestUnansweredFrameGoesAroundASilentGatewayOnce(t *testing.T) {
	c, connection, standby := newCharger()
	sendGrant(c, 1, 10)
	_, isRerouted := c.RerouteFrame()
	require.False(t, isRerouted)

	connection.Gateway.isSilent = true
	transmission, isRerouted := c.RerouteFrame()
	require.True(t, isRerouted)
	require.Equal(t, standby, transmission.Path)
	require.Equal(t, wire.Lane_LANE_CUT, transmission.Lane)
	_, isRerouted = c.RerouteFrame()
	require.False(t, isRerouted)
	require.Equal(t, standby, sendGrant(c, 2, 10))
	require.Equal(t, standby, c.GetSolePath())

	standby.Gateway.isSilent = true
	require.Equal(t, connection, sendGrant(c, 3, 10))
}

func TestNewSessionBesideASilentGatewayGetsAGrant(t *testing.T) {
	c, connection, standby := newCharger()
	generation := c.GetGeneration()
	c.HandleStatus(testPath{standby.Gateway, 3}, true, newStatus(3, 0))
	require.Equal(t, generation, c.GetGeneration())
	connection.Gateway.isSilent = true
	c.HandleStatus(testPath{standby.Gateway, 4}, true, newStatus(4, 0))
	require.NotEqual(t, generation, c.GetGeneration())
}

func TestChargerIsConnectedUntilBothPathsEnd(t *testing.T) {
	c, connection, standby := newCharger()
	require.True(t, c.HasTwoPaths())
	require.False(t, c.RemovePath(testPath{connection.Gateway, 9}))
	require.True(t, c.RemovePath(connection))
	require.True(t, c.IsConnected())
	require.True(t, c.RemovePath(standby))
	require.False(t, c.IsConnected())
	require.False(t, sendGrant(c, 1, 10).Exists())
}

func TestAbandonedSessionDoesNotReplaceItsSuccessor(t *testing.T) {
	c, connection, standby := newCharger()
	c.HandleStatus(testPath{&testGateway{}, 3}, true, newStatus(0, 0))
	c.RemovePath(connection)
	require.Equal(t, standby, sendGrant(c, 1, 10))
}

func TestGenerationChangesWhenOnlyPathIsNew(t *testing.T) {
	c, connection, standby := newCharger()
	require.EqualValues(t, 1, c.GetGeneration(), "the second path needs no second fence")
	plugged := newStatus(3, 0)
	plugged.AwaitsEcho = true
	c.HandleStatus(standby, true, plugged)
	c.HandleStatus(connection, false, plugged)
	require.EqualValues(t, 1, c.GetGeneration(), "a request for an echo is no reason to repeat a frame")

	c.RemovePath(standby)
	c.HandleStatus(testPath{&testGateway{}, 3}, false, newStatus(4, 0))
	require.EqualValues(t, 2, c.GetGeneration(), "a charger with one path has reconnected")
}

type silenceHarness struct {
	*SilenceDetector
	now time.Duration
}

// waitUntil returns how long it takes until the detector's answer is isSilent.
func (h *silenceHarness) waitUntil(isSilent bool, checkPeriod time.Duration) time.Duration {
	start := h.now
	for h.now += checkPeriod; h.Check(h.now, !isSilent) != isSilent; h.now += checkPeriod {
		continue
	}
	return h.now - start
}

func TestSilenceDoesNotCountTheDetectorsOwnDelay(t *testing.T) {
	h := silenceHarness{SilenceDetector: NewSilenceDetector(GatewayTimeout, 0)}
	require.Equal(t, 5*GatewayTimeout, h.waitUntil(true, 5*CheckPeriod))
}

func TestFlappingPeerGetsALongerTimeoutAndRecoversLater(t *testing.T) {
	h := silenceHarness{SilenceDetector: NewSilenceDetector(GatewayTimeout, 0)}
	require.Equal(t, GatewayTimeout, h.waitUntil(true, CheckPeriod))
	require.Equal(t, minRecoveryTime, h.waitUntil(false, CheckPeriod))
	require.Greater(t, h.waitUntil(true, CheckPeriod), 3*GatewayTimeout/2)
	require.Equal(t, 2*minRecoveryTime, h.waitUntil(false, CheckPeriod))

	h.now += flapInterval
	require.Equal(t, GatewayTimeout, h.waitUntil(true, CheckPeriod))
	require.Equal(t, minRecoveryTime, h.waitUntil(false, CheckPeriod))
}

func TestSkippedChecksNeitherAddToASilenceNorEndIt(t *testing.T) {
	detector := NewSilenceDetector(GatewayTimeout, 0)
	detector.Check(CheckPeriod, false)
	detector.SkipCheck(time.Second)
	detector.Check(time.Second+CheckPeriod/2, false)
	require.Equal(t, CheckPeriod*3/2, detector.GetSilence())
}
