package socket

import (
	"encoding/binary"
	"errors"
	"net"
	"net/netip"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// controlBytes holds a control message with IP_PKTINFO or IPV6_PKTINFO, on a 64-bit machine.
const controlBytes = 40

// Route is where a datagram came from, and which of this machine's addresses it was sent to.
// A NAT would drop an answer from another address.
type Route struct {
	// peer also has room for an IPv4 address.
	peer                    unix.RawSockaddrInet6
	control                 [controlBytes / 8]uint64
	peerBytes, controlBytes uint8
}

// NewRoute leaves the local address to the kernel. The address must have no zone.
func NewRoute(address netip.AddrPort) Route {
	var route Route
	if address.Addr().Is4() {
		route.peerBytes = unix.SizeofSockaddrInet4
		*(*unix.RawSockaddrInet4)(unsafe.Pointer(&route.peer)) = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: address.Addr().As4()}
	} else {
		route.peerBytes, route.peer = unix.SizeofSockaddrInet6, unix.RawSockaddrInet6{Family: unix.AF_INET6, Addr: address.Addr().As16()}
	}
	route.peer.Port = binary.NativeEndian.Uint16(binary.BigEndian.AppendUint16(nil, address.Port()))
	return route
}

// Datagrams is a UDP socket that an event loop serves. It never blocks, and is safe for concurrent use.
type Datagrams struct {
	descriptor int
}

// DetachDatagrams closes connection, and continues on a duplicate of its descriptor.
func DetachDatagrams(connection *net.UDPConn) (*Datagrams, error) {
	local := connection.LocalAddr().(*net.UDPAddr).IP
	descriptor, err := Detach(connection)
	if err != nil {
		return nil, err
	}
	if local.IsUnspecified() && local.To4() != nil {
		err = unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
	} else if local.IsUnspecified() {
		err = unix.SetsockoptInt(descriptor, unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
	}
	if err != nil {
		return nil, errors.Join(os.NewSyscallError("setsockopt", err), unix.Close(descriptor))
	}
	return &Datagrams{descriptor}, nil
}

// GetDescriptor returns the descriptor for a Poller.
func (d *Datagrams) GetDescriptor() int {
	return d.descriptor
}

// Receive returns the start of buffer that has the next datagram, and nil if there is none. It truncates a longer one.
func (d *Datagrams) Receive(buffer []byte, route *Route) []byte {
	route.peerBytes, route.controlBytes = unix.SizeofSockaddrInet6, controlBytes
	byteCount, err := d.transfer(unix.SYS_RECVMSG, buffer, route)
	if err != nil { // No error of an unconnected UDP socket is permanent.
		return nil
	}
	return buffer[:byteCount]
}

// Send drops the datagram if the send buffer is full. All peers share that buffer, and a datagram stays in it while ARP has no answer.
func (d *Datagrams) Send(datagram []byte, route Route) error {
	if _, err := d.transfer(unix.SYS_SENDMSG, datagram, &route); !errors.Is(err, unix.EAGAIN) {
		return os.NewSyscallError("sendmsg", err)
	}
	return nil
}

func (d *Datagrams) transfer(systemCall uintptr, data []byte, route *Route) (int, error) {
	vector := unix.Iovec{Base: unsafe.SliceData(data)}
	vector.SetLen(len(data))
	header := unix.Msghdr{
		Name: (*byte)(unsafe.Pointer(&route.peer)), Namelen: uint32(route.peerBytes),
		Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&route.control)),
	}
	header.SetControllen(int(route.controlBytes))
	byteCount, err := CallNonblocking(systemCall, d.descriptor, unsafe.Pointer(&header), 0)
	route.peerBytes, route.controlBytes = uint8(header.Namelen), uint8(header.Controllen)
	return byteCount, err
}

// Close must follow all other calls, and the end of Poller.Run.
func (d *Datagrams) Close() {
	_ = unix.Close(d.descriptor) // The descriptor is released even after an error.
}
