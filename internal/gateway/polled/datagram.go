package polled

import (
	"errors"
	"net"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/veltra-depots/ampgrant/internal/common/socket"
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

// DatagramSocket is a UDP socket in a Set. It is safe for concurrent use.
type DatagramSocket struct {
	descriptor int
}

// AddDatagramSocket closes connection, and continues on a duplicate of its descriptor. Run reports the result as its own owner.
func (s *Set) AddDatagramSocket(connection *net.UDPConn) (*DatagramSocket, error) {
	local := connection.LocalAddr().(*net.UDPAddr).IP
	descriptor, err := socket.Detach(connection)
	if err != nil {
		return nil, err
	}
	if local.IsUnspecified() && local.To4() != nil {
		err = unix.SetsockoptInt(descriptor, unix.IPPROTO_IP, unix.IP_PKTINFO, 1)
	} else if local.IsUnspecified() {
		err = unix.SetsockoptInt(descriptor, unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO, 1)
	}
	added := &DatagramSocket{descriptor}
	s.setMember(descriptor, added)
	if err := errors.Join(os.NewSyscallError("setsockopt", err), s.poller.Add(descriptor)); err != nil {
		added.Close()
		return nil, err
	}
	return added, nil
}

func (d *DatagramSocket) handleEvent() (owner any) {
	return d
}

// Receive returns the start of buffer that has the next datagram, and nil if there is none. It truncates a longer one.
func (d *DatagramSocket) Receive(buffer []byte, route *Route) []byte {
	route.peerBytes, route.controlBytes = unix.SizeofSockaddrInet6, controlBytes
	byteCount, err := d.transfer(unix.SYS_RECVMSG, buffer, route)
	if err != nil { // No error of an unconnected UDP socket is permanent.
		return nil
	}
	return buffer[:byteCount]
}

// Send drops the datagram if the send buffer is full. All peers share that buffer, and a datagram stays in it while ARP has no answer.
func (d *DatagramSocket) Send(datagram []byte, route Route) error {
	if _, err := d.transfer(unix.SYS_SENDMSG, datagram, &route); !errors.Is(err, unix.EAGAIN) {
		return os.NewSyscallError("sendmsg", err)
	}
	return nil
}

func (d *DatagramSocket) transfer(systemCall uintptr, data []byte, route *Route) (int, error) {
	vector := unix.Iovec{Base: unsafe.SliceData(data)}
	vector.SetLen(len(data))
	header := unix.Msghdr{
		Name: (*byte)(unsafe.Pointer(&route.peer)), Namelen: uint32(route.peerBytes),
		Iov: &vector, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&route.control)),
	}
	header.SetControllen(int(route.controlBytes))
	byteCount, err := socket.CallNonblocking(systemCall, d.descriptor, unsafe.Pointer(&header), 0)
	route.peerBytes, route.controlBytes = uint8(header.Namelen), uint8(header.Controllen)
	return byteCount, err
}

// Close must follow all other calls, and the end of Set.Run.
func (d *DatagramSocket) Close() {
	_ = unix.Close(d.descriptor) // The descriptor is released even after an error.
}
