package csms_test

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/gateway/billingqueue"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/csms"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient/recordtest"
)

const tick = 100 * time.Millisecond

// The reactions of the CSMS to a call, besides an error code and the payload of a result.
const (
	accepts          = ""
	closesConnection = "close"
	ignoresCall      = "ignore"
)

// world has one charger's proxies, the outbox and the CSMS.
type world struct {
	t     *testing.T
	now   time.Time
	store *recordtest.Store
	// gateways has the newest last.
	gateways []*gateway

	isDown bool
	// refusedVersion is one that the CSMS does not speak.
	refusedVersion codec.Version
	replyDelay     time.Duration
	react          func(call codec.Frame) string
	// received has each call but the heartbeats, and accepted those that the CSMS has recorded.
	received, accepted []codec.Frame
	transactionCount   int
	callCount          int
}

// gateway is one proxy with its connection to the CSMS.
type gateway struct {
	*csms.Proxy
	client     *recordtest.Client
	queue      *billingqueue.Queue
	conditions csms.Conditions
	// version is that of its connection, or empty.
	version codec.Version
	dialAt  time.Time
	// reply is on its way from the CSMS until replyAt.
	reply   []byte
	replyAt time.Time
	// command takes commandDelay.
	command      *wire.BillingCommand
	commandAt    time.Time
	commandDelay time.Duration
	replies      map[string]codec.Frame
	failure      error
	isStopped    bool
}

func newWorld(t *testing.T) *world {
	w := &world{t: t, now: time.Date(2030, time.March, 1, 12, 0, 0, 0, time.UTC), store: recordtest.NewStore(), react: func(codec.Frame) string { return accepts }}
	w.store.ReadClock = func() time.Time { return w.now }
	return w
}

func (w *world) addGateway(client *recordtest.Client, queue *billingqueue.Queue, proxy *csms.Proxy) *gateway {
	g := &gateway{Proxy: proxy, client: client, queue: queue, conditions: csms.Conditions{RepeatsAfterErrors: true}, replies: map[string]codec.Frame{}}
	w.gateways = append(w.gateways, g)
	w.step(g)
	return g
}

func (w *world) connect(version codec.Version) *gateway {
	client := w.store.NewClient()
	return w.addGateway(client, billingqueue.New(client, "charger"), csms.NewProxy(csms.Config{Version: version, ConnectionID: uint64(len(w.gateways) + 1)}))
}

// forward returns nil if the queue is no orphan.
func (w *world) forward() *gateway {
	client := w.store.NewClient()
	claimed, _ := client.ClaimOrphans(w.t.Context(), 1)
	if len(claimed) == 0 {
		return nil
	}
	return w.addGateway(client, billingqueue.NewClaimed(client, claimed[0].Claim), csms.NewForwarder(claimed[0].Queue))
}

func (g *gateway) kill() {
	g.isStopped = true
	g.client.Kill()
}

// send returns the message id.
func (w *world) send(g *gateway, action, payload string) string {
	w.callCount++
	g.HandleCall(w.now, codec.Frame{Type: codec.TypeCall, ID: fmt.Sprint(w.callCount), Action: action, Payload: []byte(payload)}, csms.CallOrigin{})
	w.step(g)
	return fmt.Sprint(w.callCount)
}

// requireResult sends a call, and returns the payload of its result, which must arrive within 2.5 s.
func (w *world) requireResult(g *gateway, action, payload string) string {
	w.t.Helper()
	id := w.send(g, action, payload)
	for end := w.now.Add(2500 * time.Millisecond); g.replies[id].Type == 0 && w.now.Before(end); {
		w.advance(tick)
	}
	require.Equal(w.t, codec.TypeResult, g.replies[id].Type, "%s %s", action, payload)
	return string(g.replies[id].Payload)
}

// start returns the transaction id that the charger gets.
func (w *world) start(g *gateway, idTag string) string {
	w.t.Helper()
	_, transactionID := codec.ParseAuthorization(codec.NewResult("", []byte(w.requireResult(g, "StartTransaction", `{"idTag":"`+idTag+`"}`))))
	return transactionID
}

func (w *world) sample(g *gateway, transactionID string, index int) {
	w.t.Helper()
	w.requireResult(g, "MeterValues", fmt.Sprintf(`{"transactionId":%s,"index":%d}`, transactionID, index))
}

func (w *world) stop(g *gateway, transactionID string) {
	w.t.Helper()
	w.requireResult(g, "StopTransaction", `{"transactionId":`+transactionID+`}`)
}

func (w *world) advance(duration time.Duration) {
	for end := w.now.Add(duration); w.now.Before(end); {
		w.now = w.now.Add(tick)
		for _, g := range w.gateways {
			w.step(g)
		}
	}
}

