package delivery

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/authority"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/ledger"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// The ledger counts a charger without trust at its hardware maximum. If two 32 A chargers on
// a 40 A fuse both lose their trust, it can only say that the fuse may be exceeded. Admission control
// keeps what they really draw within 40 A all the same, by the means that are left (O11).
// It frees nothing in the ledger, so no trusted charger's limit depends on it.

// admission is a charger's part in that.
type admission struct {
	// maxAmps lowers the limit of an uncontrolled charger beside one that follows no limit.
	maxAmps unit.Amps
	// freeAmps is what other chargers without trust have left to this one.
	freeAmps unit.Amps
	// refusesTransactions is set for a charger that follows no limit, unless its transaction fits.
	refusesTransactions bool
	// hasBeenIdle is set once this owner has seen the charger without a transaction.
	hasBeenIdle bool
	// isSendDue is set until refusesTransactions has been compared with the gateway's.
	isSendDue bool

	// drawAmps is the highest limit that the vehicle may still follow. It becomes settlingAmps at settledAt.
	drawAmps, settlingAmps unit.Amps
	settledAt              unit.Instant
}

func newAdmission(config *layout.Charger) admission {
	return admission{maxAmps: unit.Unlimited, drawAmps: config.HardwareMaxAmps, settledAt: unit.DistantFuture}
}

func (r *admission) recordGrant(limitAmps unit.Amps) {
	r.drawAmps, r.settlingAmps = max(r.drawAmps, limitAmps), max(r.settlingAmps, limitAmps)
}

// getDrawBound returns the most that the charger draws if it follows the limits that it accepts.
func (o *ocpp) getDrawBound(now unit.Instant) unit.Amps {
	r := &o.admission
	if r.settledAt == unit.DistantFuture && o.hasAcceptedLatest() && o.lease.terms.LimitAmps < r.drawAmps {
		r.settlingAmps, r.settledAt = o.lease.terms.LimitAmps, now.Add(o.getConfig().Settle)
	}
	if now >= r.settledAt {
		r.drawAmps, r.settledAt = r.settlingAmps, unit.DistantFuture
	}
	return r.drawAmps
}

// ignoresGrants needs two connections, because any link may fail once during a call.
func (o *ocpp) ignoresGrants() bool {
	return o.unansweredCount >= 2
}

// isUnlimited reports whether only the end of its transaction can lower what the charger draws.
// One refusal may be a failed write, so it takes two.
func (o *ocpp) isUnlimited() bool {
	keepsRefusing := o.refusal != nil && (o.refusal.IsUnsupported || o.retryDelay > minRetryDelay || o.admission.refusesTransactions)
	return keepsRefusing || o.ignoresGrants() || o.Authority.IsOverdrawing() && !o.hasLostProfiles()
}

// isLimitable reports whether the charger counts at its hardware maximum, but seems to follow its limits.
func (o *ocpp) isLimitable() bool {
	return (o.IsUncontrolled || o.hasLostProfiles()) && o.IsConnected && !o.isUnlimited()
}

// sharesCurrent reports whether other chargers without trust may rise into what this one has given up.
// While it is disconnected, they may only if it lacks nothing but a completed setup.
func (o *ocpp) sharesCurrent() bool {
	lacksOnlyGuard := o.IsUncontrolled && o.distrust == "" && !o.isUnlimited()
	return (lacksOnlyGuard || o.isLimitable()) && o.refusal == nil
}

// isUnreachableLoad reports whether a silent charger must be left room for. One that is only reconnecting
// must not stop its neighbour's transaction, so it counts only with a vehicle that was allowed to charge.
func (o *ocpp) isUnreachableLoad() bool {
	if o.IsConnected {
		return !o.isLimitable() && !o.isUnlimited()
	}
	return o.Demand.MaxAmps > 0 && !o.admission.refusesTransactions
}

func (o *ocpp) needsAdmissionControl() bool {
	return o.isUnlimited() || o.sharesCurrent() || o.admission.refusesTransactions
}

// sendAdmission repeats the latest grant if the gateway has another refuses_transactions.
func (o *ocpp) sendAdmission() {
	r := &o.admission
	if !r.isSendDue || o.frame == nil {
		return
	}
	r.isSendDue = false
	hasChanged := o.frame.Grant.Ocpp.RefusesTransactions != r.refusesTransactions
	if hasChanged {
		o.frame = o.frame.CloneVT()
		o.frame.Grant.Ocpp.RefusesTransactions = r.refusesTransactions
	}
	if hasChanged || o.status.Ocpp.RefusesTransactions != r.refusesTransactions {
		o.notifyGateway(o.route, o.frame)
	}
}

