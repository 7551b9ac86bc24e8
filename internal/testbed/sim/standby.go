package sim

import (
	"errors"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/socket"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
	"github.com/veltra-depots/ampgrant/pkg/standby"
)

// datagramBufferBytes holds a frame for each charger of a socket.
const datagramBufferBytes = 4 << 20

// datagramSocket carries the standby sessions of many devices, as a NAT would. A socket for
// each would halve the chargers that fit in the limit of open files.
type datagramSocket struct {
	fleet *fleet
	udp   *socket.Datagrams
	// buffer belongs to the reader.
	buffer [standby.MaxDatagramBytes]byte

	// mutex is taken after a device's.
	mutex       sync.Mutex
	devicesByID map[standby.ID]*device
}

// standbyState is a device's side of its standby session.
type standbyState struct {
	socket            *datagramSocket
	ticket, ticketKey []byte
	// request is the latest one until it is accepted, and session the latest accepted one.
	request, session standbyPeer
	// requestKey is the ticketKey of request. A new connection's Welcome may replace ticketKey before the answer arrives.
	requestKey []byte
	// keys is nil without a session.
	keys *standby.Session
	// hasAnswered is set if the session has delivered a frame since the connection was lost.
	hasAnswered bool
}

type standbyPeer struct {
	id      standby.ID
	gateway *gateway
}

func newDatagramSocket(f *fleet) (*datagramSocket, error) {
	udp, err := f.config.Node.ListenUDP()
	if err != nil {
		return nil, err
	}
	if err := udp.SetReadBuffer(datagramBufferBytes); err != nil {
		return nil, errors.Join(err, udp.Close())
	}
	detached, err := socket.DetachDatagrams(udp)
	return &datagramSocket{fleet: f, udp: detached, devicesByID: map[standby.ID]*device{}}, err
}

// readDatagrams reads up to maxCount, and reports whether it has reached that count.
func (s *datagramSocket) readDatagrams(maxCount int) (isFull bool) {
	for range maxCount {
		datagram := s.udp.Receive(s.buffer[:], &socket.Route{})
		if datagram == nil {
			return false
		}
		s.fleet.linkBytes.Add(int64(len(datagram)))
		_, id := standby.ParseHeader(datagram)
		s.mutex.Lock()
		d := s.devicesByID[id]
		s.mutex.Unlock()
		if d != nil {
			d.update(func(now time.Time) { d.receiveDatagramLocked(now, datagram) })
		}
	}
	return true
}

// replaceID directs the datagrams of added to d instead of those of removed. Either may be zero.
func (s *datagramSocket) replaceID(removed, added standby.ID, d *device) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	delete(s.devicesByID, removed)
	if added != (standby.ID{}) {
		s.devicesByID[added] = d
	}
}

// writeDatagram treats an error as loss.
func (s *datagramSocket) writeDatagram(datagram []byte, address netip.AddrPort) {
	if address.IsValid() && s.udp.Send(datagram, socket.NewRoute(address)) == nil {
		s.fleet.linkBytes.Add(int64(len(datagram)))
	}
}

func (d *device) requestStandbyLocked(now time.Time, target *gateway) {
	id, request := standby.NewRequest(d.standby.ticket, d.standby.ticketKey)
	d.standby.socket.replaceID(d.standby.request.id, id, d)
	d.standby.request, d.standby.requestKey = standbyPeer{id, target}, d.standby.ticketKey
	d.uplink.sendUnimpaired(now, contentRequest, request, d.random)
}

func (d *device) writeRequestLocked(request []byte) {
	if _, id := standby.ParseHeader(request); id == d.standby.request.id {
		d.standby.socket.writeDatagram(request, d.standby.request.gateway.getDatagramAddress())
	}
}

// writeStandbyLocked seals a message only when it leaves, because the link may reorder
// and duplicate what is before it.
func (d *device) writeStandbyLocked(message *chargerpb.Uplink) {
	if d.standby.keys == nil {
		return
	}
	var err error
	if d.frameBuffer, err = d.standby.keys.Seal(d.frameBuffer, message); err == nil {
		d.standby.socket.writeDatagram(d.frameBuffer, d.standby.session.gateway.getDatagramAddress())
	}
}

func (d *device) receiveDatagramLocked(now time.Time, datagram []byte) {
	switch kind, id := standby.ParseHeader(datagram); {
	case kind == standby.KindAccept:
		d.downlink.sendUnimpaired(now, contentRequest, datagram, d.random)
	case d.standby.keys != nil && id == d.standby.session.id:
		payload, err := d.standby.keys.Open(datagram)
		if err != nil {
			return
		}
		message, err := d.decoder.Decode(payload)
		switch {
		case err != nil:
		case message.Grant != nil || message.Fence != nil:
			d.receiveOwnerFrameLocked(now, charger.PathStandby, payload, message)
		default:
			d.downlink.sendUnimpaired(now, contentStandby, payload, d.random)
		}
	}
}

func (d *device) handleAcceptLocked(now time.Time, answer []byte) {
	if _, id := standby.ParseHeader(answer); id != d.standby.request.id {
		return
	}
	keys, payload, err := standby.OpenAccept(answer, d.standby.requestKey)
	if err != nil {
		return
	}
	message, err := d.decoder.Decode(payload)
	if err != nil {
		return
	}
	d.closeStandbyLocked()
	d.standby.keys, d.standby.session, d.standby.request = keys, d.standby.request, standbyPeer{}
	d.paths.HandleAccept(d.clock.getReading(now), message.Welcome)
	d.performActionsLocked(now, d.logic.RequestStatus(d.clock.getReading(now)))
}

func (d *device) closeStandbyLocked() {
	d.standby.socket.replaceID(d.standby.session.id, standby.ID{}, nil)
	d.standby.keys, d.standby.session, d.standby.hasAnswered = nil, standbyPeer{}, false
}

func (d *device) keepTicketLocked(welcome *chargerpb.Welcome) {
	d.standby.ticket, d.standby.ticketKey = slices.Clone(welcome.Ticket), slices.Clone(welcome.TicketKey)
}

// forgetStandbyLocked drops the session, the request and the ticket.
func (d *device) forgetStandbyLocked() {
	d.closeStandbyLocked()
	d.standby.socket.replaceID(d.standby.request.id, standby.ID{}, nil)
	d.standby = standbyState{socket: d.standby.socket}
}
