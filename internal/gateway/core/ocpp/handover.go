package ocpp

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// buildHandover returns what the charger's next connection must know, or nil before the first grant.
func (s *Session) buildHandover(now time.Time) *chargerpb.OcppHandover {
	if s.grants.encoding == nil {
		return nil
	}
	handover := &chargerpb.OcppHandover{BillingRisk: s.outage.observedRisk, HasBacklog: s.outage.failedRequest != nil, MayBePaused: s.grants.mayBePaused}
	handover.GuardFailure, handover.IsGuardUnconfirmed = s.grants.guardFailure, s.grants.isGuardUnconfirmed
	if !s.grants.pauseStart.IsZero() {
		handover.PauseStart = s.grants.pauseStart.Unix()
	}
	for id := range s.station.outlets {
		if o := &s.station.outlets[id]; o.isDisabled && !o.isDisabledByUpstream {
			handover.DisabledOutletIds = append(handover.DisabledOutletIds, int32(id))
		}
	}
	for id := 1; id < len(s.station.outlets); id++ {
		if mask := s.station.outlets[id].occupiedMask; mask > firstConnectorBit {
			handover.OccupiedConnectors = append(handover.OccupiedConnectors, &chargerpb.OcppConnectors{OutletId: int32(id), Mask: mask})
		}
		t := &s.station.outlets[id].transaction
		if t.state != transactionInterrupted && t.state != transactionRunning {
			if t.isVetoed {
				handover.VetoedOutletIds = append(handover.VetoedOutletIds, int32(id))
			}
			// In OCPP 2.0.1 that list only prevents an offer, which a vehicle that has not finished must not lose.
			awaitsCurrent := s.config.Version == codec.Version201 && s.station.outlets[id].demand > demandNone && t.offer == (offer{})
			if t.isVetoed && (t.hasVehicleLeft || awaitsCurrent) {
				handover.VacatedOutletIds = append(handover.VacatedOutletIds, int32(id))
			}
			continue
		}
		known := &chargerpb.OcppTransaction{
			OutletId: int32(id), TransactionId: t.id, IsVetoed: t.isVetoed,
			IsStopping: !t.isVetoed && (s.admission.refusesTransactions || t.followsOwnStop(cmp.Or(t.endedAt, now))),
		}
		// No message on a later connection could show that the vehicle of an ended transaction is still there.
		if s.config.Proxy != nil && t.state == transactionRunning && !t.isVetoed && t.id != "" && t.id == t.driver.transactionID {
			known.IdToken, known.IsTokenBound = t.driver.idToken, true
		}
		if known.IdToken == "" && t.state == transactionRunning && !t.isVetoed {
			known.IdToken, known.IsTokenBound = t.driver.unboundToken, false
		}
		if t.state == transactionRunning {
			known.StartWh = s.station.outlets[id].getStartWh()
			handover.Running = append(handover.Running, known)
		} else {
			handover.Interrupted = append(handover.Interrupted, known)
		}
	}
	s.fillUnrelayedCalls(handover)
	return handover
}

// applyHandover adds what earlier connections have learned, unless this one has newer reports.
func (s *Session) applyHandover(now time.Time, handover *chargerpb.OcppHandover) {
	s.grants.guardFailure, s.grants.isGuardUnconfirmed = handover.GetGuardFailure(), handover.GetIsGuardUnconfirmed()
	if handover.GetPauseStart() != 0 {
		s.grants.pauseStart = time.Unix(handover.PauseStart, 0)
	}
	// A profile's limit never rises, so a reading with current rules out an earlier pause.
	s.grants.mayBePaused = handover.GetMayBePaused() && !s.clock.schedule.allowsCurrent()
	for _, id := range handover.GetVetoedOutletIds() {
		if o := s.station.getOutlet(id); o != nil {
			o.inheritVeto(slices.Contains(handover.VacatedOutletIds, id))
		}
	}
	for _, occupied := range handover.GetOccupiedConnectors() {
		if o := s.station.getOutlet(occupied.OutletId); o != nil {
			o.occupiedMask |= occupied.Mask &^ o.reportedMask
		}
	}
	for _, id := range handover.GetDisabledOutletIds() {
		if o := s.station.getOutlet(id); o != nil {
			o.isDisabled, o.availabilityDueAt = true, now
		}
	}
	// The report of a stop is lost with an owner that could not write to the store.
	s.station.mayHaveStopped = handover.GetMayHaveStopped() || s.openedAt.Sub(s.config.History.stoppedAt) < stopMemoryDuration
	s.station.mayHaveDisabled = handover.GetMayHaveDisabled()
	for _, earlier := range handover.GetRunning() {
		s.inheritTransaction(now, earlier, true)
	}
	for _, earlier := range handover.GetInterrupted() {
		s.inheritTransaction(now, earlier, false)
	}
	for id := int32(1); s.station.mayHaveStopped && id <= s.grants.encoding.ConnectorCount; id++ {
		if o := s.station.getOutlet(id); o.transaction.stopSentAt.IsZero() && s.config.Version == codec.Version16 {
			o.transaction.stopSentAt = now.Add(-stopRetryDelay)
			if o.transaction.isFinishing {
				s.recordFinishing(now, o)
			}
		}
	}
	for _, end := range s.station.earlyEnds {
		// A transaction with a start time is a later one.
		if o := s.station.getOutlet(s.findOutletID(end)); o != nil && o.transaction.startedAt.IsZero() {
			s.observeEnd(now, end)
		}
	}
	s.station.earlyEnds = nil
	s.judgeEndsAgain() // A transaction may have begun and ended offline at 0 A.
	if s.config.Proxy != nil {
		s.inheritOutage(now, handover)
	}
}

