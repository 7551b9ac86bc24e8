package ocpp

import (
	"cmp"
	"fmt"
	"strconv"
	"time"

	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	setProfileAction   = "SetChargingProfile"
	clearProfileAction = "ClearChargingProfile"
	// idBase is that of the numbers in message ids.
	idBase = 36
)

// grantState follows the grants on one connection.
type grantState struct {
	// highest is the grant with the highest (epoch, sequence) so far. unsent is that
	// one or nil, and accepted is the last one that the charger has accepted.
	highest, unsent, accepted *chargerpb.Grant
	// encoding is that of highest.
	encoding *chargerpb.OcppEncoding
	refusal  *chargerpb.OcppRefusal
	setup    setupState
	// hasClearedLeaseLevel is set once a setup has removed a profile that kept the lease out.
	hasClearedLeaseLevel bool
}

// HandleGrant queues a grant from the depot's owner, and retains it. It replaces an
// unsent one. A grant for another connection, or out of order, is discarded (O1).
func (s *Session) HandleGrant(now time.Time, grant *chargerpb.Grant) {
	g := &s.grants
	if grant.BootId != s.config.ConnectionID || grant.Ocpp.GetEncoding() == nil {
		return
	}
	order := cmp.Or(cmp.Compare(grant.Epoch, g.highest.GetEpoch()), cmp.Compare(grant.Sequence, g.highest.GetSequence()))
	if order == 0 && s.outstanding == nil {
		// The owner repeats a grant to learn whether the charger is alive. A reading shows that without a write.
		s.clock.readingDueAt = now
	}
	if order <= 0 {
		return
	}
	previous := g.encoding
	g.highest, g.unsent, g.encoding = grant, grant, grant.Ocpp.Encoding
	s.advanceReading(now)
	if previous == nil {
		s.requestStationState()
	} else if previous.UsesTransactionDefault != g.encoding.UsesTransactionDefault {
		g.setup = setupNotStarted
	}
}

// takeGrantCall returns the call for the unsent grant. Its message id names the
// grant, so that a charger's log can be matched with the controller's.
func (s *Session) takeGrantCall() *call {
	grant := s.grants.unsent
	s.grants.unsent = nil
	return &call{
		action:  setProfileAction,
		payload: newLeaseProfile(grant).Encode(s.config.Version, grant.Ocpp.Encoding),
		idPrefix: strconv.FormatUint(grant.Epoch, idBase) + "." + strconv.FormatUint(grant.Sequence, idBase) + "." +
			strconv.FormatUint(grant.RuleVersion, idBase),
		handleReply: func(_ time.Time, reply Frame) { s.handleGrantReply(grant, reply) },
	}
}

// handleGrantReply takes only Accepted for an acknowledgement (O2).
func (s *Session) handleGrantReply(grant *chargerpb.Grant, reply Frame) {
	g := &s.grants
	switch {
	case reply.IsAccepted():
		g.accepted, g.refusal, s.isStatusDue = grant, nil, true
		if grant.Ocpp.IsSetup && g.setup == setupNotStarted {
			s.startSetup(grant)
		}
	case grant.Ocpp.IsSetup && g.setup == setupNotStarted && !g.hasClearedLeaseLevel && !isUnsupported(reply):
		// Some models reject a profile for a level that a foreign one holds.
		g.hasClearedLeaseLevel = true
		s.queueClear(grant, clearCriteria{purpose: getPurpose(s.config.Version, grant.Ocpp.Encoding), level: new(int32(leaseLevel))}, func() {
			if g.highest == grant {
				g.unsent = grant
			}
		})
	default:
		s.recordRefusal(grant, setProfileAction, reply)
	}
}

func (s *Session) recordRefusal(grant *chargerpb.Grant, action string, reply Frame) {
	s.isStatusDue = true
	s.grants.refusal = &chargerpb.OcppRefusal{
		Epoch:         grant.Epoch,
		Sequence:      grant.Sequence,
		IsUnsupported: isUnsupported(reply),
		Description:   fmt.Sprintf("%s: %s", action, reply.GetStatus()),
	}
}

func isUnsupported(reply Frame) bool {
	status := reply.GetStatus()
	return status == "NotSupported" || status == "NotImplemented"
}
