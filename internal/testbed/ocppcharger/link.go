package ocppcharger

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

const (
	// bootRetryDelay follows a BootNotification that was not accepted.
	bootRetryDelay = time.Second
	// These are libocpp's defaults for a billing message.
	defaultAttemptCount, defaultRetrySeconds = 5, 10
)

// link is the charger's side of the OCPP conversation.
type link struct {
	isConnected bool
	// isAccepted is set once the server has accepted this boot.
	isAccepted bool
	// connectionID is the gateway's name for the latest connection.
	connectionID uint64
	// queue holds the calls to send. The first is outstanding if sentAt is not zero.
	queue     []call
	sentAt    time.Time
	callCount uint64
	// A failed billing message blocks the queue until retryAt.
	retryAt                       time.Time
	maxAttemptCount, retrySeconds int

	bootAt, heartbeatAt time.Time
	heartbeatInterval   time.Duration
}

type call struct {
	action, payload string
	// isBilling calls outlast a connection, and are repeated after an error or a timeout.
	isBilling    bool
	failureCount int
	// startedConnector is set for the start of a transaction.
	startedConnector *connector
}

// Connect starts a connection. Nothing of an earlier one may be passed in afterwards.
func (c *Charger) Connect() {
	c.Disconnect()
	c.link.isConnected = true
}

// Disconnect drops the calls that are not billing messages.
func (c *Charger) Disconnect() {
	l := &c.link
	if len(l.queue) > 0 {
		for index := range c.connectors {
			c.connectors[index].reportedStatus = ""
		}
	}
	l.queue = slices.DeleteFunc(l.queue, func(queued call) bool { return !queued.isBilling })
	l.isConnected = false
	l.sentAt = time.Time{}
	c.outbox = nil
}

// GetConnectionID returns the gateway's name for the latest connection, or 0.
func (c *Charger) GetConnectionID() uint64 {
	return c.link.connectionID
}

// HasQueuedCall reports whether any call of the charger is unsent or unanswered.
func (c *Charger) HasQueuedCall() bool {
	return len(c.link.queue) > 0
}

// IsBlockedByStop reports whether the charger's first unanswered call ends a transaction.
func (c *Charger) IsBlockedByStop() bool {
	return c.HasQueuedCall() && (c.link.queue[0].action == "StopTransaction" || strings.Contains(c.link.queue[0].payload, `"eventType":"Ended"`))
}

func (c *Charger) queueCall(action string, isBilling bool, template string, arguments ...any) {
	c.link.queue = append(c.link.queue, call{action: action, payload: fmt.Sprintf(template, arguments...), isBilling: isBilling})
}

// sendNextCall returns when it is due again.
func (c *Charger) sendNextCall(now time.Time) time.Time {
	l := &c.link
	if !l.isConnected {
		return now.Add(maxIdleTime)
	}
	if timeout := l.sentAt.Add(c.Config.ReplyTimeout); now.Before(timeout) {
		return timeout
	}
	if !l.sentAt.IsZero() {
		l.failCall(now)
	}
	switch {
	case !l.isAccepted && now.Before(l.bootAt):
		return l.bootAt
	case !l.isAccepted:
		l.queue = slices.Insert(l.queue, 0, call{action: "BootNotification", payload: fmt.Sprintf(c.choose(
			`{"chargePointVendor":"ampgrant","chargePointModel":"sim","firmwareVersion":%q}`,
			`{"reason":"PowerUp","chargingStation":{"vendorName":"ampgrant","model":"sim","firmwareVersion":%q}}`), c.Config.FirmwareVersion)})
	case now.Before(l.retryAt):
		return l.retryAt
	case len(l.queue) > 0:
	case now.Before(l.heartbeatAt):
		return l.heartbeatAt
	default:
		l.heartbeatAt = now.Add(l.heartbeatInterval)
		c.queueCall("Heartbeat", false, "{}")
	}
	l.callCount++
	l.sentAt = now
	next := codec.Frame{Type: codec.TypeCall, ID: strconv.FormatUint(l.callCount, 10), Action: l.queue[0].action, Payload: []byte(l.queue[0].payload)}
	c.outbox = append(c.outbox, next.Encode())
	return now.Add(c.Config.ReplyTimeout)
}

// failCall follows an error or a timeout of the outstanding call.
func (l *link) failCall(now time.Time) {
	failed := &l.queue[0]
	failed.failureCount++
	l.sentAt = time.Time{}
	if failed.isBilling && failed.failureCount < l.maxAttemptCount {
		l.retryAt = now.Add(time.Duration(failed.failureCount*l.retrySeconds) * time.Second)
	} else {
		l.queue = l.queue[1:]
	}
}

// handleReply sets the clock to currentTime however late the reply is, as real chargers do.
func (c *Charger) handleReply(now time.Time, reply codec.Frame) error {
	l := &c.link
	if reply.ID != strconv.FormatUint(l.callCount, 10) || !now.Before(l.sentAt.Add(c.Config.ReplyTimeout)) {
		return nil
	}
	if reply.Type == codec.TypeError {
		l.failCall(now)
		return nil
	}
	answered := l.queue[0]
	l.queue, l.sentAt = l.queue[1:], time.Time{}
	if answered.startedConnector != nil {
		return answered.startedConnector.handleStartReply(reply)
	}
	if answered.action != "BootNotification" && answered.action != "Heartbeat" {
		return nil
	}
	var result struct {
		Status      string    `json:"status"`
		Interval    int       `json:"interval"`
		CurrentTime time.Time `json:"currentTime"`
	}
	if err := json.Unmarshal(reply.Payload, &result); err != nil {
		return fmt.Errorf("reply to %s: %w", answered.action, err)
	}
	if !result.CurrentTime.IsZero() && (!c.clock.isSet || !c.HasQuirk(StuckClock)) {
		c.clock.isSet = true
		c.clock.reading = result.CurrentTime
		c.clock.readAt = now
	}
	if answered.action == "BootNotification" {
		l.isAccepted, l.bootAt = result.Status == "Accepted", now.Add(bootRetryDelay)
		l.heartbeatInterval = time.Duration(max(result.Interval, 1)) * time.Second
		l.heartbeatAt = now.Add(l.heartbeatInterval)
		if l.isAccepted && c.HasQuirk(ExtraConnector) {
			c.queueStatus(len(c.connectors), "Available", codec.FormatTime(c.clock.read(now)))
		}
	}
	return nil
}

// RequestHeartbeat makes a Heartbeat due.
func (c *Charger) RequestHeartbeat(now time.Time) {
	c.link.heartbeatAt = now
}
