package sim

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/socket"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
	"github.com/veltra-depots/ampgrant/pkg/frame"
)

// standbyState is a device's second TLS connection.
type standbyState struct {
	tlsConfig *tls.Config
	isDialing bool
	// session is nil without a standby connection.
	session *tls.Conn
	// hasAnswered is set if the session has delivered a frame since the connection was lost.
	hasAnswered bool
}

func (d *device) requestStandbyLocked(target *gateway) {
	if d.standby.isDialing {
		return
	}
	d.standby.isDialing = true
	config, bootID, delay := d.standby.tlsConfig, d.record.BootID, time.Duration(0)
	for range handshakeTrips {
		delay += d.fleet.config.Network.drawDelay(d.random)
	}
	go func() {
		_ = wait.Sleep(d.ctx, delay)
		session, reader, welcome := d.dialStandby(target, config)
		d.update(func(now time.Time) {
			if d.standby.isDialing = false; session == nil || bootID != d.record.BootID {
				return
			}
			d.closeStandbyLocked()
			d.standby.session = session
			d.paths.HandleAccept(d.clock.getReading(now), target.index, welcome)
			d.performActionsLocked(now, d.logic.RequestStatus(d.clock.getReading(now)))
		})
		if session != nil {
			defer session.NetConn().Close()
			d.readStandby(session, reader)
		}
	}()
}

// dialStandby returns nil if the gateway does not welcome the charger in time.
func (d *device) dialStandby(target *gateway, config *tls.Config) (*tls.Conn, *frame.Reader, *chargerpb.Welcome) {
	ctx, cancel := context.WithTimeout(d.ctx, handshakeTimeout)
	defer cancel()
	select {
	case target.handshakeSlots <- struct{}{}:
		defer func() { <-target.handshakeSlots }()
	case <-ctx.Done():
		return nil, nil, nil
	}
	plain, err := d.fleet.config.Node.DialTCP(ctx, target.address)
	if err != nil {
		return nil, nil, nil
	}
	stop := context.AfterFunc(ctx, func() { plain.Close() })
	wrapped, err := socket.Wrap(plain.(*net.TCPConn))
	if err != nil {
		return nil, nil, nil
	}
	session, hello := tls.Client(countedConnection{wrapped, &d.fleet.linkBytes}, config), d.newHello()
	hello.Hello.IsStandby = true
	encoded, _ := frame.Append(nil, hello)
	_, _ = session.Write(encoded)
	reader := frame.NewReader(session)
	payload, err := reader.ReadPayload()
	var message chargerpb.Downlink
	if err != nil || message.UnmarshalVT(payload) != nil || message.Welcome == nil || !stop() {
		return nil, nil, nil
	}
	return session, reader, message.Welcome
}

func (d *device) readStandby(session *tls.Conn, reader *frame.Reader) {
	for isOpen := true; isOpen; {
		payload, err := reader.ReadPayload()
		isOpen = false
		d.update(func(now time.Time) {
			if d.standby.session != session {
				return
			}
			message, decodeErr := d.decoder.Decode(payload)
			switch isOpen = err == nil && decodeErr == nil; {
			case !isOpen:
				d.deliverLocked(now, charger.PathStandby, &chargerpb.Downlink{Close: &chargerpb.Close{}})
			case message.Grant != nil || message.Fence != nil:
				d.receiveOwnerFrameLocked(now, charger.PathStandby, payload, message)
			default:
				d.downlink.sendUnimpaired(now, contentStandby, payload, d.random)
			}
		})
	}
}

func (d *device) writeStandbyLocked(message *chargerpb.Uplink) {
	if d.standby.session != nil {
		d.frameBuffer, _ = frame.Append(d.frameBuffer[:0], message)
		_, _ = d.standby.session.Write(d.frameBuffer) // readStandby reports the failure.
	}
}

func (d *device) closeStandbyLocked() {
	if d.standby.session != nil {
		d.standby.session.NetConn().Close()
	}
	d.standby.session, d.standby.hasAnswered = nil, false
}

func (d *device) forgetStandbyLocked() {
	d.closeStandbyLocked()
}
