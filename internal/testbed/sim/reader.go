package sim

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"runtime"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/socket"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/frame"
)

// connection is a device's TLS connection. Once it is attached, the device's mutex guards it.
type connection struct {
	tls    *tls.Conn
	socket socket.Polled
	// partialFrame is the start of a frame whose end has not arrived.
	partialFrame []byte
	gateway      *gateway
	// closeCause receives the reason for which the device closed the connection.
	closeCause chan error
}

// reader is an event loop that serves the connections of many devices.
type reader struct {
	poller *socket.Poller
	// datagrams carries the standby sessions of the same devices.
	datagrams *datagramSocket

	// mutex is taken after a device's.
	mutex               sync.Mutex
	devicesByDescriptor map[int]*device
}

// readBuffers is the memory that one goroutine reuses for all its reads.
type readBuffers struct {
	data    []byte
	decoder frame.DownlinkDecoder
}

func newReader(f *fleet) (*reader, error) {
	datagrams, err := newDatagramSocket(f)
	if err != nil {
		return nil, err
	}
	poller, err := socket.NewPoller()
	return &reader{poller: poller, datagrams: datagrams, devicesByDescriptor: map[int]*device{}}, err
}

func (r *reader) watchSocket(descriptor int, d *device) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.devicesByDescriptor[descriptor] = d
	return r.poller.Add(descriptor)
}

// forgetSocket precedes the close of descriptor, after which it may be reused.
func (r *reader) forgetSocket(descriptor int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.devicesByDescriptor, descriptor)
}

// run returns nil when ctx ends.
func (r *reader) run(ctx context.Context) error {
	var buffers readBuffers
	var batch []*device
	return r.poller.Run(ctx, func(descriptors []int) {
		batch = batch[:0]
		r.mutex.Lock()
		for _, descriptor := range descriptors {
			// If the descriptor was closed and reused, the read finds nothing.
			if d := r.devicesByDescriptor[descriptor]; d != nil {
				batch = append(batch, d)
			}
		}
		r.mutex.Unlock()
		for _, d := range batch {
			d.readFrames(&buffers)
		}
		if len(descriptors) == socket.PollBatchSize {
			runtime.Gosched() // Timers would otherwise wait for a preemption, up to 10 ms.
		}
	})
}

// readFrames passes each Grant and Fence that has arrived through the downlink. It
// reads the clock after the socket, or the history could show a grant in force
// before it was sent.
func (d *device) readFrames(buffers *readBuffers) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	c := d.connection
	if c == nil {
		return
	}
	var readErr error
	buffers.data, readErr = c.socket.AppendAvailable(append(buffers.data[:0], c.partialFrame...), c.tls)
	d.updateLocked(func(now time.Time) {
		rest, err := d.receiveFramesLocked(now, buffers.data, &buffers.decoder)
		c.partialFrame = append(c.partialFrame[:0], rest...)
		if err := errors.Join(err, readErr); err != nil && d.connection != nil {
			d.disconnectLocked(now, err)
		}
	})
}

// receiveFramesLocked returns the incomplete frame at the end of data.
func (d *device) receiveFramesLocked(now time.Time, data []byte, decoder *frame.DownlinkDecoder) ([]byte, error) {
	for {
		payload, rest, err := frame.Split(data)
		if payload == nil || d.connection == nil {
			return rest, err
		}
		message, err := decoder.Decode(payload)
		if err != nil {
			return nil, err
		}
		if message.Grant != nil || message.Fence != nil {
			d.receiveOwnerFrameLocked(now, charger.PathConnection, payload, message)
		} else {
			d.deliverLocked(now, charger.PathConnection, message)
		}
		if message.Close != nil {
			return nil, &retryError{
				cause: fmt.Errorf("closed by the gateway: %q", message.Close.Reason),
				delay: time.Duration(message.Close.RetryDelayMs) * time.Millisecond, isRefusal: message.Close.Refused,
			}
		}
		data = rest
	}
}
