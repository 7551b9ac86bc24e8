package ocpp

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// A transaction whose id tag may not pay for it is stopped for good. The reason is in the
// charger's billing queue or in the handover, so each connection sends that stop until it has worked.

const (
	// The delay before the next stop doubles maxTerminationDoublings times.
	firstTerminationDelay   = 15 * time.Second
	maxTerminationDoublings = 4
)

func (s *Session) mustTerminate(o *outlet) bool {
	return o.Transaction.ID != "" && s.proxy != nil && (o.IsMisdirected() || s.proxy.IsRefused(o.Transaction.ID)) && !s.holdsStartReply(o)
}

// terminateTransaction also prevents the resume of a transaction that has already ended.
func (s *Session) terminateTransaction(now time.Time, o *outlet) {
	t, termination := &o.Transaction, &o.Transaction.Termination
	phase, transactionID := t.Phase, t.ID
	s.station.Terminate(now, o.Connector)
	s.isStatusDue = s.isStatusDue || t.Phase != phase
	// With TxStopPoint=EVConnected, a stopped transaction lasts until the vehicle leaves.
	if !o.IsRunning() || termination.IsAccepted && !o.IsCharging() || termination.StopCount > 0 && !s.isDue(now, termination.DueAt) {
		return
	}
	termination.DueAt = now.Add(firstTerminationDelay << min(termination.StopCount, maxTerminationDoublings))
	termination.StopCount++
	s.timer.Schedule(termination.DueAt)
	s.calls.urgent = append(s.calls.urgent, &call{Call: s.config.Version.NewRemoteStop(transactionID), handleReply: func(_ time.Time, reply codec.Frame) {
		if t.ID == transactionID {
			termination.IsAccepted = reply.IsAccepted()
		}
	}})
}
