// Package polled serves many sockets from one goroutine. An idle socket has no goroutine and no buffer,
// and no call waits for a peer.
package polled

import (
	"context"
	"net"
	"slices"
	"sync"

	"github.com/veltra-depots/ampgrant/internal/common/core/prefetch"
	"github.com/veltra-depots/ampgrant/internal/common/socket"
	"github.com/veltra-depots/ampgrant/internal/gateway/tlsrecord"
)

// Set is the sockets that one event loop serves. It is safe for concurrent use.
type Set struct {
	poller *socket.Poller

	// mutex is never held while that of a Socket is taken.
	mutex               sync.Mutex
	membersByDescriptor []member
}

type member interface {
	// handleEvent returns nil unless the owner is to read.
	handleEvent() (owner any)
}

// NewSet returns an empty Set. The caller closes it.
func NewSet() (*Set, error) {
	poller, err := socket.NewPoller()
	return &Set{poller: poller}, err
}

// Close must not be called during Run.
func (s *Set) Close() {
	s.poller.Close()
}

// Config describes a Socket.
type Config struct {
	// Connection is closed by Add, which continues on a duplicate of its descriptor.
	Connection *net.TCPConn
	Layer      tlsrecord.Layer
	// MaxUnsentBytes may wait in the process once the kernel's send buffer is full.
	MaxUnsentBytes int
	// HandleClose is called once, when the descriptor has been closed.
	HandleClose func()
}

// Add returns a paused Socket. After an error, the connection is closed without a call of HandleClose.
func (s *Set) Add(config Config) (*Socket, error) {
	descriptor, err := socket.Detach(config.Connection)
	if err != nil {
		return nil, err
	}
	added := &Socket{set: s, descriptor: descriptor, layer: config.Layer, maxUnsentBytes: config.MaxUnsentBytes, handleClose: config.HandleClose}
	s.setMember(descriptor, added)
	return added, nil
}

// AddDatagrams makes Run report datagrams as its own owner. The caller closes it after Run.
func (s *Set) AddDatagrams(datagrams *socket.Datagrams) error {
	s.setMember(datagrams.GetDescriptor(), datagramMember{datagrams})
	return s.poller.Add(datagrams.GetDescriptor())
}

type datagramMember struct {
	datagrams *socket.Datagrams
}

func (m datagramMember) handleEvent() (owner any) {
	return m.datagrams
}

func (s *Set) setMember(descriptor int, value member) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if missingCount := descriptor + 1 - len(s.membersByDescriptor); missingCount > 0 {
		s.membersByDescriptor = slices.Grow(s.membersByDescriptor, missingCount)[:descriptor+1]
	}
	s.membersByDescriptor[descriptor] = value
}

// Run sends unsent data, and calls handle with the owners of the sockets that may be readable. isFull
// is set if further sockets may be ready. It returns nil when ctx ends.
func (s *Set) Run(ctx context.Context, handle func(owners []any, isFull bool)) error {
	var ready []member
	var owners []any
	return s.poller.Run(ctx, func(descriptors []int) {
		s.mutex.Lock()
		for _, descriptor := range descriptors {
			// If the descriptor was closed and reused, the read finds nothing.
			if found := s.membersByDescriptor[descriptor]; found != nil {
				ready = append(ready, found)
				prefetch.Value(found)
			}
		}
		s.mutex.Unlock()
		for _, found := range ready {
			if owner := found.handleEvent(); owner != nil {
				owners = append(owners, owner)
			}
		}
		handle(owners, len(descriptors) == socket.PollBatchSize)
		clear(ready)
		clear(owners)
		ready, owners = ready[:0], owners[:0]
	})
}
