package billing

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"net/http"
	"path"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/coder/websocket"
)

// lostReplyWindow is how long before a fault a message may have arrived, if the fault lost its reply or the record of that.
const lostReplyWindow = 5 * time.Second

// csms checks that each charger's messages arrive in order, once, and under the transaction id that it has assigned.
type csms struct {
	url    string
	server *http.Server

	mutex sync.Mutex
	// uptime is nil while the CSMS is down. Its end closes all connections.
	uptime    context.Context
	endUptime context.CancelFunc
	// isSilent is set before an outage. The CSMS then takes billing messages and answers none, and counts them.
	isSilent        bool
	unansweredCount int
	chargers        map[string]*arrivals
	// lostReplyTimes are those of the faults that can lose a reply. The loss of a store is none.
	lostReplyTimes []time.Time
	duplicates     []duplicate
	violations     violationList
}

// arrivals is what has arrived of one charger.
type arrivals struct {
	count    int
	latestAt time.Time
	latestID string
}

type duplicate struct {
	chargerID string
	number    int
	messageID string
	// earlierAt is the message's previous arrival.
	earlierAt time.Time
}

func startCSMS() (*csms, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return nil, err
	}
	c := &csms{url: "ws://" + listener.Addr().String(), chargers: map[string]*arrivals{}}
	c.setAvailable(true)
	c.server = &http.Server{Handler: c, ReadHeaderTimeout: replyTimeout}
	go c.server.Serve(listener) //nolint:errcheck // The run stalls and fails if this does.
	return c, nil
}

func (c *csms) close() {
	c.setAvailable(false)
	_ = c.server.Close()
}

func (c *csms) setAvailable(isAvailable bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if isAvailable {
		c.uptime, c.endUptime = context.WithCancel(context.Background())
		return
	}
	c.endUptime()
	c.uptime, c.isSilent, c.lostReplyTimes = nil, false, append(c.lostReplyTimes, time.Now())
}

// startOutage first loses the reply to at least one message, so that every run has a duplicate to check.
func (c *csms) startOutage(ctx context.Context) error {
	c.recordLostReplies()
	defer c.setAvailable(false)
	return pollUntilSuccess(ctx, func() error {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.isSilent = true; c.unansweredCount == 0 {
			return errors.New("no billing message reaches the CSMS")
		}
		return nil
	})
}

func (c *csms) recordLostReplies() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lostReplyTimes = append(c.lostReplyTimes, time.Now())
}

// followsLostReply needs the mutex.
func (c *csms) followsLostReply(repeated duplicate) bool {
	return slices.ContainsFunc(c.lostReplyTimes, func(faultAt time.Time) bool { return faultAt.Sub(repeated.earlierAt).Abs() <= lostReplyWindow })
}

func (c *csms) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	c.mutex.Lock()
	uptime := c.uptime
	c.mutex.Unlock()
	if uptime == nil {
		w.WriteHeader(http.StatusServiceUnavailable)
		return
	}
	socket, err := websocket.Accept(w, r, &websocket.AcceptOptions{Subprotocols: []string{ocppVersion}})
	if err != nil {
		return
	}
	defer socket.CloseNow() //nolint:errcheck // The gateway may have closed it.
	socket.SetReadLimit(2 * maxPayloadBytes)
	for received, err := readFrame(uptime, socket); err == nil; received, err = readFrame(uptime, socket) {
		if received.kind != typeCall {
			continue
		}
		if result := c.answerCall(path.Base(r.URL.Path), received); result != "" {
			_ = writeResult(uptime, socket, received.id, result) // The next read meets the same failure.
		}
	}
}

// billingPayload has the fields of all billing messages.
type billingPayload struct {
	TransactionID, MeterStart, MeterStop *int
	MeterValue                           []struct{ SampledValue []struct{ Value string } }
}

// getNumber returns -1 if the payload has none.
func (p *billingPayload) getNumber() int {
	switch {
	case p.MeterStart != nil:
		return *p.MeterStart
	case p.MeterStop != nil:
		return *p.MeterStop
	case len(p.MeterValue) > 0 && len(p.MeterValue[0].SampledValue) > 0:
		if number, err := strconv.Atoi(p.MeterValue[0].SampledValue[0].Value); err == nil {
			return number
		}
	}
	return -1
}

// answerCall returns "" for a call that gets no reply.
func (c *csms) answerCall(chargerID string, call frame) string {
	switch call.action {
	case "BootNotification", "Heartbeat":
		return fmt.Sprintf(`{"status":"Accepted","interval":300,"currentTime":%q}`, formatNow())
	case "StartTransaction", "MeterValues", "StopTransaction":
		var payload billingPayload
		_ = json.Unmarshal(call.payload, &payload) // Such a payload has no number, which is a violation.
		if !c.recordArrival(chargerID, call.id, &payload) {
			return ""
		}
		if call.action == "StartTransaction" {
			return fmt.Sprintf(`{"transactionId":%d,"idTagInfo":{"status":"Accepted"}}`, firstTransactionID+payload.getNumber())
		}
	}
	return `{}`
}

func (c *csms) recordArrival(chargerID, messageID string, payload *billingPayload) (isAnswered bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.chargers[chargerID] == nil {
		c.chargers[chargerID] = &arrivals{}
	}
	arrived, number := c.chargers[chargerID], payload.getNumber()
	switch {
	case number == arrived.count:
		arrived.count++
	case number >= 0 && number == arrived.count-1:
		c.duplicates = append(c.duplicates, duplicate{chargerID, number, messageID, arrived.latestAt})
		if messageID != arrived.latestID {
			c.violations.add("message %d of charger %s arrived as %q and again as %q", number, chargerID, arrived.latestID, messageID)
		}
	default:
		c.violations.add("message %d of charger %s arrived where message %d was expected", number, chargerID, arrived.count)
		arrived.count = max(arrived.count, number+1)
	}
	arrived.latestAt, arrived.latestID = time.Now(), messageID
	if expectedID := firstTransactionID + number - number%transactionLength; payload.TransactionID != nil && *payload.TransactionID != expectedID {
		c.violations.add("message %d of charger %s has transactionId %d, expected %d", number, chargerID, *payload.TransactionID, expectedID)
	}
	if c.isSilent {
		c.unansweredCount++
	}
	return !c.isSilent
}
