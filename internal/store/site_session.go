package store

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// A site node's session differs from a controller's. Its silence ends no epoch (D1), its lag throttles no
// writer, and it may change only its own depot, at a bounded rate (D12).

const (
	maxLockIDBytes = 64
	// A site may send siteBytesPerSecond. A burst holds four writes of the largest depot.
	siteBytesPerSecond = 512 << 10
	siteBurstBytes     = 16 << 20
	// These stand for a request's ReadIndex round or log entry, and for a registration, which may start an epoch.
	siteRequestOverheadBytes = 1 << 10
	siteOpeningOverheadBytes = siteBytesPerSecond / 2
)

// siteContact is what a term knows of the sites of one depot.
type siteContact struct {
	limiter *rate.Limiter
	// siteContactTable.mutex guards the rest. session is nil unless one is open.
	session     *session
	lockID      []byte
	requestedAt time.Time
	// ownerHeardAt is the latest requestedAt of the owner in the delegation with epoch.
	epoch        uint64
	ownerHeardAt time.Time
}

// siteContactTable holds the contacts by depot id.
type siteContactTable struct {
	mutex    sync.Mutex
	contacts map[string]*siteContact
}

func (t *siteContactTable) getContactLocked(depotID string) *siteContact {
	if t.contacts == nil {
		t.contacts = map[string]*siteContact{}
	}
	if t.contacts[depotID] == nil {
		t.contacts[depotID] = &siteContact{limiter: rate.NewLimiter(siteBytesPerSecond, siteBurstBytes)}
	}
	return t.contacts[depotID]
}

// recordOpening precedes a session's first request. The machine that holds the delegation displaces a spare that connected during its outage.
func (t *siteContactTable) recordOpening(sender *session, lockID []byte, holdsDelegation bool, now time.Time) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	contact := t.getContactLocked(sender.peer.DepotID)
	if holdsDelegation && !bytes.Equal(contact.lockID, lockID) {
		contact.session = nil
	}
	err := contact.recordSender(sender, now)
	if err == nil {
		contact.lockID = lockID
	}
	return err
}

func (t *siteContactTable) recordRequest(sender *session, now time.Time) (*rate.Limiter, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	contact := t.getContactLocked(sender.peer.DepotID)
	return contact.limiter, contact.recordSender(sender, now)
}

// recordSender fails while another process serves the depot, since the two would replace each other's registration in turn.
func (c *siteContact) recordSender(sender *session, now time.Time) error {
	if other := c.session; other != nil && other.id != sender.id {
		if other.ctx.Err() == nil && now.Sub(c.requestedAt) < wire.SiteSilenceTimeout {
			return status.Errorf(codes.AlreadyExists, "another process is running as %q, a site of the depot %q", other.id.Name, sender.peer.DepotID)
		}
		c.lockID = nil
	}
	c.session, c.requestedAt = sender, now
	return nil
}

// paceSite waits until the site may send sizeBytes.
func (s *session) paceSite(sizeBytes int) error {
	limiter, err := s.term.siteContacts.recordRequest(s, time.Now())
	if err != nil {
		return err
	}
	if sizeBytes > siteBurstBytes {
		return status.Errorf(codes.ResourceExhausted, "the request has %d bytes; the limit for a site is %d", sizeBytes, siteBurstBytes)
	}
	return limiter.WaitN(s.ctx, sizeBytes)
}

// admitSite completes a site's registration from its certificate, and waits until that may be proposed.
func (s *session) admitSite(open *wire.SessionOpen, registration *wire.ControllerCommand) error {
	lockID := open.Site.GetLockId()
	if len(lockID) == 0 || len(lockID) > maxLockIDBytes {
		return status.Errorf(codes.InvalidArgument, "open.site.lock_id has %d bytes, expected 1 to %d", len(lockID), maxLockIDBytes)
	}
	registration.Address, registration.Site = "", &wire.Site{DepotId: s.peer.DepotID, LockId: lockID}
	holdsDelegation := readState(s.term.machine, func(current *state.State) bool { return current.HoldsDelegation(s.peer.DepotID, lockID) })
	if err := s.term.siteContacts.recordOpening(s, lockID, holdsDelegation, time.Now()); err != nil {
		return err
	}
	if err := s.paceSite(siteOpeningOverheadBytes); err != nil {
		return err
	}
	for !s.term.isClockVerified() || !s.term.canAssignDepots() {
		if wait.Sleep(s.ctx, timerInterval) != nil {
			return context.Cause(s.ctx)
		}
	}
	return nil
}

// admitSiteRequest replaces a controller's liveness and lag checks.
func (s *session) admitSiteRequest(request *wire.SessionRequest) error {
	for _, write := range request.Writes {
		if write.DepotId != s.peer.DepotID {
			return denyOtherDepot(s.peer, write.DepotId)
		}
	}
	if len(request.Writes) > 0 {
		// The epoch of a central owner is easy to guess.
		epoch := readState(s.term.machine, func(current *state.State) uint64 { return current.GetDelegationEpoch(s.peer.DepotID) })
		request.Writes = slices.DeleteFunc(request.Writes, func(write *wire.DepotWrite) bool { return epoch == 0 || write.Epoch != epoch })
	}
	for _, witness := range request.Witnesses {
		if witness.DepotId != s.peer.DepotID {
			return denyOtherDepot(s.peer, witness.DepotId)
		}
	}
	request.HandOver = false
	s.confirmationsMutex.Lock()
	s.confirmations = nil // checkLag then finds none.
	s.confirmationsMutex.Unlock()
	return s.paceSite(siteRequestOverheadBytes + request.SizeVT())
}

func (s *session) isSite() bool {
	return s.peer.Role == pki.RoleSite
}
