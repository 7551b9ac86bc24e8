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
	// tokenBudgetBytes bounds the estimated memory of one token's requests.
	tokenBudgetBytes = 256 << 20
	// readCostBytes allows a token 1,024 reads or waits at a time.
	readCostBytes = 256 << 10
	// maxUnqueuedBytes is the size of a batch that is decoded in about 0.1 ms.
	maxUnqueuedBytes = 4 << 10
)

// admission limits what clients can hold. Budgets are per token, so a client
// that stalls or floods gets 429 and other clients do not.
type admission struct {
	connectionCount atomic.Int64

	mutex                sync.Mutex
	reservedBytes        map[string]int64 // by token id
	hostConnectionCounts map[string]int
}

func newAdmission() *admission {
	return &admission{
		reservedBytes:        map[string]int64{},
		hostConnectionCounts: map[string]int{},
	}
}

// estimateCost is 0 for a small write: the store's lanes limit those, and only
// they know which ones are safety writes.
func estimateCost(request *http.Request, maxBodyBytes int64) int64 {
	bodyBytes := request.ContentLength
	if bodyBytes < 0 {
		bodyBytes = maxBodyBytes
	}
	switch {
	case request.Method == http.MethodGet || request.Method == http.MethodHead:
		return readCostBytes
	case bodyBytes > smallBodyBytes:
		return bodyBytes
	case request.URL.RawQuery != "" && request.URL.Query().Has("wait"):
		return readCostBytes
	}
	return 0
}

func (a *admission) reserve(tokenID string, costBytes int64) *problem {
	if costBytes == 0 {
		return nil
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.reservedBytes[tokenID]+costBytes > tokenBudgetBytes {
		return newFieldProblem(http.StatusTooManyRequests, "token", tokenID, "has too many reads, waits or large writes in progress")
	}
	a.reservedBytes[tokenID] += costBytes
	return nil
}

func (a *admission) release(tokenID string, costBytes int64) {
	if costBytes == 0 {
		return
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.reservedBytes[tokenID] -= costBytes; a.reservedBytes[tokenID] == 0 {
		delete(a.reservedBytes, tokenID)
	}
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
