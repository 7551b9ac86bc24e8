package api

import (
	"crypto/tls"
	"fmt"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// handshakeBatchSize is about 25 ms of work for one processor.
const handshakeBatchSize = 64

// handshakePacer starts TLS handshakes in batches, with one pass through the
// network poller's queue between two batches. A request on an open connection
// would otherwise wait for all handshakes. See journal/rest-api.md.
type handshakePacer struct {
	probeReader, probeWriter *os.File
	waitingCount             atomic.Int64

	mutex sync.Mutex
	// waitersByHost has a queue for each client address. It is empty unless isPacing is set.
	waitersByHost map[string][]chan struct{}
	isPacing      bool
}

func newHandshakePacer() (*handshakePacer, error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return nil, fmt.Errorf("create handshake probe: %w", err)
	}
	return &handshakePacer{probeReader: reader, probeWriter: writer, waitersByHost: map[string][]chan struct{}{}}, nil
}

// admitHandshake is a tls.Config.GetConfigForClient. It runs after the ClientHello
// has arrived and before the key exchange, so a silent client delays nobody.
func (p *handshakePacer) admitHandshake(hello *tls.ClientHelloInfo) (*tls.Config, error) {
	p.waitingCount.Add(1)
	defer p.waitingCount.Add(-1)
	host, admitted := getClientHost(hello.Conn), make(chan struct{})
	p.mutex.Lock()
	p.waitersByHost[host] = append(p.waitersByHost[host], admitted)
	if !p.isPacing {
		p.isPacing = true
		go p.admitBatches()
	}
	p.mutex.Unlock()
	<-admitted
	// The wait must not use up the timeout that net/http has set for the handshake.
	return nil, hello.Conn.SetDeadline(time.Now().Add(readHeaderTimeout))
}

// admitBatches returns when no handshake is waiting.
func (p *handshakePacer) admitBatches() {
	for p.admitBatch() {
		p.waitForPoller()
	}
}

// admitBatch takes one waiter from each host in turn, so that a client does not
// wait for the handshakes of other hosts.
func (p *handshakePacer) admitBatch() (isPacing bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.isPacing = len(p.waitersByHost) > 0
	for admittedCount := 0; len(p.waitersByHost) > 0; {
		for host, waiters := range p.waitersByHost {
			close(waiters[0])
			if p.waitersByHost[host] = waiters[1:]; len(waiters) == 1 {
				delete(p.waitersByHost, host)
			}
			if admittedCount++; admittedCount == handshakeBatchSize {
				return true
			}
		}
	}
	return p.isPacing
}

// waitForPoller returns after the connections that are ready now have been
// reported, or at once after close. A plain Read would find the byte without the poller.
func (p *handshakePacer) waitForPoller() {
	raw, err := p.probeReader.SyscallConn()
	if err != nil {
		return
	}
	probe, isSent := make([]byte, 1), false
	_ = raw.Read(func(descriptor uintptr) (isDone bool) {
		if isSent {
			_, _ = syscall.Read(int(descriptor), probe)
			return true
		}
		_, err := p.probeWriter.Write(probe)
		isSent = true
		return err != nil
	})
}

func (p *handshakePacer) close() {
	p.probeReader.Close()
	p.probeWriter.Close()
}

// pacedListener is a TLS listener that owns its pacer.
type pacedListener struct {
	net.Listener
	pacer *handshakePacer
}

func (l pacedListener) Close() error {
	l.pacer.close()
	return l.Listener.Close()
}
