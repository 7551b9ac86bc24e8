package sessionlog

import (
	"slices"

	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// The record store takes what a connector's register has risen between two sessions for energy that was not reported.
// So a session gets its start register only once that is certain, and only if no other connector raises the register.

// recordStartRegister gives the session of r its start register, unless it has one.
func (l *Log) recordStartRegister(r *record) {
	t := &r.transaction
	if r.session == nil || r.session.StartRegisterWh != nil {
		return
	}
	// A late Transaction.Begin may still lower the start, and a sample may replace one of 0.
	registerWh := t.register.GetStartWh()
	if registerWh == nil || r.isRunning() && (!t.register.HasStart() || *registerWh == 0) {
		return
	}
	startWh := *registerWh - t.earlierEnergyWh
	_, previousEndWh, hasPrevious := getRegisterRange(r.getLastEnded())
	l.sharesMeter = l.sharesMeter || hasPrevious && slices.ContainsFunc(l.records, func(other *record) bool {
		otherStartWh, otherEndWh, isKnown := getRegisterRange(other.getLatestSession())
		return other != r && isKnown && previousEndWh <= otherStartWh && otherStartWh < otherEndWh && otherEndWh <= startWh
	})
	if !l.sharesMeter {
		r.session.StartRegisterWh = &startWh
	}
}

// getLatestSession returns nil if there is none.
func (r *record) getLatestSession() *chargerpb.Session {
	if r.session != nil {
		return r.session
	}
	return r.getLastEnded()
}

// getRegisterRange takes a session that may be nil.
func getRegisterRange(session *chargerpb.Session) (startWh, endWh int64, isKnown bool) {
	if session == nil || session.StartRegisterWh == nil {
		return 0, 0, false
	}
	return *session.StartRegisterWh, *session.StartRegisterWh + session.EnergyWh, true
}
