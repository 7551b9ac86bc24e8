package csms_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/gateway/billingqueue"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/csms"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient/recordtest"
	"github.com/veltra-depots/ampgrant/test/knownbug"
)

// These tests have a direct relay that the CSMS carries out, and of which the outbox does not know.

const stopPayload = `{"transactionId":5}`

// repeatStopAtAnotherGateway returns a gateway to which the charger has repeated a stop that the CSMS has. The CSMS then reacts with react.
func repeatStopAtAnotherGateway(t *testing.T, isDown bool, react func(w *world, call codec.Frame) string) (*world, *gateway) {
	w := newWorld(t)
	w.replyDelay = time.Second
	g := w.connect(codec.Version16)
	w.send(g, "StopTransaction", stopPayload)
	g.kill()
	w.isDown, w.react = isDown, func(call codec.Frame) string { return react(w, call) }
	g = w.connect(codec.Version16)
	g.HandleCall(w.now, codec.Frame{Type: codec.TypeCall, ID: "a", Action: "StopTransaction", Payload: []byte(stopPayload)}, csms.CallOrigin{MayPrecedeConnection: true})
	w.advance(3 * time.Second)
	w.isDown = false
	w.advance(2 * time.Minute)
	return w, g
}

func TestRepetitionByTheChargerKeepsItsIDThroughErrors(t *testing.T) {
	for _, isDown := range []bool{false, true} {
		for _, errorCode := range []string{"InternalError", "OccurrenceConstraintViolation"} {
			for errorCount := 1; errorCount <= 3; errorCount++ {
				w, g := repeatStopAtAnotherGateway(t, isDown, func(w *world, _ codec.Frame) string {
					if len(w.received) <= errorCount {
						return errorCode
					}
					return accepts
				})
				for range errorCount {
					w.retryRejected(g)
					w.advance(5 * time.Second)
				}
				require.Len(t, w.accepted, 2)
				require.Equal(t, w.accepted[0].ID, w.accepted[1].ID, "isDown %t, %d times %s", isDown, errorCount, errorCode)
			}
		}
	}
}

func TestRepetitionByTheChargerIsMarkedIfOnlyANewIDDeliversIt(t *testing.T) {
	w, _ := repeatStopAtAnotherGateway(t, false, func(w *world, call codec.Frame) string {
		return failOnText(w.received[0].ID+`"`, "InternalError")(call)
	})
	require.Len(t, w.accepted, 2)
	require.Equal(t, 1, w.countMessages(duplicates))
}

func TestCopyIsMarkedAlthoughItsReplyIsLostWhileTheOutboxIsUnreachable(t *testing.T) {
	for _, reconnects := range []bool{false, true} {
		w := newWorld(t)
		g := w.connect(codec.Version16)
		w.store.SetFault(recordtest.Unreachable)
		w.reactOnce(closesConnection)
		w.send(g, "StopTransaction", stopPayload)
		w.advance(10 * time.Second)
		require.Len(t, w.accepted, 2)
		if reconnects {
			w.reconnectAtSameGateway(g)
		}
		w.store.SetFault(recordtest.LostReplies)
		w.advance(10 * time.Second)
		w.store.SetFault(recordtest.NoFault)
		w.advance(time.Minute)
		requireOneMarkedCopy(w)
	}
}

func TestCopyIsMarkedIfTheChargerReconnectsBeforeItsResult(t *testing.T) {
	w := newWorld(t)
	w.replyDelay = time.Second
	g := w.connect(codec.Version16)
	w.send(g, "StopTransaction", stopPayload)
	w.stop(w.reconnectAtSameGateway(g), "5")
	w.advance(time.Minute)
	requireOneMarkedCopy(w)
}

func (w *world) reconnectAtSameGateway(g *gateway) *gateway {
	config := csms.Config{Version: codec.Version16, ConnectionID: uint64(len(w.gateways) + 1), History: g.GetHistory()}
	g.Detach()
	return w.addGateway(g.client, billingqueue.New(g.client, "charger"), csms.NewProxy(config))
}

func requireOneMarkedCopy(w *world) {
	w.t.Helper()
	require.Len(w.t, w.accepted, 2)
	require.Equal(w.t, w.accepted[0].ID, w.accepted[1].ID)
	require.Equal(w.t, 1, w.countMessages(duplicates))
}

// Only the gateway's memory has that copy. journal/bugs/billing-direct-copies.md has the fixes that were tried.
func TestKnownFaultOfACopyThatItsGatewayCannotReport(t *testing.T) {
	for name, endGateway := range map[string]func(*gateway){"fails": (*gateway).kill, "loses the charger": (*gateway).Detach} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			g := w.connect(codec.Version16)
			w.store.SetFault(recordtest.Unreachable)
			w.reactOnce(closesConnection)
			w.send(g, "StopTransaction", stopPayload)
			w.advance(10 * time.Second)
			endGateway(g)
			w.connect(codec.Version16)
			w.store.SetFault(recordtest.NoFault)
			w.advance(time.Minute)
			require.Len(t, w.accepted, 2)
			require.Equal(t, w.accepted[0].ID, w.accepted[1].ID)
			var failure error
			if count := w.countMessages(duplicates); count != 1 {
				failure = fmt.Errorf("the outbox lists %d messages as possibly duplicated", count)
			}
			knownbug.ExpectFailure(t, "a directly relayed copy is not marked", "lists 0 messages", failure)
		})
	}
}
