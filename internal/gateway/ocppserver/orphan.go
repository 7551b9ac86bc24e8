package ocppserver

import (
	"context"
	"time"

	"github.com/coder/websocket"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp"
)

// deliverCopies dials the CSMS for a removed charger, until that has the copies or the charger is added again.
func (c *Connection) deliverCopies(version ocpp.Version, copies []ocpp.Frame) {
	peer := pki.Peer{Name: c.chargerID, DeviceID: []byte(c.deviceID)}
	for deadline := time.Now().Add(24 * time.Hour); len(copies) > 0 && time.Now().Before(deadline) && !c.server.router.IsDeviceExpected(peer); {
		if c.sendCopy(version, copies[0]) {
			copies = copies[1:]
		} else {
			time.Sleep(upstreamDialTimeout)
		}
	}
}

func (c *Connection) sendCopy(version ocpp.Version, frame ocpp.Frame) (isAccepted bool) {
	ctx, cancel := context.WithTimeout(context.Background(), ocpp.HoldTimeout)
	defer cancel()
	socket, err := c.server.config.Upstream.dial(ctx, c.chargerID, []string{string(version)})
	if err != nil {
		return false
	}
	defer socket.CloseNow() //nolint:errcheck // The reply decides.
	if socket.Write(ctx, websocket.MessageText, frame.Encode()) != nil {
		return false
	}
	_, message, err := socket.Read(ctx)
	reply, parseErr := ocpp.ParseFrame(message)
	return err == nil && parseErr == nil && reply.Type == ocpp.TypeResult
}
