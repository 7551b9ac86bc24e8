package api

import (
	"net"
	"net/http"
	"sync"
	"sync/atomic"
)

const (
	// maxConnectionCount leaves file descriptors for the links to other nodes.
	maxConnectionCount = 16_000
	// keepAliveConnectionCount is where connections stop being kept alive, so
	// that idle ones cannot lock out a new client.
	keepAliveConnectionCount = 15_000
	// The connections above sharedConnectionCount are for hosts that have fewer
	// than reservedConnectionsPerHost, so that one client cannot hold them all.
	sharedConnectionCount      = 15_500
	reservedConnectionsPerHost = 16
)

// admission limits the connections that clients can hold.
type admission struct {
	connectionCount atomic.Int64

	mutex                sync.Mutex
	hostConnectionCounts map[string]int
}

func newAdmission() *admission {
	return &admission{hostConnectionCounts: map[string]int{}}
}

// trackConnection closes a connection past the limit. A limiting listener would
// hide CloseWrite from net/http, and an early refusal would then end in a reset.
func (a *admission) trackConnection(connection net.Conn, state http.ConnState) {
	switch state {
	case http.StateNew:
		totalCount, hostCount := a.countConnection(connection, 1)
		if totalCount > maxConnectionCount || totalCount > sharedConnectionCount && hostCount > reservedConnectionsPerHost {
			connection.Close()
		}
	case http.StateClosed, http.StateHijacked:
		a.countConnection(connection, -1)
	}
}

func (a *admission) countConnection(connection net.Conn, change int) (totalCount int64, hostCount int) {
	host := getClientHost(connection)
	a.mutex.Lock()
	defer a.mutex.Unlock()
	hostCount = a.hostConnectionCounts[host] + change
	if a.hostConnectionCounts[host] = hostCount; hostCount == 0 {
		delete(a.hostConnectionCounts, host)
	}
	return a.connectionCount.Add(int64(change)), hostCount
}

func getClientHost(connection net.Conn) string {
	host, _, _ := net.SplitHostPort(connection.RemoteAddr().String()) // A TCP address has a port.
	return host
}

func (a *admission) isNearConnectionLimit() bool {
	return a.connectionCount.Load() > keepAliveConnectionCount
}
