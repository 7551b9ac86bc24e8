package charger_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// pathsHarness connects a charger to gateway 0. Gateways answer at once unless they are silent.
type pathsHarness struct {
	*charger.Paths
	now      int64
	domains  []uint64
	isSilent map[int]bool
	actions  []string
}

func newPathsHarness(domains ...uint64) *pathsHarness {
	h := &pathsHarness{Paths: charger.NewPaths(len(domains), 0), now: 1, domains: domains, isSilent: map[int]bool{}}
	h.HandleConnect(h.now, 0)
	h.HandleFrame(h.now, charger.PathConnection, &chargerpb.Downlink{Welcome: &chargerpb.Welcome{FailureDomain: domains[0]}})
	return h
}

// advanceTime calls Advance only at its deadlines and after events, and returns the actions.
func (h *pathsHarness) advanceTime(duration time.Duration) []string {
	h.actions = nil
	for end := h.now + duration.Microseconds(); ; {
		actionCount, actions := len(h.actions), h.Advance(h.now)
		h.performActions(actions)
		if len(h.actions) > actionCount {
			continue
		}
		if h.now = min(actions.Deadline, end); h.now == end {
			return h.actions
		}
	}
}

func (h *pathsHarness) performActions(actions charger.PathActions) {
	for path, gatewayIndex := range []int{0, h.GetStandbyGatewayIndex()} {
		if actions.SendsProbe[path] {
			h.actions = append(h.actions, fmt.Sprint("probe ", gatewayIndex))
			if !h.isSilent[gatewayIndex] {
				h.HandleFrame(h.now, charger.Path(path), &chargerpb.Downlink{Heartbeat: &chargerpb.Heartbeat{}})
			}
		}
	}
	if index := actions.StandbyGatewayIndex; actions.RequestsStandby {
		h.actions = append(h.actions, fmt.Sprint("request ", index))
		if !h.isSilent[index] {
			h.HandleAccept(h.now, &chargerpb.Welcome{FailureDomain: h.domains[index]})
		}
	}
	if actions.ClosesConnection {
		h.actions = append(h.actions, "close")
		h.HandleDisconnect()
	}
	if actions.RepeatsHello {
		h.actions = append(h.actions, "hello")
	}
}

func TestStandbyAvoidsTheConnectionsFailureDomain(t *testing.T) {
	h := newPathsHarness(7, 7, 7, 8)
	// The third request follows intervals of 1 s and 2 s.
	h.advanceTime(3*time.Second + time.Millisecond)
	require.True(t, h.HasStandby())
	require.Equal(t, 3, h.GetStandbyGatewayIndex())
}

func TestStandbyInTheSameDomainIsALastResort(t *testing.T) {
	h := newPathsHarness(7, 7, 8)
	h.isSilent[2] = true
	h.advanceTime(time.Minute)
	require.True(t, h.HasStandby())
	require.Equal(t, 1, h.GetStandbyGatewayIndex())
	h.isSilent[2] = false
	h.advanceTime(10 * time.Second)
	require.Equal(t, 2, h.GetStandbyGatewayIndex())
}

func TestIdlePathsCostAProbeEveryFewSeconds(t *testing.T) {
	h := newPathsHarness(7, 8)
	require.Equal(t, []string{"request 1", "probe 1", "probe 0", "probe 0", "probe 1"}, h.advanceTime(30*time.Second))
	require.Contains(t, h.advanceTime(charger.TicketRefreshPeriod), "hello")
}

func TestWithoutUDPASilentGatewayIsLeftAsSoonAsWithOnePath(t *testing.T) {
	h := newPathsHarness(7, 8)
	h.isSilent[0], h.isSilent[1] = true, true
	require.NotContains(t, h.advanceTime(charger.SilenceTimeout), "close")
	require.Contains(t, h.advanceTime(time.Millisecond), "close")
	require.False(t, h.CanDeferConnection())
	h.advanceTime(time.Hour)
	require.Len(t, h.advanceTime(time.Hour), 30, "requests")
}

func TestResumedConnectionIsProbedAndGivenUpAsBefore(t *testing.T) {
	h := newPathsHarness(7)
	h.isSilent[0] = true
	require.Equal(t, []string{"probe 0", "close"}, h.advanceTime(charger.SilenceTimeout+time.Millisecond))
	h.HandleResume(h.now, 0)
	require.Equal(t, [2]bool{charger.PathConnection: true}, h.SelectPaths(&chargerpb.Status{}))
	require.Equal(t, []string{"probe 0", "close"}, h.advanceTime(charger.SilenceTimeout+time.Millisecond))
}

func TestLossOfBothGatewaysCostsNoHandshake(t *testing.T) {
	h := newPathsHarness(7, 8, 9)
	h.advanceTime(time.Second)
	h.isSilent[0], h.isSilent[1] = true, true
	h.HandleDisconnect()
	require.Equal(t, []string{"probe 1"}, h.advanceTime(200*time.Millisecond))
	require.Equal(t, []string{"request 2", "probe 2"}, h.advanceTime(time.Millisecond))
	require.True(t, h.CanDeferConnection())
}

func TestOwnersNoticeReplacesALostStandby(t *testing.T) {
	h := newPathsHarness(7, 8, 9)
	h.advanceTime(time.Second)
	h.isSilent[1] = true
	h.HandleFrame(h.now, charger.PathConnection, &chargerpb.Downlink{Heartbeat: &chargerpb.Heartbeat{RequestsProbes: true}})
	h.advanceTime(time.Second)
	require.Equal(t, 1, h.GetStandbyGatewayIndex(), "a busy gateway has 1 s to answer")
	h.advanceTime(time.Millisecond)
	require.Equal(t, 2, h.GetStandbyGatewayIndex())
}

