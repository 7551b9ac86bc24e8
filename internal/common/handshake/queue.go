// Package handshake orders the TLS handshakes that wait for a node's processors, so that a
// flood of them does not keep out a real client. The caller sets the pace.
// journal/reconnect-storm.md has the measurements.
package handshake

import (
	"container/list"
	"crypto/tls"
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
)

const (
	// MaxWait is the time after which a waiting client is better served by another node.
	MaxWait = 4 * time.Second
	// ticketWeight is the number of handshakes with a ticket for each one without, while both wait.
	ticketWeight = 3
	// evictionSampleCount connections are compared in one eviction.
	evictionSampleCount = 8
	// ipv6SourceBits is the prefix that one subscriber gets.
	ipv6SourceBits = 64
)

var (
	// ErrOverloaded means that a handshake has waited for MaxWait.
	ErrOverloaded = errors.New("the handshake was not admitted within " + MaxWait.String())
	// ErrAbandoned means that the connection was closed while its handshake waited.
	ErrAbandoned = errors.New("the connection was closed before its handshake was admitted")
)

// Queue holds connections until they are authenticated. It is safe for concurrent use.
//
// Handshakes with a valid session ticket go first. Source addresses take turns, and one that
// was not waiting is next. Of one source, the newest handshake is next, because under overload
// the oldest is about to time out at its client.
type Queue struct {
	// Arrivals is notified whenever a handshake starts to wait.
	Arrivals     chan struct{}
	waitingCount atomic.Int64
	isUnpaced    atomic.Bool

	mutex                     sync.Mutex
	withTicket, withoutTicket class
	admittedCount             int
	// pending has the connections from Add until Forget, and pendingCounts their number by source.
	pending       []*Connection
	pendingCounts map[netip.Addr]int
}

// class is a round robin of sources.
type class struct {
	turns   list.List // of *source
	sources map[netip.Addr]*source
}

type source struct {
	class   *class
	turn    *list.Element
	waiters list.List // of *Connection, the newest first
}

// NewQueue returns an empty Queue.
func NewQueue() *Queue {
	q := &Queue{Arrivals: make(chan struct{}, 1), pendingCounts: map[netip.Addr]int{}}
	q.withTicket.sources, q.withoutTicket.sources = map[netip.Addr]*source{}, map[netip.Addr]*source{}
	return q
}

// Connection is a connection whose handshake goes through a Queue.
type Connection struct {
	net.Conn
	queue   *Queue
	address netip.Addr
	addedAt time.Time
	// verdict receives the result of Wait from whoever removes the waiter.
	verdict chan error
	// unread is what Wait has read, until Read has returned it.
	unread []byte

	// The queue's mutex guards the fields below. pendingIndex is -1 after Forget, and source is nil unless the handshake waits.
	pendingIndex int
	source       *source
	waiter       *list.Element
}

// Add starts to track a new connection, until its Forget or Close.
func (q *Queue) Add(connection net.Conn) *Connection {
	c := &Connection{Conn: connection, queue: q, address: getSourceAddress(connection), addedAt: time.Now(), verdict: make(chan error, 1)}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	c.pendingIndex, q.pending = len(q.pending), append(q.pending, c)
	q.pendingCounts[c.address]++
	return c
}

func getSourceAddress(connection net.Conn) netip.Addr {
	remote, _ := connection.RemoteAddr().(*net.TCPAddr)
	address := remote.AddrPort().Addr().Unmap()
	if address.Is6() {
		return netip.PrefixFrom(address, ipv6SourceBits).Masked().Addr()
	}
	return address
}

// GetWaitingCount returns the number of handshakes that wait for AdmitNext.
func (q *Queue) GetWaitingCount() int {
	return int(q.waitingCount.Load())
}

// Wait reads the ClientHello, so that a silent client delays nobody, and returns nil once AdmitNext has
// chosen the connection. config is that of the handshake, and tells whether a ticket is valid.
func (c *Connection) Wait(config *tls.Config) (err error) {
	if c.unread, err = readFirstRecord(c.Conn); err != nil {
		return err
	}
	q := c.queue
	if !c.enqueue(q.GetWaitingCount() > 0 && hasValidTicket(c.unread, config)) {
		return ErrAbandoned
	}
	if wait.Notify(q.Arrivals); q.isUnpaced.Load() {
		q.AdmitNext()
	}
	timeout := time.AfterFunc(MaxWait, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		c.rejectLocked(ErrOverloaded)
	})
	defer timeout.Stop()
	return <-c.verdict
}

func hasValidTicket(record []byte, config *tls.Config) bool {
	ticket := findTicket(record)
	if ticket == nil {
		return false
	}
	session, _ := config.DecryptTicket(ticket, tls.ConnectionState{}) // An error leaves it nil.
	return session != nil
}

