package sim

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/veltra-depots/ampgrant/internal/common/batching"
	"github.com/veltra-depots/ampgrant/internal/common/core/prefetch"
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

// maxTimerLateness is how long steady input can postpone a timer.
const maxTimerLateness = time.Second

// reader is an event loop that serves the connections and the timers of many devices.
type reader struct {
	poller   *socket.Poller
	timers   *timers
	batching *batching.Policy
	// datagrams carries the standby sessions of the same devices.
	datagrams *datagramSocket

	// mutex is taken after a device's.
	mutex               sync.Mutex
	devicesByDescriptor []*device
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
	r := &reader{batching: f.config.Node.Batching, datagrams: datagrams}
	if r.timers, err = newTimers(); err != nil {
		return nil, err
	}
	if r.poller, err = socket.NewPoller(); err != nil {
		return nil, err
	}
	return r, errors.Join(r.poller.Add(datagrams.udp.GetDescriptor()), r.poller.Add(r.timers.descriptor))
}

// close follows the end of run and of all devices.
func (r *reader) close() {
	r.poller.Close()
	r.datagrams.udp.Close()
	unix.Close(r.timers.descriptor)
}

func (r *reader) watchSocket(descriptor int, d *device) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if missingCount := descriptor + 1 - len(r.devicesByDescriptor); missingCount > 0 {
		r.devicesByDescriptor = append(r.devicesByDescriptor, make([]*device, missingCount)...)
	}
	r.devicesByDescriptor[descriptor] = d
	return r.poller.Add(descriptor)
}

// forgetSocket precedes the close of descriptor, after which it may be reused.
func (r *reader) forgetSocket(descriptor int) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if descriptor < len(r.devicesByDescriptor) {
		r.devicesByDescriptor[descriptor] = nil
	}
}

// run returns nil when ctx ends. Input precedes timers: a real charger has its own processor, and does not
// time out on an answer that has arrived. Those of a starved simulator would replace their paths, and keep it starved.
func (r *reader) run(ctx context.Context) error {
	var buffers readBuffers
	var batch []*device
	return r.poller.Run(ctx, func(descriptors []int) {
		startTime := time.Now()
		batch = batch[:0]
		r.mutex.Lock()
		for _, descriptor := range descriptors {
			// If the descriptor was closed and reused, the read finds nothing.
			if descriptor < len(r.devicesByDescriptor) && r.devicesByDescriptor[descriptor] != nil {
				batch = append(batch, r.devicesByDescriptor[descriptor])
			}
		}
		r.mutex.Unlock()
		// The poller reports a descriptor only once in a round of all that are ready, and this one serves many devices.
		isFull := len(descriptors) == socket.PollBatchSize
		if isFull || slices.Contains(descriptors, r.datagrams.udp.GetDescriptor()) {
			isFull = r.datagrams.readDatagrams(socket.PollBatchSize) || isFull
		}
		for group := range slices.Chunk(batch, prefetch.MaxGroupSize) {
			prefetch.Nodes(group)
			for _, d := range group {
				d.readFrames(&buffers)
			}
		}
		if isFull {
			r.timers.fireTimers(socket.PollBatchSize, maxTimerLateness, &buffers)
		} else if slices.Contains(descriptors, r.timers.descriptor) {
			isFull = r.timers.fireTimers(socket.PollBatchSize, 0, &buffers)
		}
		if isFull {
			runtime.Gosched() // Handshakes would otherwise wait for a preemption, up to 10 ms.
		} else {
			r.batching.WaitForNextBatch(batching.Safety, startTime)
		}
	})
}

// readFrames passes each Grant and Fence that has arrived through the downlink. It
// reads the clock after the socket, or the history could show a grant in force
// before it was sent.
func (d *device) readFrames(buffers *readBuffers) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	c := cmp.Or(d.connection, d.silent.suspended)
	if c == nil {
		return
	}
	var readErr error
	buffers.data, readErr = c.socket.AppendAvailable(append(buffers.data[:0], c.partialFrame...), c.tls)
	d.updateLocked(func(now time.Time) {
		if c == d.silent.suspended {
			if readErr != nil {
				d.closeSuspendedConnectionLocked()
			}
			if readErr != nil || len(buffers.data) == len(c.partialFrame) {
				return
			}
			d.resumeConnectionLocked(now)
		}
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