func TestRefusalEndsTheStandby(t *testing.T) {
	h := newPathsHarness(7, 8)
	h.advanceTime(time.Second)
	h.HandleFrame(h.now, charger.PathConnection, &chargerpb.Downlink{Close: &chargerpb.Close{Refused: true}})
	h.HandleDisconnect()
	require.Empty(t, h.advanceTime(time.Minute))
	require.False(t, h.HasStandby())
}

func TestStatusFollowsTheOwnerAndAPlugEventTakesBothPaths(t *testing.T) {
	h := newPathsHarness(7, 8)
	h.advanceTime(time.Second)
	require.Equal(t, [2]bool{true, true}, h.SelectPaths(&chargerpb.Status{}), "a new session needs a Status")
	require.Equal(t, [2]bool{true, false}, h.SelectPaths(&chargerpb.Status{}))
	h.HandleFrame(h.now, charger.PathStandby, &chargerpb.Downlink{Grant: &chargerpb.Grant{}})
	require.Equal(t, [2]bool{false, true}, h.SelectPaths(&chargerpb.Status{}))

	c := charger.Boot(charger.Persistent{})
	c.RequestStatus(1)
	require.Equal(t, [2]bool{true, true}, h.SelectPaths(c.HandleDemand(2, charger.Demand{MaxAmps: 32}).Status))
}

func TestRollingRestartOfTwoGatewaysCostsNoHandshake(t *testing.T) {
	for reason, expectedRequest := range map[string]string{"draining: the gateway is shutting down": "request 0", "idle_timeout": "request 1"} {
		h := newPathsHarness(7, 8)
		h.advanceTime(time.Second)
		h.HandleDisconnect()
		h.advanceTime(2 * time.Second)
		h.HandleFrame(h.now, charger.PathStandby, &chargerpb.Downlink{Close: &chargerpb.Close{Reason: reason}})
		require.Equal(t, expectedRequest, h.advanceTime(time.Millisecond)[0])
		require.True(t, h.CanDeferConnection())
	}
}

func TestRefusedSessionIsReplacedIfTheConnectionLasts(t *testing.T) {
	h := newPathsHarness(7, 8)
	h.advanceTime(time.Second)
	h.HandleFrame(h.now, charger.PathStandby, &chargerpb.Downlink{Close: &chargerpb.Close{Refused: true}})
	require.Contains(t, h.advanceTime(61*time.Second), "hello")
	h.HandleFrame(h.now, charger.PathConnection, &chargerpb.Downlink{Welcome: &chargerpb.Welcome{FailureDomain: 7}})
	h.advanceTime(time.Second)
	require.True(t, h.HasStandby())
}

func TestChargerLeavesTwoFrozenGatewaysWithinASecond(t *testing.T) {
	h := newPathsHarness(7, 8, 9)
	h.advanceTime(time.Second)
	h.isSilent[0], h.isSilent[h.GetStandbyGatewayIndex()] = true, true
	var failure error
	if actions := h.advanceTime(time.Second); !slices.Contains(actions, "close") && !slices.Contains(actions, "request 2") {
		failure = fmt.Errorf("expected a new path, got the actions %v", actions)
	}
	knownbug.ExpectFailure(t, "two-gateways-fail", "got the actions []", failure)
}

// The first gateway has lost the connection and is healthy again, so the second one is the only failure (P7).
func TestChargerLeavesAFrozenGatewayThatIsItsOnlyPath(t *testing.T) {
	for name, loseConnection := range map[string]func(*pathsHarness){
		"closed": func(h *pathsHarness) { h.HandleDisconnect() },
		"silent": func(h *pathsHarness) {
			h.isSilent[0] = true
			h.HandleFrame(h.now, charger.PathStandby, &chargerpb.Downlink{Heartbeat: &chargerpb.Heartbeat{RequestsProbes: true}})
		},
	} {
		for expectedIndex, domains := range map[int][]uint64{0: {7, 8}, 2: {7, 8, 9}} {
			h := newPathsHarness(domains...)
			h.advanceTime(time.Second)
			loseConnection(h)
			h.advanceTime(time.Second + time.Millisecond)
			h.isSilent[0], h.isSilent[1] = false, true
			h.advanceTime(501 * time.Millisecond)
			require.True(t, h.HasStandby(), name)
			require.Equal(t, expectedIndex, h.GetStandbyGatewayIndex(), name)
		}
	}
}

func TestFrequentProbesStartAfterASecondAndEndWithTheirCause(t *testing.T) {
	h := newPathsHarness(7, 8)
	h.advanceTime(time.Second)
	h.HandleDisconnect()
	require.Len(t, h.advanceTime(time.Second), 1)
	require.Len(t, h.advanceTime(16*time.Second), 51)
	require.Empty(t, h.advanceTime(20*time.Second))

	h.HandleConnect(h.now, 0)
	h.HandleFrame(h.now, charger.PathStandby, &chargerpb.Downlink{Heartbeat: &chargerpb.Heartbeat{RequestsProbes: true}})
	h.HandleFrame(h.now, charger.PathConnection, &chargerpb.Downlink{Welcome: &chargerpb.Welcome{FailureDomain: 7}})
	require.Equal(t, []string{"probe 0", "probe 1"}, h.advanceTime(10*time.Second))
}
