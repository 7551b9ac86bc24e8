// Package proxy partitions the nodes of a local cluster, and delays their links.
package proxy

import (
	"context"
	"net"
	"sync"
	"time"
)

const proxyBufferBytes = 64 << 10

// Link is one direction between two nodes, which their source addresses identify.
type Link struct {
	From, To string
}

// Network forwards TCP connections, and holds back the data of blocked links.
// As with lost packets, a blocked link closes nothing and hides a close, and
// the data arrives after all if the link is unblocked in time.
type Network struct {
	ctx        context.Context
	cancel     context.CancelFunc
	goroutines sync.WaitGroup

	mutex sync.RWMutex
	// blocked maps a link to a channel that is closed when it is unblocked.
	blocked map[Link]chan struct{}
	delays  map[Link]func() time.Duration
}

// NewNetwork returns a Network without proxies. The caller closes it.
func NewNetwork() *Network {
	ctx, cancel := context.WithCancel(context.Background())
	return &Network{ctx: ctx, cancel: cancel, blocked: make(map[Link]chan struct{}), delays: map[Link]func() time.Duration{}}
}

// StartProxy returns an address that forwards to targetAddress, the listener of
// the node with the given source address.
func (n *Network) StartProxy(targetAddress, sourceAddress string) (string, error) {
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
			n.goroutines.Go(func() { n.forwardConnection(client, targetAddress, Link{clientAddress, sourceAddress}) })
		}
	})
	return listener.Addr().String(), nil
}

func (n *Network) forwardConnection(client net.Conn, targetAddress string, inbound Link) {
	defer client.Close()
	outbound := Link{inbound.To, inbound.From}
	// The TCP handshake needs both directions.
	n.waitUntilUnblocked(inbound)
	n.waitUntilUnblocked(outbound)
	if delay, isDelayed := n.drawDelay(inbound); isDelayed {
		time.Sleep(2 * delay)
	}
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
func (n *Network) copyData(destination, source net.Conn, direction Link) {
	if _, isDelayed := n.drawDelay(direction); isDelayed {
		n.copyDelayedData(destination, source, direction)
		return
	}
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

func (n *Network) waitUntilUnblocked(direction Link) {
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

// BlockLinks blocks the links until the returned function is called.
func (n *Network) BlockLinks(links []Link) (unblock func()) {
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

// Close ends all proxies and their connections.
func (n *Network) Close() {
	n.cancel()
	n.goroutines.Wait()
}