// step runs g until it waits.
func (w *world) step(g *gateway) {
	for count := 0; !g.isStopped; count++ {
		require.Less(w.t, count, 10_000, "the proxy does not come to rest")
		output := g.Step(w.now, g.conditions)
		require.True(w.t, output.Deadline.IsZero() || output.Deadline.After(w.now), "deadline %v is not after %v", output.Deadline, w.now)
		for _, reply := range output.Replies {
			require.NotContains(w.t, g.replies, reply.Frame.ID)
			g.replies[reply.Frame.ID] = reply.Frame
		}
		if output.Command != nil {
			require.Nil(w.t, g.command)
			g.command, g.commandAt = output.Command, w.now.Add(g.commandDelay)
		}
		g.failure = cmp.Or(g.failure, output.Failure)
		for _, message := range output.ToCSMS {
			w.receive(g, message)
		}
		switch {
		case g.IsFinished():
			g.isStopped = true
			g.queue.Release()
		case output.LinkFailure != nil || g.version != "" && (w.isDown || string(g.reply) == closesConnection):
			w.disconnect(g)
			if errors.Is(output.LinkFailure, csms.ErrVersionSwitch) {
				g.dialAt = w.now
			}
		case g.reply != nil && !w.now.Before(g.replyAt):
			g.HandleMessage(w.now, g.reply)
			g.reply = nil
		case g.command != nil && !w.now.Before(g.commandAt):
			result, err := g.queue.Execute(w.t.Context(), g.command)
			g.command = nil
			g.HandleCommandResult(w.now, result, err)
		case g.version == "" && g.GetDialVersion() != "" && !w.now.Before(g.dialAt):
			w.dial(g)
		default:
			return
		}
	}
}

func (w *world) disconnect(g *gateway) {
	g.version, g.reply, g.dialAt = "", nil, w.now.Add(time.Second)
	g.HandleLinkDown(w.now)
}

// dial displaces the charger's other connection.
func (w *world) dial(g *gateway) {
	version := g.GetDialVersion()
	if w.isDown || version == w.refusedVersion {
		g.dialAt = w.now.Add(time.Second)
		g.HandleDialFailure(w.now, csms.DialFailure{Version: version, IsVersionRefused: !w.isDown})
		return
	}
	for _, other := range w.gateways {
		if other.version != "" && !other.isStopped {
			w.disconnect(other)
		}
	}
	g.version = version
	g.HandleLinkOpen(version)
}

// receive records a call before it closes the connection or ignores it, so that only the reply is lost.
func (w *world) receive(g *gateway, message []byte) {
	call, err := codec.ParseFrame(message)
	require.NoError(w.t, err)
	if call.Type != codec.TypeCall || w.isDown {
		return
	}
	require.Nil(w.t, g.reply, "two calls are outstanding")
	reaction, reply := w.react(call), codec.NewResult(call.ID, codec.EmptyPayload)
	if call.Action == "StartTransaction" || call.Action == "StopTransaction" {
		require.Equal(w.t, codec.Version16, g.version)
	}
	if call.Action == "TransactionEvent" {
		require.Equal(w.t, codec.Version201, g.version)
	}
	if strings.HasPrefix(reaction, "{") {
		reaction, reply.Payload = accepts, []byte(reaction)
	}
	if isRecorded := reaction == accepts || reaction == closesConnection || reaction == ignoresCall; !isRecorded {
		reply = codec.NewError(call.ID, reaction, "")
	} else if call.Action != "Heartbeat" {
		w.accepted = append(w.accepted, call)
	}
	if call.Action != "Heartbeat" {
		w.received = append(w.received, call)
	}
	if call.Action == "StartTransaction" && reply.Type == codec.TypeResult {
		w.transactionCount++
		reply.Payload = fmt.Appendf(nil, `{"idTagInfo":{"status":"Accepted"},"transactionId":%d}`, w.transactionCount)
	}
	switch g.replyAt = w.now.Add(w.replyDelay); reaction {
	case closesConnection:
		g.reply = []byte(closesConnection)
	case ignoresCall:
	default:
		g.reply = reply.Encode()
	}
}

// failOnText reacts with reaction to each call that contains text, and accepts the others.
func failOnText(text, reaction string) func(codec.Frame) string {
	return func(call codec.Frame) string {
		if strings.Contains(string(call.Encode()), text) {
			return reaction
		}
		return accepts
	}
}

func listPayloads(calls []codec.Frame) (payloads []string) {
	for _, call := range calls {
		payloads = append(payloads, string(call.Payload))
	}
	return payloads
}

func (w *world) countMessages(kind wire.BillingQuery_Kind) int {
	return len(w.store.ListMessages(kind))
}

// retryRejected does what an operator's retry and the gateway's next poll do.
func (w *world) retryRejected(g *gateway) {
	_, err := w.store.NewClient().ChangeBilling(w.t.Context(), "charger", &wire.BillingChange{Action: wire.BillingChange_ACTION_RETRY, LastSequence: math.MaxUint64})
	require.NoError(w.t, err)
	g.HandleQueueChange()
}
