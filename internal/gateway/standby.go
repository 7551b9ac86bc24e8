package gateway

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/prefetch"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/socket"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
	"github.com/veltra-depots/ampgrant/pkg/frame"
	"github.com/veltra-depots/ampgrant/pkg/standby"
)

const (
	// standbyBufferBytes holds a frame from or to each of 10,000 chargers. The kernel
	// lowers it to net.core.rmem_max or wmem_max; a datagram that is dropped is resent.
	standbyBufferBytes = 8 << 20
	datagramBatchSize  = 64
	// maxDatagramReadCount includes requests and invalid datagrams, which take the reader 2 µs each.
	maxDatagramReadCount = 512
	// kernelBootIDFile is the same in all containers of a machine, and differs between
	// machines that were cloned from one image. A host name or /etc/machine-id is neither.
	kernelBootIDFile = "/proc/sys/kernel/random/boot_id"
)

// standbyServer serves the standby sessions of chargers whose connections are at other gateways.
type standbyServer struct {
	gateway       *gateway
	socket        *socket.Datagrams
	failureDomain uint64

	requests      requestStack
	requestSignal chan struct{}

	// The fields up to mutex belong to the reader. buffers backs the payloads of frames.
	decoder frame.UplinkDecoder
	buffers [datagramBatchSize][standby.MaxDatagramBytes]byte
	frames  []standbyFrame

	// mutex is taken after a connection's or the gateway's.
	mutex    sync.Mutex
	sessions map[standby.ID]*standbySession
	// unproven has each device's accepted request until a Status follows it, so that
	// repeated requests cost bounded memory and displace no session.
	unproven map[pki.KeyID]*standbySession
}

// standbySession is a connection once its first Status has arrived.
type standbySession struct {
	connection
	server *standbyServer
	peer   pki.Peer
	keys   *standby.Session

	// route is that of the latest valid datagram, because a NAT may change the charger's address. The connection's mutex guards it.
	route socket.Route
}

// listenForStandby opens the UDP port that has the number of the listener's TCP port.
func listenForStandby(g *gateway, listener net.Listener, failureDomain string) (*standbyServer, error) {
	if failureDomain == "" {
		bootID, err := os.ReadFile(kernelBootIDFile)
		if err != nil {
			return nil, fmt.Errorf("--failure-domain is required, since the machine has no identity: %w", err)
		}
		failureDomain = string(bootID)
	}
	address := listener.Addr().(*net.TCPAddr).AddrPort()
	udp, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, fmt.Errorf("--listen also needs its UDP port, for standby sessions: %w", err)
	}
	if err := errors.Join(udp.SetReadBuffer(standbyBufferBytes), udp.SetWriteBuffer(standbyBufferBytes)); err != nil {
		return nil, errors.Join(err, udp.Close())
	}
	datagrams, err := socket.DetachDatagrams(udp)
	if err != nil {
		return nil, err
	}
	if err := g.sockets.AddDatagrams(datagrams); err != nil {
		datagrams.Close()
		return nil, err
	}
	domainHash := sha256.Sum256([]byte(failureDomain))
	return &standbyServer{
		gateway: g, socket: datagrams, failureDomain: binary.BigEndian.Uint64(domainHash[:]), requestSignal: make(chan struct{}, 1),
		unproven: map[pki.KeyID]*standbySession{}, sessions: map[standby.ID]*standbySession{},
	}, nil
}

func (s *standbyServer) newWelcome(secret []byte, peer pki.Peer) (*chargerpb.Welcome, error) {
	ticket, ticketKey, err := sealStandbyTicket(secret, peer, time.Now())
	return &chargerpb.Welcome{FailureDomain: s.failureDomain, Ticket: ticket, TicketKey: ticketKey}, err
}

// readDatagrams reads one batch for handleFramesLocked, and reports whether more may be waiting.
func (s *standbyServer) readDatagrams() (isFull bool) {
	for readCount := 0; readCount < maxDatagramReadCount && len(s.frames) < datagramBatchSize; readCount++ {
		var route socket.Route
		datagram := s.socket.Receive(s.buffers[len(s.frames)][:], &route)
		if datagram == nil {
			return false
		}
		s.gateway.metrics.ignoredDatagrams.Add(float64(s.openDatagram(datagram, route)))
	}
	return true
}

func (s *standbyServer) findSession(id standby.ID) *standbySession {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.sessions[id]
}

// markProven reports whether session was the unproven one of its device.
func (s *standbyServer) markProven(session *standbySession) (wasUnproven bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	deviceID := pki.KeyID(session.peer.DeviceID)
	if wasUnproven = s.unproven[deviceID] == session; wasUnproven {
		delete(s.unproven, deviceID)
	}
	return wasUnproven
}

type standbyFrame struct {
	session *standbySession
	payload []byte
}

// openDatagram queues a request, and adds the frame in a valid data datagram to frames.
func (s *standbyServer) openDatagram(datagram []byte, route socket.Route) (ignoredCount int) {
	kind, id := standby.ParseHeader(datagram)
	if kind == standby.KindRequest {
		defer wait.Notify(s.requestSignal)
		return s.requests.push(standbyRequest{slices.Clone(datagram), route, time.Now()})
	}
	session := s.findSession(id)
	if kind != standby.KindData || session == nil {
		return 1
	}
	payload, err := session.keys.Open(datagram)
	if err != nil {
		return 1
	}
	session.mutex.Lock()
	session.route = route
	session.mutex.Unlock()
	s.frames = append(s.frames, standbyFrame{session, payload})
	return 0
}

func (s *standbyServer) handleFramesLocked() {
	g := s.gateway
	for _, received := range s.frames {
		session := received.session
		uplink, err := s.decoder.Decode(received.payload)
		if err != nil {
			g.router.Close(session.id, routing.ReasonMalformedFrame, err.Error())
			continue
		}
		if uplink.Status != nil && session.transport == nil && s.markProven(session) {
			session.transport = session
			g.addConnectionLocked(&session.connection, session.peer, g.router.ConnectStandby)
		}
		g.router.HandleFrame(session.id, uplink)
	}
	clear(s.frames)
	s.frames = s.frames[:0]
}

func (c *standbySession) writeFrame(downlink *chargerpb.Downlink, buffer []byte) error {
	// A device has given up a session that it replaces. Only a clone would read this Close, and replace the other's session at once.
	if strings.HasPrefix(downlink.Close.GetReason(), routing.ReasonDuplicate.String()) {
		return nil
	}
	datagram, err := c.keys.Seal(buffer, downlink)
	if err == nil {
		err = c.server.socket.Send(datagram, c.route)
	}
	return err
}

func (c *standbySession) Prefetch(depth int) {
	if depth == 0 {
		prefetch.Object(c)
	}
}

func (c *standbySession) close() {
	c.server.mutex.Lock()
	defer c.server.mutex.Unlock()
	delete(c.server.sessions, c.keys.GetID())
}