func (c *Connection) enqueue(hasTicket bool) (isOpen bool) {
	q := c.queue
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if c.pendingIndex < 0 {
		return false
	}
	selected := &q.withoutTicket
	if hasTicket {
		selected = &q.withTicket
	}
	if c.source = selected.sources[c.address]; c.source == nil {
		c.source = &source{class: selected}
		c.source.turn, selected.sources[c.address] = selected.turns.PushFront(c.source), c.source
	}
	c.waiter = c.source.waiters.PushFront(c)
	q.waitingCount.Add(1)
	return true
}

func (c *Connection) dequeueLocked() {
	s := c.source
	if s.waiters.Remove(c.waiter); s.waiters.Len() == 0 {
		s.class.turns.Remove(s.turn)
		delete(s.class.sources, c.address)
	}
	c.source, c.waiter = nil, nil
	c.queue.waitingCount.Add(-1)
}

func (c *Connection) rejectLocked(cause error) {
	if c.source != nil {
		c.dequeueLocked()
		c.verdict <- cause
	}
}

// AdmitNext ends one Wait with nil, and returns false if none is left. It skips clients that have given up.
func (q *Queue) AdmitNext() (isAdmitted bool) {
	for c := q.popNext(); c != nil; c = q.popNext() {
		if !isClosedByPeer(c.Conn) {
			c.verdict <- nil
			return true
		}
		c.verdict <- ErrAbandoned
	}
	return false
}

// StopPacing admits all waiting handshakes, and each later one at once. Its caller no longer needs to call AdmitNext.
func (q *Queue) StopPacing() {
	q.isUnpaced.Store(true)
	for q.AdmitNext() {
		continue
	}
}

func (q *Queue) popNext() *Connection {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	first, second := &q.withTicket, &q.withoutTicket
	if q.admittedCount%(ticketWeight+1) == ticketWeight {
		first, second = second, first
	}
	for _, selected := range []*class{first, second} {
		if turn := selected.turns.Front(); turn != nil {
			selected.turns.MoveToBack(turn)
			c := turn.Value.(*source).waiters.Front().Value.(*Connection)
			c.dequeueLocked()
			q.admittedCount++
			return c
		}
	}
	return nil
}

func isClosedByPeer(connection net.Conn) (isClosed bool) {
	socket, isSocket := connection.(syscall.Conn)
	if !isSocket {
		return false
	}
	raw, err := socket.SyscallConn()
	if err == nil {
		err = raw.Control(func(descriptor uintptr) {
			readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
			isClosed = readyCount > 0
		})
	}
	return isClosed || err != nil
}

// Evict closes a connection that is not authenticated yet, and returns false if there is none. Of
// a random sample, it takes the oldest connection of the source that has the most.
func (q *Queue) Evict() (isEvicted bool) {
	q.mutex.Lock()
	var victim *Connection
	for index := 0; index < evictionSampleCount && len(q.pending) > 0; index++ {
		c := q.pending[rand.N(len(q.pending))]
		if victim == nil || q.pendingCounts[c.address] > q.pendingCounts[victim.address] ||
			q.pendingCounts[c.address] == q.pendingCounts[victim.address] && c.addedAt.Before(victim.addedAt) {
			victim = c
		}
	}
	if victim != nil {
		victim.forgetLocked()
	}
	q.mutex.Unlock()
	if victim != nil {
		victim.Conn.Close()
	}
	return victim != nil
}

// Forget ends the tracking of a connection that is authenticated or closed. It may be called more than once.
func (c *Connection) Forget() {
	c.queue.mutex.Lock()
	defer c.queue.mutex.Unlock()
	c.forgetLocked()
}

func (c *Connection) forgetLocked() {
	q := c.queue
	if c.pendingIndex < 0 {
		return
	}
	c.rejectLocked(ErrAbandoned)
	lastIndex := len(q.pending) - 1
	last := q.pending[lastIndex]
	q.pending[c.pendingIndex], last.pendingIndex = last, c.pendingIndex
	q.pending[lastIndex], q.pending, c.pendingIndex = nil, q.pending[:lastIndex], -1
	if q.pendingCounts[c.address]--; q.pendingCounts[c.address] == 0 {
		delete(q.pendingCounts, c.address)
	}
}

// Close also ends a Wait.
func (c *Connection) Close() error {
	c.Forget()
	return c.Conn.Close()
}

// HasUnread reports whether Read will return data that Wait has read.
func (c *Connection) HasUnread() bool {
	return len(c.unread) > 0
}

func (c *Connection) Read(buffer []byte) (int, error) {
	if !c.HasUnread() {
		return c.Conn.Read(buffer)
	}
	byteCount := copy(buffer, c.unread)
	if c.unread = c.unread[byteCount:]; !c.HasUnread() {
		c.unread = nil
	}
	return byteCount, nil
}
