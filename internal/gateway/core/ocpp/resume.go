package ocpp

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/connector"
)

// Some chargers end a transaction at 0 A. OCPP has no conditional start, so a remote start may reach the next vehicle.
// It therefore never has a driver's id tag, only the one that the topology names for it, and such a transaction is stopped.

const (
	// An interrupted transaction has firstResumeDelay to restart by itself once it has current.
	// The delay doubles after each of maxResumeCount remote starts.
	firstResumeDelay = 2 * time.Second
	maxResumeCount   = 5
	// minVehicleChangeDuration excludes models that report Available for a moment while they execute a remote start.
	minVehicleChangeDuration = 3 * time.Second
	// standaloneIDTag applies without a CSMS, unless the topology names another.
	standaloneIDTag = "ampgrant"
	// energyTransferPoint is the member of TxStopPoint that ends a transaction at 0 A.
	energyTransferPoint = "EnergyTransfer"
)

// openResume is a remote start that no transaction has followed yet.
type openResume struct {
	idTag string
	// departedAt is that of the vehicle before the one for which it was sent.
	departedAt time.Time
}

// getResumeIDTag returns "" if no remote start may be sent.
func (s *Session) getResumeIDTag() string {
	if idTag := s.grants.highest.GetOcpp().GetResumeIdTag(); idTag != "" || s.proxy != nil {
		return idTag
	}
	return standaloneIDTag
}

// stepTransactions stops the transactions that do not fit, and resumes those that have current again.
func (s *Session) stepTransactions(now time.Time) {
	for _, o := range s.listOutlets()[1:] {
		hasOutlastedShare := o.hasTriedUnusedShare && o.IsCharging() && o.IsRunning() && s.isDue(now, o.Transaction.StartedAt.Add(connector.MaxEndDelay))
		o.hasTriedUnusedShare = o.hasTriedUnusedShare && !hasOutlastedShare && !o.State.IsVacant()
		s.checkUnconfirmed(now, o)
		if s.mustTerminate(o) {
			s.terminateTransaction(now, o)
		}
		switch {
		case o.IsRunning() && s.admission.refusesTransactions:
			s.stopTransaction(now, o)
		case s.isResumeDue(now, o) && !o.Transaction.Resume.IsQueued:
			s.resumeTransaction(now, o)
		}
	}
	for _, o := range s.listOutlets() {
		s.updateAvailability(now, o)
	}
}

func (s *Session) isResumeDue(now time.Time, o *outlet) bool {
	t, g := &o.Transaction, &s.grants
	switch {
	case !o.AwaitsResume() || o.isDisabled:
	case t.Resume.Count > 0 && s.config.Version == codec.Version201 && s.backlog.isBlocked(): // Its Started event would wait in the charger.
	case s.admission.refusesTransactions || g.refusal == nil && g.pauses.IsPaused(now), g.mayHoldOnlyGuard() && t.Stop.SentAt.IsZero(), s.lacksShare(now, o):
		t.Resume.DueAt, t.Resume.Count = time.Time{}, 0
	case t.Resume.DueAt.IsZero():
		t.Resume.DueAt = now.Add(firstResumeDelay)
		s.timer.Schedule(t.Resume.DueAt)
	default:
		return s.isDue(now, t.Resume.DueAt)
	}
	return false
}

func (s *Session) resumeTransaction(now time.Time, o *outlet) {
	resume, idTag := &o.Transaction.Resume, s.getResumeIDTag()
	switch {
	case resume.Count == maxResumeCount:
		s.station.RecordResumeFailure(now, o.Connector)
		s.isStatusDue = true
	case idTag == "":
		// Nothing is sent, so a longer delay would only keep the current from other vehicles.
		resume.Count, resume.DueAt, resume.Outcome = resume.Count+1, now.Add(firstResumeDelay), "the topology names no resume_id_tag"
		s.timer.Schedule(resume.DueAt)
	default:
		resume.IsQueued = true
		s.queueCall(s.newResumeCall(o, idTag))
	}
}

