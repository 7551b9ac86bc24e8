package meterbridge

import (
	"context"
	"fmt"
	"net"
	"sync"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/eclipse/paho.golang/paho/log"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
)

const (
	pingInterval = time.Second
	// maxPingAge is the highest age of the latest answered ping at which a connection is still used.
	maxPingAge = 3 * time.Second
)

var errStalled = fmt.Errorf("the broker has answered no ping of the last %v, so the age of its messages is unknown", maxPingAge)

// datingPinger is a paho.Pinger that dates messages. The broker has sent each after the ping whose response precedes it,
// however long it has waited in a socket. The keepalive does not show that: the broker may replace it, and it misses a pause.
type datingPinger struct {
	mutex sync.Mutex
	// answeredAt is when the latest answered ping was sent, or before that the CONNECT. It stops once it is older than maxPingAge.
	answeredAt time.Time
	// pendingAt has the time of each ping that awaits its response, oldest first.
	pendingAt []time.Time
}

// getAnsweredTime returns a time after which the broker has sent the message that is being handled.
func (p *datingPinger) getAnsweredTime() (time.Time, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.hasStalled() {
		return time.Time{}, errStalled
	}
	return p.answeredAt, nil
}

func (p *datingPinger) hasStalled() bool {
	return measureAge(p.answeredAt) > maxPingAge
}

// Run implements paho.Pinger. Its error ends the connection.
func (p *datingPinger) Run(ctx context.Context, connection net.Conn, _ uint16) error {
	for ctx.Err() == nil {
		if _, err := p.getAnsweredTime(); err != nil {
			return err
		}
		p.mutex.Lock()
		p.pendingAt = append(p.pendingAt, time.Now())
		p.mutex.Unlock()
		if _, err := packets.NewControlPacket(packets.PINGREQ).WriteTo(connection); err != nil {
			return fmt.Errorf("send a ping: %w", err)
		}
		_ = wait.Sleep(ctx, pingInterval) // The next iteration sees the end of ctx.
	}
	return nil
}

// PingResp implements paho.Pinger. It may overtake messages in paho's queue, so it never ends a stall.
func (p *datingPinger) PingResp() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.pendingAt) > 0 && !p.hasStalled() {
		p.answeredAt, p.pendingAt = p.pendingAt[0], p.pendingAt[1:]
	}
}

// PacketSent implements paho.Pinger.
func (*datingPinger) PacketSent() {}

// PacketReceived implements paho.Pinger.
func (*datingPinger) PacketReceived() {}

// SetDebug implements paho.Pinger.
func (*datingPinger) SetDebug(log.Logger) {}
