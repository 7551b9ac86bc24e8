package gateway

import (
	"context"
	"net"
	"sync"

	"golang.org/x/sync/semaphore"
)

// admission bounds the handshakes that compute at the same time. Go's scheduler
// has no priorities, so thousands of runnable handshakes would queue ahead of
// the goroutines that serve connected chargers.
type admission struct {
	// permits is a FIFO queue.
	permits *semaphore.Weighted
	// startMutex lets only one new handshake wait for a permit, so those that
	// have begun finish first and free their memory.
	startMutex sync.Mutex
}

func newAdmission(permitCount int) *admission {
	return &admission{permits: semaphore.NewWeighted(int64(permitCount))}
}

// admittedConnection holds a permit except while it waits for the charger, so
// a slow or silent charger delays no other handshake.
type admittedConnection struct {
	net.Conn
	admission *admission
}

// admit waits for a permit. The caller calls release after the handshake.
func (a *admission) admit(connection net.Conn) *admittedConnection {
	a.startMutex.Lock()
	defer a.startMutex.Unlock()
	admitted := &admittedConnection{Conn: connection, admission: a}
	admitted.acquire()
	return admitted
}

func (c *admittedConnection) Read(buffer []byte) (int, error) {
	c.release()
	defer c.acquire()
	return c.Conn.Read(buffer)
}

// acquire needs no timeout, since a permit is held only for computation.
func (c *admittedConnection) acquire() {
	_ = c.admission.permits.Acquire(context.Background(), 1)
}

func (c *admittedConnection) release() {
	c.admission.permits.Release(1)
}