// admissionPass is one call of ControlAdmission.
type admissionPass struct {
	*Depot
	now        unit.Instant
	limits     *policy.Policy
	authority  *authority.Authority
	getMachine func(index int) Machine
	stations   []*ocpp
}

// ControlAdmission updates the admission of all OCPP chargers, and adds those that Serve is due for to changed.
func (d *Depot) ControlAdmission(now unit.Instant, a *authority.Authority, limits *policy.Policy, getMachine func(index int) Machine, changed *layout.ChargerList) {
	r := admissionPass{Depot: d, now: now, limits: limits, authority: a, getMachine: getMachine}
	var previous []admission
	for index := range d.Layout.Chargers {
		if o, isOCPP := getMachine(index).(*ocpp); isOCPP {
			r.stations, previous = append(r.stations, o), append(previous, o.admission)
		}
	}
	r.lowerLimitable()
	r.shareAmongUntrusted()
	r.admitTransactions()
	for position, o := range r.stations {
		if o.admission != previous[position] {
			o.admission.isSendDue = true
			o.storeDeviceState()
			changed.Add(o.Index)
		}
	}
	d.NeedsAdmissionControl = slices.ContainsFunc(r.stations, (*ocpp).needsAdmissionControl)
}

// computeHeadroom returns what the caps leave if each charger draws the result of getAmps. That is the lower of the
// headroom beside the readings and after them, because nothing that an OCPP charger gets ends with those (S17).
// The second argument of getAmps is nil for a native charger.
func (r *admissionPass) computeHeadroom(getAmps func(index int, o *ocpp) unit.Amps) layout.Counters {
	headroom, worstCase := slices.Clone(r.limits.Caps), slices.Clone(r.limits.WorstCaseCaps)
	for index := range r.Layout.Chargers {
		o, _ := r.getMachine(index).(*ocpp)
		amps := getAmps(index, o)
		headroom.Add(&r.Layout.Chargers[index], -amps)
		if o == nil {
			amps = min(amps, r.authority.GetCharger(index).GetAccount().GetExposureAt(ledger.ReadingsEnd))
		}
		worstCase.Add(&r.Layout.Chargers[index], -amps)
	}
	for counter, amps := range worstCase {
		headroom[counter] = min(headroom[counter], amps)
	}
	if r.Layout.HasLeaseOverload {
		r.lowerToUnleasedHeadroom(headroom, getAmps)
	}
	return headroom
}

// lowerToUnleasedHeadroom keeps the chargers without trust out of the overload that max_overload_seconds allows, because no lease ends their limits.
func (r *admissionPass) lowerToUnleasedHeadroom(headroom layout.Counters, getAmps func(index int, o *ocpp) unit.Amps) {
	unleased := r.authority.ListUnleasedCaps()
	for index := range r.Layout.Chargers {
		o, _ := r.getMachine(index).(*ocpp)
		unleased.Add(&r.Layout.Chargers[index], -min(getAmps(index, o), r.authority.GetCharger(index).GetAccount().GetFallbackExposure()))
	}
	for counter, amps := range unleased {
		headroom[counter] = min(headroom[counter], amps)
	}
}

// getLowestHeadroom returns the least of values on the charger's circuits and phases.
func (o *ocpp) getLowestHeadroom(values layout.Counters) unit.Amps {
	amps := unit.Unlimited / 2
	for _, counter := range o.getConfig().Counters {
		amps = min(amps, values[counter])
	}
	return amps
}

// getFixedAmps returns what a charger goes on drawing if it follows no further limit.
func (r *admissionPass) getFixedAmps(index int) unit.Amps {
	if r.authority.GetCharger(index).IsOverdrawing() {
		return r.authority.GetCharger(index).GetAccount().GetExposure()
	}
	return r.authority.GetCharger(index).GetAccount().GetStandingLimit()
}

// lowerLimitable makes room for the chargers that follow no limit. The planner does that only
// with trusted chargers: it leaves each uncontrolled one the share that it has if all obey.
func (r *admissionPass) lowerLimitable() {
	headroom := r.computeHeadroom(func(index int, o *ocpp) unit.Amps {
		if o != nil && o.isUnlimited() {
			return r.getFixedAmps(index)
		}
		return r.authority.GetCharger(index).GetGoal().TargetAmps
	})
	for _, o := range r.stations {
		o.admission.maxAmps = unit.Unlimited
	}
	for _, mayPause := range []bool{false, true} {
		for _, o := range r.stations {
			excessAmps, goal := -o.getLowestHeadroom(headroom), o.Authority.GetGoal()
			if excessAmps <= 0 || !o.isLimitable() {
				continue
			}
			previousAmps := min(goal.TargetAmps, o.admission.maxAmps)
			o.admission.maxAmps = 0
			if !mayPause {
				o.admission.maxAmps = min(previousAmps, max(previousAmps-excessAmps, goal.Demand.GetLowerAmps(o.getConfig().MinAmps)))
			}
			headroom.Add(o.getConfig(), previousAmps-o.admission.maxAmps)
		}
	}
}

