package billing

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/coder/websocket"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
)

const (
	// replyTimeout is a typical charger's.
	replyTimeout   = 30 * time.Second
	reconnectDelay = 200 * time.Millisecond
)

// The OCPP-J message types.
const (
	typeCall   = 2
	typeResult = 3
)

// frame is an OCPP-J message. action is set for a call.
type frame struct {
	kind       int
	id, action string
	payload    json.RawMessage
}

func readFrame(ctx context.Context, socket *websocket.Conn) (received frame, err error) {
	_, data, err := socket.Read(ctx)
	if err != nil {
		return received, err
	}
	var third json.RawMessage
	if err := json.Unmarshal(data, &[]any{&received.kind, &received.id, &third, &received.payload}); err != nil {
		return received, err
	}
	if received.kind == typeCall {
		return received, json.Unmarshal(third, &received.action)
	}
	received.payload = third
	return received, nil
}

func writeResult(ctx context.Context, socket *websocket.Conn, id, payload string) error {
	return socket.Write(ctx, websocket.MessageText, fmt.Appendf(nil, `[%d,%q,%s]`, typeResult, id, payload))
}

// chargerLink is what all chargers share.
type chargerLink struct {
	httpClient       *http.Client
	gatewayAddresses []string
}

// charger is an OCPP 1.6 charger that only bills. It keeps each message until it is answered, also across connections.
type charger struct {
	*chargerLink
	id, password        string
	index, payloadBytes int
	interval            time.Duration
	recorder            *recorder

	answeredCount atomic.Int64
	// resentNumbers may be read once run has returned.
	resentNumbers map[int]bool

	connectionCount int
	// socket is nil while the charger is disconnected. replies is closed when it fails.
	socket  *websocket.Conn
	replies chan frame
}

// run sends a message every interval, and catches up after a delay. It returns once stop is closed and its last message is answered.
func (c *charger) run(ctx context.Context, stop <-chan struct{}) error {
	defer c.disconnect()
	transactionID, dueAt := 0, time.Now().Add(rand.N(c.interval))
	for number := 0; ; number, dueAt = number+1, dueAt.Add(c.interval) {
		select {
		case <-stop:
			return nil
		case <-time.After(time.Until(dueAt)):
		}
		action, payload := buildMessage(number, transactionID, c.payloadBytes)
		start, attemptCount := time.Now(), 0
		var reply json.RawMessage
		err := pollUntilSuccess(ctx, func() (err error) {
			if err := c.connect(ctx); err != nil {
				return errors.Join(err, wait.Sleep(ctx, reconnectDelay))
			}
			if attemptCount++; attemptCount > 1 {
				c.resentNumbers[number] = true
			}
			reply, err = c.call(ctx, strconv.Itoa(number), action, payload)
			return err
		})
		if err == nil && action == "StartTransaction" {
			err = json.Unmarshal(reply, &struct{ TransactionID *int }{&transactionID})
		}
		if err != nil {
			return fmt.Errorf("message %d of charger %s: %w", number, c.id, err)
		}
		c.answeredCount.Add(1)
		c.recorder.recordAnswer(time.Since(start))
	}
}

// connect tries the next gateway, unless the charger is connected.
func (c *charger) connect(ctx context.Context) error {
	if c.socket != nil {
		return nil
	}
	c.connectionCount++
	request := http.Request{Header: http.Header{}}
	request.SetBasicAuth(c.id, c.password)
	url := "wss://" + c.gatewayAddresses[(c.index+c.connectionCount)%len(c.gatewayAddresses)] + "/" + c.id
	dialCtx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	//nolint:bodyclose // Dial closes the body.
	socket, _, err := websocket.Dial(dialCtx, url, &websocket.DialOptions{HTTPClient: c.httpClient, HTTPHeader: request.Header, Subprotocols: []string{ocppVersion}})
	if err != nil {
		return err
	}
	c.socket, c.replies = socket, make(chan frame, 1)
	go receiveFrames(ctx, socket, c.replies)
	if c.answeredCount.Load() == 0 {
		if _, err = c.call(ctx, "boot", "BootNotification", `{"chargePointVendor":"bench","chargePointModel":"billing"}`); err != nil {
			c.disconnect()
		}
	}
	return err
}

func (c *charger) disconnect() {
	if c.socket != nil {
		_ = c.socket.CloseNow()
		c.socket = nil
	}
}

// receiveFrames accepts every call of the gateway.
func receiveFrames(ctx context.Context, socket *websocket.Conn, replies chan<- frame) {
	defer close(replies)
	for received, err := readFrame(ctx, socket); err == nil; received, err = readFrame(ctx, socket) {
		switch {
		case received.kind != typeCall:
			select {
			case replies <- received:
			default:
			}
		case received.action == "GetConfiguration":
			_ = writeResult(ctx, socket, received.id, `{}`) // The next read meets the same failure.
		default:
			_ = writeResult(ctx, socket, received.id, `{"status":"Accepted"}`)
		}
	}
}

func (c *charger) call(ctx context.Context, id, action, payload string) (json.RawMessage, error) {
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	_ = c.socket.Write(ctx, websocket.MessageText, fmt.Appendf(nil, `[%d,%q,%q,%s]`, typeCall, id, action, payload)) // A failure closes replies.
	select {
	case reply, isConnected := <-c.replies:
		switch {
		case isConnected && reply.id == id && reply.kind == typeResult:
			return reply.payload, nil
		case isConnected && reply.id == id:
			return nil, fmt.Errorf("%s %s got the error %s", action, id, reply.payload)
		}
	case <-ctx.Done():
	}
	c.disconnect()
	return nil, fmt.Errorf("%s %s got no reply", action, id)
}