// newResumeCall decides again when the call is sent. The CSMS authorizes its transaction like any other.
func (s *Session) newResumeCall(o *outlet, idTag string) *call {
	resume, start := &o.Transaction.Resume, &call{Call: s.config.Version.NewRemoteStart(o.ID, idTag)}
	start.prepare = func(now time.Time) bool {
		isNeeded := resume.IsQueued && s.isResumeDue(now, o)
		if resume.IsQueued = false; isNeeded {
			o.hasTriedUnusedShare = s.isTooLowWith(now, o, true)
			o.openResume = &openResume{idTag, o.GetDepartureTime()}
			resume.Count++
			resume.DueAt = now.Add(firstResumeDelay << resume.Count)
			s.timer.Schedule(resume.DueAt)
		}
		return isNeeded
	}
	start.handleReply = func(_ time.Time, reply codec.Frame) {
		if !start.sentAt.IsZero() {
			resume.Outcome = fmt.Sprintf("%s under the resume_id_tag: %s", start.Action, reply.GetStatus())
		}
	}
	return start
}

// matchResume takes a message of the transaction at c, which may be the effect of a remote start.
func (s *Session) matchResume(c *connector.Connector, message connector.Message) {
	o := s.getOutlet(c.ID)
	if o.openResume == nil || message.GetIDTag() == "" {
		return
	}
	departedAt := c.GetDepartureTime()
	hasChangedVehicle := !departedAt.Equal(o.openResume.departedAt) && message.OccurredAt.Sub(departedAt) >= minVehicleChangeDuration
	c.Transaction.Resume.IsMisdirected = s.proxy != nil && hasChangedVehicle && strings.EqualFold(message.GetIDTag(), o.openResume.idTag)
	o.openResume = nil
}

// retryFailedResumes follows a new id tag, which may succeed where the previous one has failed.
func (s *Session) retryFailedResumes(now time.Time) {
	for c := range s.station.All() {
		s.station.RetryResume(now, c)
	}
}

// findResumeFault names a vehicle that could not be resumed, or returns "".
func (s *Session) findResumeFault() string {
	for c := range s.station.All() {
		if t := &c.Transaction; t.Phase == connector.PhaseResumeFailed {
			return fmt.Sprintf("has ended the transaction at connector %d for lack of current and does not restart it (%s), so the vehicle must be plugged in again", c.ID, t.Resume.Outcome)
		}
	}
	return ""
}

// keepTransactionsAtZero removes EnergyTransfer from TxStopPoint. OCPP 1.6 has no such setting, so only the topology can vouch for a model.
func (s *Session) keepTransactionsAtZero(mayWrite bool) {
	recordResult := func(isKept bool) {
		needsIDTag := !isKept && s.proxy != nil
		s.needsResumeIDTag, s.isStatusDue = needsIDTag, s.isStatusDue || needsIDTag != s.needsResumeIDTag
	}
	if s.config.Version == codec.Version16 {
		recordResult(false)
		return
	}
	s.queueCall(s.newSettingRead(codec.SettingStopPoint, func(_ time.Time, value string, _ codec.Frame) {
		points := strings.FieldsFunc(value, func(r rune) bool { return r == ',' || r == ' ' })
		otherPoints := slices.DeleteFunc(slices.Clone(points), func(point string) bool { return strings.EqualFold(point, energyTransferPoint) })
		switch {
		case len(otherPoints) == len(points) || !mayWrite:
			recordResult(len(points) > 0 && len(otherPoints) == len(points))
		default:
			// A transaction must still end when its vehicle leaves, or its driver ends it.
			for _, point := range []string{"EVConnected", "Authorized"} {
				if !slices.Contains(otherPoints, point) && !slices.Contains(otherPoints, "PowerPathClosed") {
					otherPoints = append(otherPoints, point)
				}
			}
			s.queueCall(s.newSettingWrite(codec.SettingStopPoint, strings.Join(otherPoints, ","), func(status string) {
				if status == "Accepted" {
					s.keepTransactionsAtZero(false) // Some models accept a value and keep another.
				} else {
					recordResult(false)
				}
			}))
		}
	}))
}