func (o *outlet) inheritVeto(hasVehicleLeft bool) {
	t := &o.transaction
	if hasLaterVehicle := !t.startedAt.IsZero() || !o.vacantAt.IsZero() || hasVehicleLeft && t.isFinishing; !hasLaterVehicle {
		t.isVetoed, t.hasVehicleLeft = true, hasVehicleLeft
		t.offer.followsInheritedEnd = !hasVehicleLeft
	}
}

func (s *Session) inheritTransaction(now time.Time, earlier *chargerpb.OcppTransaction, wasRunning bool) {
	o := s.station.getOutlet(earlier.OutletId)
	if o == nil || !o.vacantAt.IsZero() {
		return
	}
	t := &o.transaction
	if d := &t.driver; wasRunning && earlier.TransactionId != "" && d.idToken == "" && cmp.Or(d.transactionID, earlier.TransactionId) == earlier.TransactionId {
		if *d = (driver{transactionID: earlier.TransactionId}); earlier.IsTokenBound {
			d.idToken = earlier.IdToken
		}
		d.recordStop(t.endedID, t.endReason)
	}
	if wasRunning && !earlier.IsTokenBound {
		t.driver.unboundToken = earlier.IdToken
	}
	if earlier.IsStopping || s.station.mayHaveStopped {
		t.stopSentAt = now.Add(-stopRetryDelay)
	}
	if t.id == "" || t.id == earlier.TransactionId {
		t.isVetoed, t.mayBeReplaced = t.isVetoed || earlier.IsVetoed, t.mayBeReplaced || t.endedAt.IsZero()
	}
	switch {
	case !wasRunning:
		if t.state != transactionRunning {
			t.state = transactionInterrupted
			t.id = earlier.TransactionId
		}
	case t.state == transactionEnded || t.state == transactionInterrupted:
		s.judgeEnd(o)
	case o.demand == demandNone:
		// The connector has reported Finishing already.
		t.id, t.state = earlier.TransactionId, transactionRunning
		s.recordFinishing(now, o)
	case t.id == "" || t.id == earlier.TransactionId:
		t.id, t.state = earlier.TransactionId, transactionRunning
		if earlier.StartWh != nil {
			t.inherited = earlier
		}
		if s.config.Version == codec.Version201 && t.id != "" {
			s.confirmTransaction(earlier.OutletId, t.id)
		}
	}
}

// confirmTransaction finds an end that was reported after the last handover. In OCPP 2.0.1 no status shows it.
func (s *Session) confirmTransaction(outletID int32, transactionID string) {
	s.queueCall(&call{Call: codec.Call{Action: "GetTransactionStatus", Payload: formatPayload(`{"transactionId":%s}`, transactionID)}, handleReply: func(_ time.Time, reply codec.Frame) {
		var status struct {
			IsOngoing codec.Text `json:"ongoingIndicator"`
		}
		_ = codec.DecodeLeniently(reply.Payload, &status) // Without an answer it counts as running.
		if t := &s.station.outlets[outletID].transaction; status.IsOngoing == "false" && t.id == transactionID && t.state == transactionRunning {
			t.state, t.isEndUnseen = transactionEnded, true
			if !t.stopSentAt.IsZero() {
				t.state = transactionInterrupted
			}
			s.isStatusDue = true
		}
	}})
}

// getStartWh returns the start_wh of the outlet's transaction, or nil.
func (o *outlet) getStartWh() *int64 {
	switch t := &o.transaction; {
	case o.meter.hasSessionStart:
		return new(int64(o.meter.startWh - t.earlierEnergyWh))
	case t.inherited != nil && t.id != "" && t.id == t.inherited.TransactionId:
		return t.inherited.StartWh
	}
	return nil
}

// applyInheritedStarts waits until that leaves no session's energy partial, because the owner adds its own sum until then.
func (s *station) applyInheritedStarts() {
	for _, earlier := range s.rememberedStarts {
		if id := int(earlier.OutletId); id < len(s.outlets) && s.outlets[id].transaction.id == earlier.TransactionId && s.outlets[id].getStartWh() == nil {
			s.outlets[id].transaction.inherited = earlier
		}
	}
	isPartial := func(o *outlet) bool { return o.demand != demandNone && !o.meter.hasSessionStart }
	staysPartial := func(_ int, o *outlet) bool {
		return isPartial(o) && (o.getStartWh() == nil || !o.meter.hasRegister || o.meter.registerWh < float64(*o.getStartWh()))
	}
	if s.countOutlets(staysPartial) > 0 {
		return
	}
	for id := 1; id < len(s.outlets); id++ {
		if o := &s.outlets[id]; isPartial(o) {
			o.meter.startWh, o.meter.hasSessionStart = float64(*o.getStartWh()), true
		}
	}
}
