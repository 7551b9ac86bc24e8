package meterbridge

import (
	"errors"
	"net"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/eclipse/paho.golang/packets"
	"github.com/stretchr/testify/assert"
)

// serveBroker imposes a keepalive of a minute, and publishes the milliseconds since its start. Each packet arrives after getDelay.
func serveBroker(connection net.Conn, getDelay func(elapsed time.Duration) time.Duration) {
	type delayedPacket struct {
		packet packets.Packet
		dueAt  time.Time
	}
	start, queue, closed := time.Now(), make(chan delayedPacket, 1000), make(chan struct{})
	enqueue := func(packet packets.Packet) {
		queue <- delayedPacket{packet, time.Now().Add(getDelay(time.Since(start)))}
	}
	var group sync.WaitGroup
	defer group.Wait()
	defer close(closed)
	group.Go(func() {
		for {
			select {
			case <-closed:
				return
			case next := <-queue:
				time.Sleep(time.Until(next.dueAt))
				_, _ = next.packet.WriteTo(connection) // The reader sees the end of the connection.
			}
		}
	})
	publish := func() {
		for range 200 {
			enqueue(&packets.Publish{Topic: "meter", Payload: strconv.AppendInt(nil, time.Since(start).Milliseconds(), 10), Properties: new(packets.Properties)})
			time.Sleep(300 * time.Millisecond)
		}
		_ = connection.Close()
	}
	for {
		request, err := packets.ReadPacket(connection)
		if err != nil {
			return
		}
		switch content := request.Content.(type) {
		case *packets.Connect:
			enqueue(&packets.Connack{Properties: &packets.Properties{ServerKeepAlive: new(uint16(60))}})
		case *packets.Subscribe:
			enqueue(&packets.Suback{PacketID: content.PacketID, Reasons: []byte{0}, Properties: new(packets.Properties)})
			group.Go(publish)
		case *packets.Pingreq:
			enqueue(new(packets.Pingresp))
		}
	}
}

func TestNoMessageIsDatedAfterItsPublication(t *testing.T) {
	for name, test := range map[string]struct {
		getDelay  func(elapsed time.Duration) time.Duration
		isStalled bool
	}{
		"prompt link":   {func(time.Duration) time.Duration { return time.Millisecond }, false},
		"slow link":     {func(time.Duration) time.Duration { return 1200 * time.Millisecond }, false},
		"growing delay": {func(elapsed time.Duration) time.Duration { return elapsed / 4 }, true},
		"stall":         {func(elapsed time.Duration) time.Duration { return elapsed / (10 * time.Second) * 20 * time.Second }, true},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				bridgeEnd, brokerEnd := net.Pipe()
				start, sampleCount := time.Now(), 0
				var broker sync.WaitGroup
				broker.Go(func() { serveBroker(brokerEnd, test.getDelay) })
				err := (&MQTTSource{Topics: []string{"meter"}}).followConnection(t.Context(), bridgeEnd, func(sample Sample) {
					sampleCount++
					assert.LessOrEqual(t, float64(sample.TakenAfter.Sub(start).Milliseconds()), sample.Values[0])
					assert.LessOrEqual(t, time.Since(sample.TakenAfter), maxPingAge)
				})
				broker.Wait()
				assert.Equal(t, test.isStalled, errors.Is(err, errStalled), err)
				assert.Greater(t, sampleCount, map[bool]int{true: 10, false: 190}[test.isStalled])
			})
		})
	}
}

func TestResponseAfterAPauseDatesNoMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pinger := &datingPinger{answeredAt: time.Now()}
		time.Sleep(20 * time.Second)
		pinger.pendingAt = []time.Time{time.Now()}
		pinger.PingResp()
		_, err := pinger.getAnsweredTime()
		assert.ErrorIs(t, err, errStalled)
	})
}
