package chaos

import (
	"context"
	"net"
	"sync"
)

const proxyBufferBytes = 64 << 10

// link is one direction between two nodes, which their source addresses identify.
type link struct {
	from, to string
}

// network forwards TCP connections, and holds back the data of blocked links.
// As with lost packets, a blocked link closes nothing and hides a close, and
// the data arrives after all if the link is unblocked in time.
type network struct {
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex sync.RWMutex
	// blocked maps a link to a channel that is closed when it is unblocked.
	blocked map[link]chan struct{}
}

func newNetwork() *network {
	ctx, cancel := context.WithCancel(context.Background())
	return &network{ctx: ctx, cancel: cancel, blocked: make(map[link]chan struct{})}
}

// startProxy returns an address that forwards to targetAddress, the listener of
// the node with the given source address.
func (n *network) startProxy(targetAddress, sourceAddress string) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return "", err
	}
	context.AfterFunc(n.ctx, func() { listener.Close() })
	n.goroutines.Go(func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			clientAddress := client.RemoteAddr().(*net.TCPAddr).IP.String()
			n.goroutines.Go(func() { n.forwardConnection(client, targetAddress, link{clientAddress, sourceAddress}) })
		}
	})
	return listener.Addr().String(), nil
}

func (n *network) forwardConnection(client net.Conn, targetAddress string, inbound link) {
	defer client.Close()
	outbound := link{inbound.to, inbound.from}
	// The TCP handshake needs both directions.
	n.waitUntilUnblocked(inbound)
	n.waitUntilUnblocked(outbound)
	server, err := new(net.Dialer).DialContext(n.ctx, "tcp", targetAddress)
	if err != nil {
		return
	}
	defer context.AfterFunc(n.ctx, func() { client.Close(); server.Close() })()
	var reverse sync.WaitGroup
	reverse.Go(func() { n.copyData(client, server, outbound) })
	n.copyData(server, client, inbound)
	reverse.Wait()
}

// copyData closes destination when source ends.
func (n *network) copyData(destination, source net.Conn, direction link) {
	buffer := make([]byte, proxyBufferBytes)
	for {
		length, readErr := source.Read(buffer)
		n.waitUntilUnblocked(direction)
		if _, err := destination.Write(buffer[:length]); err != nil {
			return // The other direction reads the error and passes it on.
		}
		if readErr != nil {
			destination.Close()
			return
		}
	}
}

func (n *network) waitUntilUnblocked(direction link) {
	n.mutex.RLock()
	unblocked := n.blocked[direction]
	n.mutex.RUnlock()
	if unblocked != nil {
		select {
		case <-unblocked:
		case <-n.ctx.Done():
		}
	}
}

// blockLinks blocks the links until the returned function is called.
func (n *network) blockLinks(links []link) (unblock func()) {
	unblocked := make(chan struct{})
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, direction := range links {
		n.blocked[direction] = unblocked
	}
	return func() {
		n.mutex.Lock()
		defer n.mutex.Unlock()
		for _, direction := range links {
			delete(n.blocked, direction)
		}
		close(unblocked)
	}
}

func (n *network) close() {
	n.cancel()
	n.goroutines.Wait()
}
