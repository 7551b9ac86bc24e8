package localcluster

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
)

const (
	loopbackHost = "127.0.0.1"
	// simulatorPortOffset is the first simulator's distance from the base port.
	simulatorPortOffset = 50
	maxPort             = 65535

	// Reserved ranges lie below Linux's ephemeral ports (32768 and above), so
	// that no outgoing connection takes the port of a node that is down.
	firstRangePort = 12000
	rangeSize      = 400
	rangeCount     = 50
)

// portAllocator hands out the ports of one cluster, counting from a base port.
type portAllocator struct {
	basePort  int
	allocated map[int]bool
	// reservation is nil if the caller chose basePort.
	reservation net.Listener
}

// newPortAllocator reserves a range if basePort is 0. The reservation is a
// listener on the range's last port, which excludes the clusters of all
// processes and ends with its own process.
func newPortAllocator(basePort int) (*portAllocator, error) {
	allocator := &portAllocator{basePort: basePort, allocated: map[int]bool{}}
	if basePort != 0 {
		return allocator, nil
	}
	for _, index := range rand.Perm(rangeCount) {
		allocator.basePort = firstRangePort + index*rangeSize
		listener, err := net.Listen("tcp", formatAddress(allocator.basePort+rangeSize-1))
		if err == nil {
			allocator.reservation = listener
			return allocator, nil
		}
	}
	return nil, errors.New("no range of loopback ports is free")
}

// allocate returns the lowest port from firstPort that is not allocated yet. In
// a reserved range it skips ports that other programs use; otherwise the caller
// expects particular ports, and a busy one is an error.
func (a *portAllocator) allocate(firstPort int) (int, error) {
	for port := firstPort; ; port++ {
		if a.allocated[port] {
			continue
		}
		err := a.claim(port)
		if err == nil || a.reservation == nil || port >= a.basePort+rangeSize-1 {
			return port, err
		}
	}
}

// claim allocates port if it is free.
func (a *portAllocator) claim(port int) error {
	if port < 1 || port > maxPort {
		return fmt.Errorf("port %d is not between 1 and %d", port, maxPort)
	}
	listener, err := net.Listen("tcp", formatAddress(port))
	if err != nil {
		return fmt.Errorf("port %d is not available: %w", port, err)
	}
	a.allocated[port] = true
	return listener.Close()
}

func (a *portAllocator) release() {
	if a.reservation != nil {
		a.reservation.Close()
	}
}

func formatAddress(port int) string {
	return net.JoinHostPort(loopbackHost, strconv.Itoa(port))
}
