package main

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/protobuf/proto"

	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	maxFrameBytes    = 512
	silenceTimeout   = 7 * time.Second
	handshakeTimeout = 3 * time.Second
	reconnectBackoff = 300 * time.Millisecond
	refusalBackoff   = 2 * time.Second
	// minRecordedSilence is below the heartbeat period, so that the record shows each heartbeat.
	minRecordedSilence = 2900 * time.Millisecond
)

// maintainConnection keeps the device connected to one of gateways until ctx ends.
func (d *device) maintainConnection(ctx context.Context, gateways []string) {
	dialer := tls.Dialer{NetDialer: &net.Dialer{Timeout: handshakeTimeout, Control: setUserTimeout}, Config: d.tlsConfig}
	for index := rand.IntN(len(gateways)); ctx.Err() == nil; index++ {
		backoff := reconnectBackoff
		connection, err := dialer.DialContext(ctx, "tcp", gateways[index%len(gateways)])
		if err == nil && d.serveConnection(ctx, connection).GetRefused() {
			backoff = refusalBackoff
		}
		sleep(ctx, backoff/2+rand.N(backoff))
	}
}

// setUserTimeout makes a connection fail once its data is unacknowledged for silenceTimeout.
func setUserTimeout(_, _ string, connection syscall.RawConn) (err error) {
	controlErr := connection.Control(func(descriptor uintptr) {
		err = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(silenceTimeout.Milliseconds()))
	})
	return errors.Join(controlErr, err)
}

// serveConnection returns the gateway's Close frame, if it sent one.
func (d *device) serveConnection(ctx context.Context, connection net.Conn) *chargerpb.Close {
	defer context.AfterFunc(ctx, d.disconnect)()
	defer d.disconnect()
	d.mutex.Lock()
	d.connection = connection
	d.writeFrameLocked(&chargerpb.Uplink{Hello: &chargerpb.Hello{ProtocolVersion: 1, ChargerId: d.id.Charger}})
	d.sendStatusLocked()
	d.unechoedClock = d.statusClock
	d.mutex.Unlock()

	for reader := bufio.NewReader(connection); connection.SetReadDeadline(time.Now().Add(silenceTimeout)) == nil; {
		startTime := time.Now()
		message, err := readFrame(reader)
		if silence := time.Since(startTime); silence > minRecordedSilence {
			d.record.addEvent(event{Device: d.id, Silence: silence})
		}
		switch {
		case err != nil:
			return nil
		case message.Close != nil:
			d.record.addEvent(event{Device: d.id, Close: message.Close})
			return message.Close
		case message.Heartbeat == nil:
			d.receiveFrame(message)
		}
	}
	return nil
}

// receiveFrame records a frame before the link may drop or delay it, so that the
// checker also counts grants that the device never applied.
func (d *device) receiveFrame(message *chargerpb.Downlink) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	isLost := d.connection == nil || d.drawLocked(d.impairment.downlinkLoss)
	d.record.addEvent(event{Device: d.id, Grant: message.Grant, Fence: message.Fence, IsLost: isLost})
	if !isLost {
		d.transmitLocked(func() { d.handleDownlinkLocked(message) })
	}
}

func (d *device) disconnect() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.disconnectLocked()
}

func (d *device) disconnectLocked() {
	if d.connection != nil {
		d.connection.Close()
		d.connection = nil
	}
}

func (d *device) writeFrameLocked(message *chargerpb.Uplink) {
	if d.connection != nil && writeFrame(d.connection, message) != nil {
		d.disconnectLocked()
	}
}

func writeFrame(connection net.Conn, message *chargerpb.Uplink) error {
	payload, err := proto.Marshal(message)
	if err != nil {
		return err
	}
	if err := connection.SetWriteDeadline(time.Now().Add(time.Second)); err != nil {
		return err
	}
	_, err = connection.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(payload))), payload...))
	return err
}

func readFrame(reader io.Reader) (*chargerpb.Downlink, error) {
	var length uint16
	if err := binary.Read(reader, binary.BigEndian, &length); err != nil {
		return nil, err
	}
	if length > maxFrameBytes {
		return nil, fmt.Errorf("frame length %d exceeds %d", length, maxFrameBytes)
	}
	payload := make([]byte, length)
	if _, err := io.ReadFull(reader, payload); err != nil {
		return nil, err
	}
	message := &chargerpb.Downlink{}
	return message, proto.Unmarshal(payload, message)
}

// sleep returns false if ctx ends first.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
		return false
	case <-time.After(duration):
		return ctx.Err() == nil
	}
}
