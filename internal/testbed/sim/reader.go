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
	"sync/atomic"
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

const (
	// maxTimerLateness is how long steady input can postpone a timer.
	maxTimerLateness = time.Second
	// minSharedBatchSize connections take about half a millisecond.
	minSharedBatchSize = 32
)

// reader is the event loop that serves the connections and the timers of all native devices. Its workers share a large batch.
// A loop for each processor would wake as many threads for a few frames.
type reader struct {
	poller   *socket.Poller
	timers   *timers
	batching *batching.Policy
	workers  []*readWorker

	// mutex is taken after a device's.
	mutex               sync.Mutex
	devicesByDescriptor []*device
}

// readWorker is the state of one of the goroutines that share a batch.
type readWorker struct {
	buffers readBuffers
	// datagrams carries the standby sessions of a share of the devices. One socket's buffer would not hold a burst for all.
	datagrams *datagramSocket
}

// readBuffers is the memory that one goroutine reuses for all its reads.
type readBuffers struct {
	data    []byte
	decoder frame.DownlinkDecoder
	// dueDevices belongs to fireTimers.
	dueDevices [prefetch.MaxGroupSize]*device
}

func newReader(f *fleet, workerCount int) (r *reader, err error) {
	r = &reader{batching: f.config.Node.Batching}
	if r.timers, err = newTimers(); err != nil {
		return nil, err
	}
	if r.poller, err = socket.NewPoller(); err != nil {
		return nil, err
	}
	for range workerCount {
		datagrams, err := newDatagramSocket(f)
		if err != nil {
			return nil, err
		}
		if err := r.poller.Add(datagrams.udp.GetDescriptor()); err != nil {
			return nil, err
		}
		r.workers = append(r.workers, &readWorker{datagrams: datagrams})
	}
	return r, r.poller.Add(r.timers.descriptor)
}

// close follows the end of run and of all devices.
func (r *reader) close() {
	r.poller.Close()
	for _, w := range r.workers {
		w.datagrams.udp.Close()
	}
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
	var batch []*device
	batchSize, isFull := len(r.workers)*socket.PollBatchSize, false
	return r.poller.RunBatches(ctx, batchSize, func(descriptors []int) {
		startTime, wasFull := time.Now(), isFull
		batch = r.appendDevices(batch[:0], descriptors)
		hasMoreSockets := len(descriptors) == batchSize
		var nextIndex atomic.Int64
		isFull = r.runWorkers(wasFull || len(batch) >= minSharedBatchSize, func(w *readWorker) (hasMore bool) {
			// The poller reports a descriptor only once in a round of all that are ready, and this one serves many devices.
			if hasMoreSockets || slices.Contains(descriptors, w.datagrams.udp.GetDescriptor()) {
				hasMore = w.datagrams.readDatagrams(socket.PollBatchSize)
			}
			w.readConnections(batch, &nextIndex)
			return hasMore
		}) || hasMoreSockets
		if isFull {
			r.runWorkers(r.timers.hasDueTimer(maxTimerLateness), func(w *readWorker) bool {
				return r.timers.fireTimers(socket.PollBatchSize, maxTimerLateness, &w.buffers)
			})
			r.timers.armDescriptor()
		} else if slices.Contains(descriptors, r.timers.descriptor) {
			isFull = r.runWorkers(wasFull, func(w *readWorker) bool { return r.timers.fireTimers(socket.PollBatchSize, 0, &w.buffers) })
			r.timers.armDescriptor()
		}
		if isFull {
			runtime.Gosched() // Handshakes would otherwise wait for a preemption, up to 10 ms.
		} else {
			r.batching.WaitForNextBatch(batching.Safety, startTime)
		}
	})
}

func (r *reader) appendDevices(devices []*device, descriptors []int) []*device {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, descriptor := range descriptors {
		// If the descriptor was closed and reused, the read finds nothing.
		if descriptor < len(r.devicesByDescriptor) && r.devicesByDescriptor[descriptor] != nil {
			devices = append(devices, r.devicesByDescriptor[descriptor])
		}
	}
	return devices
}

// runWorkers calls work once for each worker, and reports whether any call has returned true.
func (r *reader) runWorkers(isParallel bool, work func(*readWorker) (hasMore bool)) bool {
	var hasMore atomic.Bool
	var helpers sync.WaitGroup
	for index, w := range slices.Backward(r.workers) {
		if isParallel && index > 0 {
			helpers.Go(func() { hasMore.CompareAndSwap(false, work(w)) })
		} else {
			hasMore.CompareAndSwap(false, work(w))
		}
	}
	helpers.Wait()
	return hasMore.Load()
}

// readConnections takes groups of batch until none is left.
func (w *readWorker) readConnections(batch []*device, nextIndex *atomic.Int64) {
	for {
		start := int(nextIndex.Add(prefetch.MaxGroupSize)) - prefetch.MaxGroupSize
		if start >= len(batch) {
			return
		}
		group := batch[start:min(start+prefetch.MaxGroupSize, len(batch))]
		prefetch.Nodes(group)
		for _, d := range group {
			d.readFrames(&w.buffers)
		}
	}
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
