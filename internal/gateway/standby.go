package gateway

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
	"golang.org/x/sys/unix"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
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
	// kernelBootIDFile is the same in all containers of a machine, and differs between
	// machines that were cloned from one image. A host name or /etc/machine-id is neither.
	kernelBootIDFile = "/proc/sys/kernel/random/boot_id"
)

// standbyServer serves the standby sessions of chargers whose connections are at other gateways.
type standbyServer struct {
	gateway *gateway
	socket  *net.UDPConn
	// batches wraps socket. ReadBatch and WriteBatch do not depend on the address family.
	batches       *ipv6.PacketConn
	failureDomain uint64
	decoder       frame.UplinkDecoder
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

	// The connection's mutex guards the fields below. They follow the latest valid
	// datagram, because a NAT may change the charger's address.
	address netip.AddrPort
	// localAddress is the control message that names the address to which the charger
	// sends. A NAT would drop an answer from another address of this machine.
	localAddress []byte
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
	err = errors.Join(udp.SetReadBuffer(standbyBufferBytes), udp.SetWriteBuffer(standbyBufferBytes))
	if local := udp.LocalAddr().(*net.UDPAddr).IP; local.IsUnspecified() && local.To4() != nil {
		err = errors.Join(err, ipv4.NewPacketConn(udp).SetControlMessage(ipv4.FlagDst, true))
	} else if local.IsUnspecified() {
		err = errors.Join(err, ipv6.NewPacketConn(udp).SetControlMessage(ipv6.FlagDst, true))
	}
	if err != nil {
		return nil, errors.Join(err, udp.Close())
	}
	domainHash := sha256.Sum256([]byte(failureDomain))
	return &standbyServer{
		gateway: g, socket: udp, batches: ipv6.NewPacketConn(udp), failureDomain: binary.BigEndian.Uint64(domainHash[:]),
		unproven: map[pki.KeyID]*standbySession{}, sessions: map[standby.ID]*standbySession{},
	}, nil
}

func (s *standbyServer) newWelcome(secret []byte, peer pki.Peer) (*chargerpb.Welcome, error) {
	ticket, ticketKey, err := sealStandbyTicket(secret, peer, time.Now())
	return &chargerpb.Welcome{FailureDomain: s.failureDomain, Ticket: ticket, TicketKey: ticketKey}, err
}

// run reads datagrams until ctx ends, and then returns nil.
func (s *standbyServer) run(ctx context.Context) error {
	defer context.AfterFunc(ctx, func() { s.socket.Close() })()
	messages := make([]ipv6.Message, datagramBatchSize)
	for index := range messages {
		messages[index] = ipv6.Message{Buffers: [][]byte{make([]byte, standby.MaxDatagramBytes)}, OOB: ipv6.NewControlMessage(ipv6.FlagDst)}
	}
	var frames []standbyFrame
	w := s.gateway.newWriter()
	for {
		messageCount, err := s.batches.ReadBatch(messages, 0)
		if errors.Is(err, net.ErrClosed) {
			return nil
		} else if err != nil {
			return fmt.Errorf("read standby datagrams: %w", err)
		}
		for index := range messageCount {
			frames = s.openDatagram(&messages[index], frames)
		}
		s.handleFrames(frames, w)
		clear(frames)
		frames = frames[:0]
		if messageCount < datagramBatchSize {
			time.Sleep(minReadInterval)
		}
	}
}

type standbyFrame struct {
	session *standbySession
	payload []byte
}

// openDatagram answers a request, and appends the frame in a valid data datagram to frames.
func (s *standbyServer) openDatagram(message *ipv6.Message, frames []standbyFrame) []standbyFrame {
	datagram := message.Buffers[0][:message.N]
	kind, id := standby.ParseHeader(datagram)
	s.mutex.Lock()
	session := s.sessions[id]
	s.mutex.Unlock()
	err := standby.ErrInvalid
	switch {
	case kind == standby.KindRequest && session == nil:
		err = s.acceptRequest(message)
	case kind == standby.KindData && session != nil:
		var payload []byte
		if payload, err = session.keys.Open(datagram); err == nil {
			session.mutex.Lock()
			session.address = message.Addr.(*net.UDPAddr).AddrPort()
			session.localAddress = append(session.localAddress[:0], message.OOB[:message.NN]...)
			session.mutex.Unlock()
			frames = append(frames, standbyFrame{session, payload})
		}
	}
	if err != nil {
		s.gateway.metrics.ignoredDatagrams.Inc()
	}
	return frames
}

func (s *standbyServer) acceptRequest(message *ipv6.Message) error {
	request, credentials := message.Buffers[0][:message.N], s.gateway.node.Credentials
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
	return s.sendDatagram(answer, message.OOB[:message.NN], message.Addr.(*net.UDPAddr).AddrPort())
}

// sendDatagram drops the datagram if the send buffer is full, and its frame is resent like any
// that is lost. All sessions share the buffer, and a datagram stays in it while ARP has no answer.
func (s *standbyServer) sendDatagram(datagram, localAddress []byte, address netip.AddrPort) error {
	message := ipv6.Message{Buffers: [][]byte{datagram}, OOB: localAddress, Addr: net.UDPAddrFromAddrPort(address)}
	_, err := s.batches.WriteBatch([]ipv6.Message{message}, unix.MSG_DONTWAIT)
	if errors.Is(err, unix.EAGAIN) {
		return nil
	}
	return err
}

func (s *standbyServer) handleFrames(frames []standbyFrame, w *writer) {
	g := s.gateway
	g.mutex.Lock()
	defer w.unlockAndSend()
	for _, received := range frames {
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
}

func (c *standbySession) writeFrame(downlink *chargerpb.Downlink, buffer []byte) error {
	// A device has given up a session that it replaces. Only a clone would read this Close, and replace the other's session at once.
	if strings.HasPrefix(downlink.Close.GetReason(), routing.ReasonDuplicate.String()) {
		return nil
	}
	datagram, err := c.keys.Seal(buffer, downlink)
	if err == nil {
		err = c.server.sendDatagram(datagram, c.localAddress, c.address)
	}
	return err
}

func (c *standbySession) close() {
	c.server.mutex.Lock()
	defer c.server.mutex.Unlock()
	delete(c.server.sessions, c.keys.GetID())
}
