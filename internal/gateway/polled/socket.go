package polled

import (
	"errors"
	"io"
	"net"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/veltra-depots/ampgrant/internal/common/core/prefetch"
	"github.com/veltra-depots/ampgrant/internal/common/socket"
	"github.com/veltra-depots/ampgrant/internal/gateway/tlsrecord"
)

// readBytes bounds one read, so that no peer can occupy the loop.
const readBytes = 8 << 10

var recordBuffers = sync.Pool{New: func() any { return new([readBytes]byte) }}

// Socket is a TLS connection in a Set. It is safe for concurrent use.
type Socket struct {
	mutex sync.Mutex
	// descriptor is -1 once the socket is closed.
	descriptor int
	layer      tlsrecord.Layer
	// owner is nil while the socket is paused.
	owner any
	// err is set once the socket has been shut down. Reads and writes then return it.
	err error
	// unsent has the records that the kernel has not taken.
	unsent []byte
	// events are those for which the poller watches the descriptor.
	events socket.Events

	set            *Set
	maxUnsentBytes int
	handleClose    func()
}

// Prefetch implements prefetch.Node.
func (s *Socket) Prefetch(depth int) {
	switch {
	case depth == 0:
		prefetch.Object(s)
	case depth == 1:
		prefetch.Value(s.layer)
	case depth == 2 && s.mutex.TryLock():
		s.layer.PrefetchKeys()
		s.mutex.Unlock()
	}
}

// Resume makes Set.Run report owner whenever AppendAvailable has data or an error.
func (s *Socket) Resume(owner any) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.owner = owner
	return s.updateEventsLocked()
}

// Pause ends those reports. Only the handler of Set.Run may call it, since a batch may otherwise have the owner already.
func (s *Socket) Pause() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	// The poller learns of it at the next event. A short pause thus costs no system call.
	s.owner = nil
}

func (s *Socket) updateEventsLocked() error {
	if s.descriptor < 0 {
		return net.ErrClosed
	}
	var events socket.Events
	if s.owner != nil {
		events |= socket.Readable
	}
	if len(s.unsent) > 0 {
		events |= socket.Writable
	}
	err := s.set.poller.ChangeEvents(s.descriptor, s.events, events)
	if err == nil {
		s.events = events
	}
	return err
}

func (s *Socket) handleEvent() (owner any) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.unsent) > 0 {
		s.unsent = s.sendLocked(s.unsent)
	}
	if err := s.updateEventsLocked(); err != nil {
		s.shutDownLocked(err)
	}
	return s.owner
}

// AppendAvailable reads the socket once, and appends the plaintext that is then complete. The socket is
// reported again if data is left behind. An error ends the connection; the data before it is valid.
func (s *Socket) AppendAvailable(plaintext []byte) ([]byte, error) {
	records := recordBuffers.Get().(*[readBytes]byte)
	defer recordBuffers.Put(records)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return plaintext, s.err
	}
	byteCount, err := socket.Read(s.descriptor, records[:])
	switch {
	case errors.Is(err, unix.EAGAIN):
		return plaintext, nil
	case err != nil:
		return plaintext, err
	case byteCount == 0:
		return plaintext, io.EOF
	}
	return s.layer.Open(plaintext, records[:byteCount])
}

// Write sends or queues plaintext. An error, such as socket.ErrSendBufferFull, also shuts the socket down.
func (s *Socket) Write(plaintext []byte) error {
	buffer := recordBuffers.Get().(*[readBytes]byte)
	defer recordBuffers.Put(buffer)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.err != nil {
		return s.err
	}
	records, err := s.layer.Seal(buffer[:0], plaintext)
	if err == nil && len(s.unsent) == 0 {
		records = s.sendLocked(records)
	}
	switch {
	case err != nil || len(records) == 0:
	case len(s.unsent)+len(records) > s.maxUnsentBytes:
		err = socket.ErrSendBufferFull
	default:
		s.unsent = append(s.unsent, records...)
		err = s.updateEventsLocked()
	}
	if err != nil {
		s.shutDownLocked(err)
	}
	return s.err
}

// sendLocked returns what the kernel has not taken, or nil.
func (s *Socket) sendLocked(records []byte) []byte {
	byteCount, err := socket.Write(s.descriptor, records)
	if err != nil && !errors.Is(err, unix.EAGAIN) {
		s.shutDownLocked(err)
		return nil
	}
	if byteCount == len(records) {
		return nil
	}
	return records[byteCount:]
}

// ShutDown discards unsent data and makes reads fail. The owner learns of that from its next read, and calls Close.
func (s *Socket) ShutDown() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.sendAlertLocked()
	s.shutDownLocked(net.ErrClosed)
}

func (s *Socket) sendAlertLocked() {
	if s.err == nil && len(s.unsent) == 0 {
		s.sendLocked(s.layer.SealAlert(nil))
	}
}

func (s *Socket) shutDownLocked(cause error) {
	if s.err == nil {
		s.err, s.unsent = cause, nil
		_ = unix.Shutdown(s.descriptor, unix.SHUT_RDWR) // It fails only for a socket that is reported already.
	}
}

// Close discards unsent data. It may be called more than once.
func (s *Socket) Close() {
	s.mutex.Lock()
	s.sendAlertLocked()
	descriptor := s.descriptor
	s.descriptor, s.owner, s.unsent, s.err = -1, nil, nil, net.ErrClosed
	s.mutex.Unlock()
	if descriptor >= 0 {
		s.set.setMember(descriptor, nil)
		_ = unix.Close(descriptor) // The descriptor is released even after an error.
		s.handleClose()
	}
}