// getDrawOrExposure is an argument of computeHeadroom.
func (r *admissionPass) getDrawOrExposure(index int, o *ocpp) unit.Amps {
	if o != nil && o.sharesCurrent() {
		return o.getDrawBound(r.now)
	}
	return r.authority.GetCharger(index).GetAccount().GetExposure()
}

// shareAmongUntrusted lets a charger without trust rise into what another such charger has given up.
func (r *admissionPass) shareAmongUntrusted() {
	headroom := r.computeHeadroom(r.getDrawOrExposure)
	for _, o := range r.stations {
		o.admission.freeAmps = 0
		// A cap may be enforced by this charger's lost setup, and by the hardware maximum of one that only seems to follow its limits.
		mayBeReliedOn := o.deviceState.MayHaveBeenSetUp && o.distrust == ""
		if !o.sharesCurrent() || !o.IsConnected || r.authority.IsUnconfirmed() || mayBeReliedOn {
			continue
		}
		drawAmps := o.getDrawBound(r.now)
		o.admission.freeAmps = min(drawAmps+o.getLowestHeadroom(headroom), o.Authority.GetGoal().TargetAmps)
		headroom.Add(o.getConfig(), -max(o.admission.freeAmps-drawAmps, 0))
	}
}

// admitTransactions keeps an admitted transaction if it fits once the other chargers have been cut,
// and admits another only into current that is free already.
func (r *admissionPass) admitTransactions() {
	headroom := r.computeHeadroom(func(index int, o *ocpp) unit.Amps {
		if r.getMachine(index).GetProgress().state != Silent || o != nil && !o.isUnreachableLoad() {
			return 0
		}
		return r.getFixedAmps(index)
	})
	var candidates []*ocpp
	for _, activity := range []chargerpb.OcppActivity{activityRunning, activityRequested, activityIdle} {
		for _, o := range r.stations {
			switch {
			case !o.isUnlimited():
				// An earlier owner's refusal lasts until the charger has accepted a limit.
				o.admission.refusesTransactions = o.admission.refusesTransactions && o.accepted == nil
			case !o.IsConnected || o.getActivity() != activity:
			case activity == activityIdle, o.admission.hasBeenIdle && r.authority.IsUnconfirmed(): // A new transaction is an increase (S15).
				o.admission.refusesTransactions = true
			case o.admission.refusesTransactions:
				candidates = append(candidates, o)
			default:
				r.admitTransaction(o, headroom, r.getFixedAmps(o.Index))
			}
		}
	}
	if len(candidates) > 0 {
		r.admitCandidates(candidates)
	}
}

func (r *admissionPass) admitCandidates(candidates []*ocpp) {
	getDrawAmps := func(index int, o *ocpp) unit.Amps {
		switch {
		case o != nil && o.isLimitable():
			return o.getDrawBound(r.now)
		case o != nil && o.IsConnected && o.admission.refusesTransactions && o.getActivity() != activityRunning:
			return 0
		}
		return r.authority.GetCharger(index).GetAccount().GetExposure()
	}
	headroom := r.computeHeadroom(getDrawAmps)
	for _, o := range candidates {
		r.admitTransaction(o, headroom, o.Authority.GetAccount().GetExposure()-getDrawAmps(o.Index, o))
	}
}

// admitTransaction takes addedAmps from headroom, or refuses the charger's transactions.
func (r *admissionPass) admitTransaction(o *ocpp, headroom layout.Counters, addedAmps unit.Amps) {
	fixedAmps := r.getFixedAmps(o.Index)
	fits := fixedAmps == 0 || addedAmps <= o.getLowestHeadroom(headroom) && min(fixedAmps, o.getConfig().MaxAmps) <= r.limits.Chargers[o.Index].CapAmps
	o.admission.refusesTransactions = !fits
	if fits {
		headroom.Add(o.getConfig(), -addedAmps)
	}
}

const (
	activityIdle      = chargerpb.OcppActivity_OCPP_ACTIVITY_IDLE
	activityRequested = chargerpb.OcppActivity_OCPP_ACTIVITY_REQUESTED
	activityRunning   = chargerpb.OcppActivity_OCPP_ACTIVITY_RUNNING
)

// getActivity assumes that an admitted vehicle is charging until this connection says otherwise.
func (o *ocpp) getActivity() chargerpb.OcppActivity {
	if o.status.Ocpp.Demand == chargerpb.OcppDemand_OCPP_DEMAND_UNKNOWN && o.Demand.MaxAmps > 0 && !o.admission.refusesTransactions {
		return activityRunning
	}
	return o.status.Ocpp.Activity
}
