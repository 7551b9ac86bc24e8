package ocpp

import (
	"fmt"
	"time"
)

// A gateway can fail at any time. So before a call or a reply whose effect only the handover would
// show to the next connection, the session waits until the owner has written that handover to the store.

// storageReportPeriod is how often a request is repeated, because the receipt may be lost.
const storageReportPeriod = time.Second

// storageState has the storage_request and the storage_receipt of one connection.
type storageState struct {
	request, receipt uint64
	reportAt         time.Time
}

// awaitStorage reports whether the store has the handover as of the end of the first Step
// that passed this request. That is 0 at first, and the caller resets it after a change.
func (s *Session) awaitStorage(now time.Time, request *uint64) (isStored bool) {
	if *request == 0 {
		s.storage.request++
		*request, s.storage.reportAt = s.storage.request, now
	}
	return s.storage.receipt >= *request
}

func (s *Session) stepStorage(now time.Time) {
	if s.getStorageRequest() != 0 && s.isDue(now, s.storage.reportAt) {
		s.storage.reportAt, s.isStatusDue = now.Add(storageReportPeriod), true
		s.timer.Schedule(s.storage.reportAt)
	}
}

// getStorageRequest returns 0 before the first grant, because there is no handover yet.
func (s *Session) getStorageRequest() uint64 {
	if s.grants.encoding == nil || s.storage.receipt >= s.storage.request {
		return 0
	}
	return s.storage.request
}

// mayRiskGuard reports whether a call that may delete the guard can be sent. Unless the store
// knows of that call, a later connection could write the lease first, and so delete the last profile (O6).
func (s *Session) mayRiskGuard(now time.Time) bool {
	g := &s.grants
	if !g.highest.Ocpp.RequiresGuard {
		return true
	}
	if g.guardStorageRequest == 0 {
		g.isGuardUnconfirmed, g.guardMarkedAt = true, now
	}
	return s.awaitStorage(now, &g.guardStorageRequest) || g.highest.Ocpp.IsDelegated
}

// awaitsGuardStorage holds back a grant that the guard must precede. An owner
// may ignore this connection's handover as outdated, so a long wait ends the connection.
func (s *Session) awaitsGuardStorage(now time.Time) bool {
	g := &s.grants
	if g.unsent == nil || !g.mayLackGuard() || s.mayRiskGuard(now) {
		return false
	}
	if s.isDue(now, g.guardMarkedAt.Add(InitialReplyTimeout)) {
		s.output.Failure = fmt.Errorf("the store has not confirmed the handover within %v", InitialReplyTimeout)
	}
	return true
}
