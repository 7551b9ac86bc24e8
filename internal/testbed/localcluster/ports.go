package localcluster

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
)

const (
	loopbackHost = "127.0.0.1"
	// simulatorPortOffset is the first simulator's distance from the base port.
	simulatorPortOffset = 50
	maxPort             = 65535

	firstRangePort = 12000
	rangeSize      = 400
	rangeCount     = (maxPort - firstRangePort) / rangeSize
)

// portAllocator hands out the ports of one cluster, counting from a base port.
type portAllocator struct {
	basePort  int
	allocated map[int]bool
	// reservation is nil if the caller chose basePort.
	reservation io.Closer
}

// ReservePorts returns the base port of a range that no other call, in any
// process, returns until reservation is closed. The reservation is a listener on
// the range's last port, so it also ends with its process.
func ReservePorts() (basePort int, reservation io.Closer, err error) {
	for _, basePort = range listBasePorts(readEphemeralPorts()) {
		if reservation, err = net.Listen("tcp", formatAddress(basePort+rangeSize-1)); err == nil {
			return basePort, reservation, nil
		}
	}
	return 0, nil, fmt.Errorf("no range of loopback ports is free: %w", err)
}

// listBasePorts shuffles the ranges, and puts those with ephemeral ports last. An outgoing
// connection may take such a port while its node is down, and the node then cannot start.
func listBasePorts(firstEphemeralPort, lastEphemeralPort int) []int {
	var preferred, ephemeral []int
	for _, index := range rand.Perm(rangeCount) {
		if basePort := firstRangePort + index*rangeSize; basePort+rangeSize <= firstEphemeralPort || basePort > lastEphemeralPort {
			preferred = append(preferred, basePort)
		} else {
			ephemeral = append(ephemeral, basePort)
		}
	}
	return append(preferred, ephemeral...)
}

// readEphemeralPorts returns Linux's setting, or elsewhere a range that covers the usual defaults.
func readEphemeralPorts() (firstPort, lastPort int) {
	setting, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	if _, err := fmt.Sscan(string(setting), &firstPort, &lastPort); err != nil {
		return 32768, maxPort
	}
	return firstPort, lastPort
}

// newPortAllocator reserves a range if basePort is 0.
func newPortAllocator(basePort int) (*portAllocator, error) {
	allocator := &portAllocator{basePort: basePort, allocated: map[int]bool{}}
	var err error
	if basePort == 0 {
		allocator.basePort, allocator.reservation, err = ReservePorts()
	}
	return allocator, err
}

// allocate returns the lowest port from firstPort that is not allocated yet. In
// a reserved range it skips ports that other programs use; otherwise the caller
// expects particular ports, and a busy one is an error.
func (a *portAllocator) allocate(firstPort int) (int, error) {
	for port := firstPort; ; port++ {
		if a.allocated[port] {
			continue
		}
		err := a.claimPort(port)
		if err == nil || a.reservation == nil || port >= a.basePort+rangeSize-1 {
			return port, err
		}
	}
}

// claimPort allocates port if it is free.
func (a *portAllocator) claimPort(port int) error {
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
