package api

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/veltra-depots/ampgrant/internal/api/httploop"
	"github.com/veltra-depots/ampgrant/internal/common/handshake"
)

// handshakeBatchSize is about 25 ms of work for one processor.
const handshakeBatchSize = 64

// handshakePacer starts TLS handshakes in batches, with one pass through the
// network poller's queue between two batches. A request on an open connection
// would otherwise wait for all handshakes. See journal/rest-api.md.
type handshakePacer struct {
	pollerProbe
	queue *handshake.Queue
	stop  context.CancelFunc
}

func newHandshakePacer() (*handshakePacer, error) {
	probe, err := newPollerProbe()
	if err != nil {
		return nil, err
	}
	return &handshakePacer{pollerProbe: probe, queue: handshake.NewQueue(), stop: func() {}}, nil
}

// start admits handshakes until close.
func (p *handshakePacer) start() {
	var ctx context.Context
	ctx, p.stop = context.WithCancel(context.Background())
	go func() {
		for ctx.Err() == nil {
			select {
			case <-p.queue.Arrivals:
			case <-ctx.Done():
			}
			for p.admitBatch() > 0 {
				p.waitForPoller()
			}
		}
	}()
}

func (p *handshakePacer) admitBatch() (admittedCount int) {
	for admittedCount < handshakeBatchSize && p.queue.AdmitNext() {
		admittedCount++
	}
	return admittedCount
}

func (p *handshakePacer) close() {
	p.stop()
	p.queue.StopPacing()
	p.pollerProbe.close()
}

// pacedListener is a TLS listener that owns its pacer.
type pacedListener struct {
	net.Listener
	tlsConfig *tls.Config
	pacer     *handshakePacer
}

func (l pacedListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	paced := &pacedConnection{Connection: l.pacer.queue.Add(connection), tlsConfig: l.tlsConfig}
	return tls.Server(httploop.NewSocket(paced, connection.(*net.TCPConn)), l.tlsConfig), nil
}

func (l pacedListener) Close() error {
	l.pacer.close()
	return l.Listener.Close()
}

// pacedConnection waits for the turn of its handshake in its first Read.
type pacedConnection struct {
	*handshake.Connection
	tlsConfig *tls.Config
	hasWaited bool
}

func (c *pacedConnection) Read(buffer []byte) (int, error) {
	if !c.hasWaited {
		c.hasWaited = true
		err := c.Wait(c.tlsConfig)
		if c.Forget(); err != nil {
			return 0, err
		}
		// The wait must not use up the timeout that net/http has set for the handshake.
		if err := c.SetDeadline(time.Now().Add(readHeaderTimeout)); err != nil {
			return 0, err
		}
	}
	return c.Connection.Read(buffer)
}
