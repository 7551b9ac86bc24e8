package gateway

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/socket"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
	"github.com/veltra-depots/ampgrant/pkg/standby"
)

const (
	// maxRequestAge is the time after which a charger on a fast link has replaced its request.
	maxRequestAge = time.Second
	// maxWaitingRequestCount requests take about that long.
	maxWaitingRequestCount = 1 << 14
)

type standbyRequest struct {
	datagram   []byte
	route      socket.Route
	receivedAt time.Time
}

// requestStack holds the requests for standby sessions, each of which costs as much as 20 reads. The newest is
// next, because a charger ignores a late answer: a saturated FIFO queue would open no session at all.
// It is safe for concurrent use.
type requestStack struct {
	mutex    sync.Mutex
	requests []standbyRequest
}

// push returns the number of old requests that it has discarded.
func (s *requestStack) push(request standbyRequest) (discardedCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.requests) == maxWaitingRequestCount {
		discardedCount = maxWaitingRequestCount / 2
		s.requests = slices.Delete(s.requests, 0, discardedCount)
	}
	s.requests = append(s.requests, request)
	return discardedCount
}

// pop returns a request without a datagram if none is left that is recent at now.
func (s *requestStack) pop(now time.Time) (request standbyRequest, discardedCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	lastIndex := len(s.requests) - 1
	if lastIndex < 0 || now.Sub(s.requests[lastIndex].receivedAt) > maxRequestAge {
		s.requests = nil
		return standbyRequest{}, lastIndex + 1
	}
	request, s.requests = s.requests[lastIndex], s.requests[:lastIndex]
	return request, 0
}

// serveRequests answers requests until ctx ends.
func (s *standbyServer) serveRequests(ctx context.Context) {
	for ctx.Err() == nil {
		request, discardedCount := s.requests.pop(time.Now())
		if request.datagram != nil && s.acceptRequest(request.datagram, request.route) != nil {
			discardedCount++
		}
		s.gateway.metrics.ignoredDatagrams.Add(float64(discardedCount))
		if s.gateway.backlog.standbyRequests.report(request.datagram != nil); request.datagram == nil {
			select {
			case <-s.requestSignal:
			case <-ctx.Done():
			}
		}
	}
}

func (s *standbyServer) acceptRequest(request []byte, route socket.Route) error {
	if _, id := standby.ParseHeader(request); s.findSession(id) != nil {
		return standby.ErrInvalid
	}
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
	s.mutex.Lock()
	if previous := s.unproven[pki.KeyID(peer.DeviceID)]; previous != nil {
		delete(s.sessions, previous.keys.GetID())
	}
	s.unproven[pki.KeyID(peer.DeviceID)], s.sessions[session.keys.GetID()] = session, session
	s.mutex.Unlock()
	return s.socket.Send(answer, route)
}
