package delivery

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/authority"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// inheritedSteps are those of a predecessor's grant, which every grant repeats until a restore is confirmed. They
// may be all that is left of a scheduled cap (S15). They only lower a limit, so the ledger does not count on them.
type inheritedSteps []*chargerpb.Step

// readInheritedSteps takes a Status that shows a predecessor's grant in force.
func readInheritedSteps(a *authority.Charger, status *chargerpb.Status) inheritedSteps {
	if !a.IsUnconfirmed() {
		return nil
	}
	// A step that may be the end of a reading follows S17 instead. It can stop a vehicle that this owner finds a share for.
	return slices.DeleteFunc(inheritedSteps(status.Steps).appendTo(nil), func(step *chargerpb.Step) bool {
		return status.Ocpp == nil && a.HasReadings() && !a.HasLostCaps() && mayEndReading(step, status)
	})
}

func mayEndReading(step *chargerpb.Step, status *chargerpb.Status) bool {
	return step.GetClock() <= status.Clock+meter.Hold.Microseconds()
}

// readShare returns what a predecessor's grant allows after its readings end, or 0 if status does not show that.
func readShare(status *chargerpb.Status) unit.Amps {
	if !status.SupportsSteps || !status.ListsSteps {
		return 0
	}
	amps := status.LimitAmps
	for _, step := range status.Steps {
		if mayEndReading(step, status) {
			amps = min(amps, step.GetMaxAmps())
		}
	}
	return unit.Amps(amps)
}

// readFirstStep follows the acceptance of the answer to a fence.
func (n *native) readFirstStep(now unit.Instant, status *chargerpb.Status) {
	if !status.SupportsSteps || !status.ListsSteps || len(status.Steps) == 0 {
		return
	}
	n.firstStepClock = status.Clock + meter.Hold.Microseconds()
	for _, step := range status.Steps {
		n.firstStepClock = min(n.firstStepClock, max(step.GetClock(), status.Clock))
	}
	n.Authority.RecordInheritedEnd(now.Add(time.Duration(n.firstStepClock-status.Clock) * time.Microsecond))
}

// appendTo appends copies, because mergeGrantSteps modifies its argument.
func (s inheritedSteps) appendTo(steps []*chargerpb.Step) []*chargerpb.Step {
	for _, step := range s {
		steps = append(steps, &chargerpb.Step{Clock: step.GetClock(), MaxAmps: max(step.GetMaxAmps(), 0)})
	}
	return steps
}
