package delivery

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// Describe implements Machine.
func (o *ocpp) Describe() Description {
	description := Description{
		Protocol:         cmp.Or(o.status.GetOcpp().GetVersion(), string(topology.ProtocolOCPP)),
		Fault:            strings.Join(o.listFaults(), "; "),
		Warning:          strings.Join(o.listWarnings(), "; "),
		ExplainsOverdraw: o.hasLostProfiles() || o.hasUnsetClock(),
	}
	switch {
	case o.hasLostProfiles():
		description.UncontrolledReason = "it may lose its profiles again, and no admin has reset it since"
	case o.hasUnsetClock() && o.Authority.IsOverdrawing():
		description.UncontrolledReason = "it has charged with an unset clock, by which no profile applies, and no admin has reset it since"
	case o.Authority.IsConfigured() || o.getConfig().Draining && o.status == nil:
	default:
		description.UncontrolledReason = cmp.Or(o.distrust, o.setupFailure, "its guard profile has not been installed")
	}
	return description
}

func (o *ocpp) listFaults() (faults []string) {
	reported := o.status.GetOcpp()
	switch {
	case o.speaksOtherProtocol:
		return []string{"connects with the native protocol, but its protocol in the topology is ocpp"}
	case o.refusal != nil:
		faults = append(faults, fmt.Sprintf("rejects profiles (%s)", o.refusal.Description))
	case o.ignoresGrants():
		faults = append(faults, "does not answer SetChargingProfile")
	case o.hasLostProfiles():
		faults = append(faults, "has lost its charging profiles")
	}
	if o.admission.refusesTransactions && reported.GetActivity() != chargerpb.OcppActivity_OCPP_ACTIVITY_IDLE {
		faults = append(faults, "has its sessions refused or stopped, because what it may draw does not fit")
	}
	if o.getConfig().Draining && o.IsUncontrolled {
		faults = append(faults, "stays at 0 A until an admin runs 'ampgrant topology isolate', because an uncontrolled charger cannot finish draining")
	}
	switch offsetSeconds := reported.GetClockOffsetSeconds(); {
	case o.hasUnusableClock():
		faults = append(faults, fmt.Sprintf("has a clock that is off by %+d s and cannot be set, so it gets only its fallback", offsetSeconds))
	case offsetSeconds > 0:
		faults = append(faults, fmt.Sprintf("has a clock that is %d s ahead, which shortens its leases", offsetSeconds))
	}
	return append(faults, reported.GetFaults()...)
}

func (o *ocpp) listWarnings() (warnings []string) {
	reported := o.status.GetOcpp()
	if reported.GetLacksClock() && o.getConfig().OCPP.Trust == topology.TrustLeased {
		warnings = append(warnings, "does not show its clock in GetCompositeSchedule, so the end of its lease frees no current")
	}
	if reported.GetLacksClock() && reported.ScheduledAmps == nil && reported.ScheduledWatts == nil && o.Authority.IsConfigured() {
		warnings = append(warnings, "does not show its limit in GetCompositeSchedule, so only its meter would show a loss of its profiles between reboots")
	}
	if amps, isShown := o.getShownLimit(); isShown && amps == 0 && o.status.LimitAmps > 0 && reported.ExpiresAt > o.status.Clock {
		warnings = append(warnings, "shows 0 A in GetCompositeSchedule under a higher limit, so its clock or another profile may stop the vehicle; "+
			"if its firmware applies only stack level 0, set ocpp.trust to uncontrolled")
	}
	if o.getConfig().OCPP.LacksOutput() {
		warnings = append(warnings, "has ocpp.unit W without ocpp.output, so it gets only the watts of one phase, as an AC charger must; state ac or dc")
	}
	if reported.GetStoresTwoPeriods() {
		warnings = append(warnings, "stores only two periods in a profile, so it steps down about 30 s earlier for a scheduled cap")
	}
	if o.showsWrongLimit {
		warnings = append(warnings, "shows a higher limit in GetCompositeSchedule than it has accepted")
	}
	if o.isUnresumable() {
		warnings = append(warnings, "is paused last, because 0 A may end its transaction and the topology has no resume_id_tag to restart it; "+
			"set that, or ocpp.keeps_transaction_at_zero if the model only suspends it")
	}
	return append(warnings, reported.GetWarnings()...)
}
