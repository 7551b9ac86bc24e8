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

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
	"github.com/veltra-depots/ampgrant/internal/gateway/polled"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
	"github.com/veltra-depots/ampgrant/pkg/frame"
	"github.com/veltra-depots/ampgrant/pkg/standby"
)

const (
	// standbyBufferBytes holds a frame from or to each of 10,000 chargers. The kernel
	// lowers it to net.core.rmem_max or wmem_max; a datagram that is dropped is resent.
	standbyBufferBytes = 8 << 20
	datagramBatchSize  = 64
	// kernelBootIDFile is the same in all containers of a machine, and differs between
	// machines that were cloned from one image. A host name or /etc/machine-id is neither.
	kernelBootIDFile = "/proc/sys/kernel/random/boot_id"
)

// standbyServer serves the standby sessions of chargers whose connections are at other gateways.
type standbyServer struct {
	gateway       *gateway
	socket        *polled.DatagramSocket
	failureDomain uint64

	// The fields up to mutex belong to the reader.
	decoder frame.UplinkDecoder
	// buffer has room for one batch of datagrams, and backs the payloads of frames.
	buffer []byte
	frames []standbyFrame
	// unproven has each device's accepted request until a Status follows it, so that
	// repeated requests cost bounded memory and displace no session.
	unproven map[pki.KeyID]*standbySession

	// mutex is taken after a connection's.
	mutex    sync.Mutex
	sessions map[standby.ID]*standbySession
}

// standbySession is a connection once its first Status has arrived.
type standbySession struct {
	connection
	server *standbyServer
	peer   pki.Peer
	keys   *standby.Session

	// route is that of the latest valid datagram, because a NAT may change the charger's address. The connection's mutex guards it.
	route polled.Route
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
	datagrams, err := g.sockets.AddDatagramSocket(udp)
	if err != nil {
		return nil, err
	}
	domainHash := sha256.Sum256([]byte(failureDomain))
	return &standbyServer{
		gateway: g, socket: datagrams, failureDomain: binary.BigEndian.Uint64(domainHash[:]), buffer: make([]byte, datagramBatchSize*standby.MaxDatagramBytes),
		unproven: map[pki.KeyID]*standbySession{}, sessions: map[standby.ID]*standbySession{},
	}, nil
}

func (s *standbyServer) newWelcome(secret []byte, peer pki.Peer) (*chargerpb.Welcome, error) {
	ticket, ticketKey, err := sealStandbyTicket(secret, peer, time.Now())
	return &chargerpb.Welcome{FailureDomain: s.failureDomain, Ticket: ticket, TicketKey: ticketKey}, err
}

// readDatagrams reads one batch for handleFramesLocked, and reports whether more may be waiting.
func (s *standbyServer) readDatagrams() (isFull bool) {
	for buffer := range slices.Chunk(s.buffer, standby.MaxDatagramBytes) {
		var route polled.Route
		datagram := s.socket.Receive(buffer, &route)
		if datagram == nil {
			return false
		}
		if s.openDatagram(datagram, route) != nil {
			s.gateway.metrics.ignoredDatagrams.Inc()
		}
	}
	return true
}

type standbyFrame struct {
	session *standbySession
	payload []byte
}

// openDatagram answers a request, and adds the frame in a valid data datagram to frames.
func (s *standbyServer) openDatagram(datagram []byte, route polled.Route) error {
	kind, id := standby.ParseHeader(datagram)
	s.mutex.Lock()
	session := s.sessions[id]
	s.mutex.Unlock()
	if kind == standby.KindRequest && session == nil {
		return s.acceptRequest(datagram, route)
	} else if kind != standby.KindData || session == nil {
		return standby.ErrInvalid
	}
	payload, err := session.keys.Open(datagram)
	if err == nil {
		session.mutex.Lock()
		session.route = route
		session.mutex.Unlock()
		s.frames = append(s.frames, standbyFrame{session, payload})
	}
	return err
}

func (s *standbyServer) acceptRequest(request []byte, route polled.Route) error {
	credentials := s.gateway.node.Credentials
	ticket, now, epoch := standby.GetTicket(request), time.Now(), s.gateway.getTrustEpoch()
	peer, ticketKey, err := openStandbyTicket(s.gateway.ticketSalt.Load().selectStandbySecret(credentials, ticket, now), ticket, now)
	if err != nil {
		return err
	}
	if err := errors.Join(credentials.CheckPeer(peer), s.gateway.checkRelaying()); err != nil {
		return err
	}
	session := &standbySession{server: s, peer: peer}
	session.authentication = authentication{epoch: epoch, isByTicket: true}
	var answer []byte
	session.keys, answer, err = standby.AcceptRequest(request, ticketKey, &chargerpb.Downlink{Welcome: &chargerpb.Welcome{FailureDomain: s.failureDomain}})
	if err != nil {
		return err
	}
	if previous := s.unproven[pki.KeyID(peer.DeviceID)]; previous != nil {
		previous.close()
	}
	s.unproven[pki.KeyID(peer.DeviceID)] = session
	s.mutex.Lock()
	s.sessions[session.keys.GetID()] = session
	s.mutex.Unlock()
	return s.socket.Send(answer, route)
}

func (s *standbyServer) handleFramesLocked() {
	g := s.gateway
	for _, received := range s.frames {
		session, deviceID := received.session, pki.KeyID(received.session.peer.DeviceID)
		uplink, err := s.decoder.Decode(received.payload)
		if err != nil {
			g.router.Close(session.id, routing.ReasonMalformedFrame, err.Error())
			continue
		}
		if uplink.Status != nil && s.unproven[deviceID] == session {
			delete(s.unproven, deviceID)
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

func (c *standbySession) close() {
	c.server.mutex.Lock()
	defer c.server.mutex.Unlock()
	delete(c.server.sessions, c.keys.GetID())
}
