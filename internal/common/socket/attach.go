package socket

import (
	"net"
	"os"
)

// Remove stops watching descriptor, which stays open.
func (p *Poller) Remove(descriptor int) error {
	return p.ChangeEvents(descriptor, Readable, 0)
}

// Attach undoes Detach for a socket that no Poller watches, and returns the new value of Blocking.
// After an error the socket is closed.
func (s *Polled) Attach() (*net.TCPConn, error) {
	file := os.NewFile(uintptr(s.descriptor), "socket")
	defer file.Close()
	s.descriptor = -1
	attached, err := net.FileConn(file)
	if err != nil {
		return nil, err
	}
	s.Blocking = attached
	return attached.(*net.TCPConn), nil
}
