package api

import (
	"fmt"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

// maxNamedBlockers keeps the sentence short. The document lists them all.
const maxNamedBlockers = 3

// explainStatus starts with what is wrong with a charger, if anything is.
func explainStatus(status *client.ChargerStatus) (text string) {
	if status.Planned {
		return status.ID + " is planned, and counts as 0 A until it first connects."
	}
	if status.Fault != "" {
		text = fmt.Sprintf("%s %s. ", status.ID, status.Fault)
	}
	if status.UncontrolledReason == "" {
		text += explainLimit(status)
	} else {
		text += explainUncontrolled(status)
	}
	text += describeForecast(status, time.Now())
	if status.Constraint.Kind == "idle" && status.Constraint.Rule != "" {
		text += fmt.Sprintf(" Rule %s would let none charge.", status.Constraint.Rule)
	}
	if ids := status.Constraint.EqualRules; len(ids) > 0 {
		text += fmt.Sprintf(" These rules bind equally: %s.", strings.Join(ids, ", "))
	}
	if status.RebootAmps != nil {
		text += fmt.Sprintf(" If it reboots while it is cut off, it holds %d A for a scheduled cap, and not its fallback.", *status.RebootAmps)
	}
	if status.Warning != "" {
		text += fmt.Sprintf(" It %s.", status.Warning)
	}
	return text
}

func explainUncontrolled(status *client.ChargerStatus) string {
	text := fmt.Sprintf("%s is uncontrolled and counts as %d A, because %s.", status.ID, status.ExposureAmps, status.UncontrolledReason)
	switch {
	case !status.Connected:
	case status.LimitAmps < status.TargetAmps:
		text += fmt.Sprintf(" It is asked to keep to %d A, but nothing relies on that. Its target of %d A must first fit beside what the other chargers may draw,"+
			" which for an uncontrolled one that is offline is its hardware maximum.", status.LimitAmps, status.TargetAmps)
	default:
		text += fmt.Sprintf(" It is asked to keep to %d A, but nothing relies on that.", status.TargetAmps)
	}
	return text
}

// explainLimit says in one sentence what binds a charger's target, and why its
// limit differs from the target if it does.
func explainLimit(status *client.ChargerStatus) string {
	subject := fmt.Sprintf("%s has a limit of %d A", status.ID, status.LimitAmps)
	if status.LimitIsUpperBound || !status.Connected && status.LimitAmps < status.ExposureAmps {
		subject = fmt.Sprintf("%s has an unknown limit of at most %d A", status.ID, status.ExposureAmps)
	}
	if status.LimitAmps != status.TargetAmps || status.LimitIsUpperBound {
		subject += fmt.Sprintf(" and a target of %d A", status.TargetAmps)
	}
	return subject + " because " + describeConstraint(status) + describeMetering(status) + describeDelay(status) + "."
}

func describeConstraint(status *client.ChargerStatus) string {
	switch constraint := status.Constraint; constraint.Kind {
	case "vehicle":
		return fmt.Sprintf("the vehicle accepts at most %d A", constraint.Amps)
	case "charger":
		return fmt.Sprintf("the charger is rated at %d A", constraint.Amps)
	case "charger_rule":
		return fmt.Sprintf("rule %s caps it at %d A", constraint.Rule, constraint.Amps)
	case "circuit":
		return describeCircuitConstraint(status) + describeBaseLoad(constraint)
	case "scheduled_cap":
		return fmt.Sprintf("it steps down to %d A ahead of rule %s, which starts in %d s", constraint.Amps, constraint.Rule, (constraint.RemainingMS+999)/1000)
	case "incoming_cap":
		return "a new safety cap or reading limits it, ahead of a large update that its controller is still receiving"
	case "worst_case":
		return "it follows a cut too slowly to rely on a meter's reading, and gets its share beside max_base_load_amps"
	case "overload":
		return fmt.Sprintf("the chargers on circuit %s share %d A, as more would exceed its max_overload_percent if the base load rose to its maximum",
			constraint.Circuit, constraint.Amps)
	case "min_pause":
		return fmt.Sprintf("a paused vehicle is not restarted for another %d s", (constraint.RemainingMS+999)/1000)
	case "increase_interval":
		return fmt.Sprintf("its limit has just risen, and may rise again in %d s", (constraint.RemainingMS+999)/1000)
	case "plan":
		return describePlanReason(constraint)
	case "usage":
		return "the vehicle has kept drawing less; the limit rises again when it draws more"
	case "idle":
		return "no vehicle is asking for current"
	case "draining":
		return "it is being removed, moved or replaced"
	case "uncontrolled":
		return "it does not follow its limits, so it gets no increase"
	case "unresponsive":
		if status.Connected {
			return "it does not answer, so it gets no increase"
		}
		return "it is not connected, so it gets no increase"
	default:
		return fmt.Sprintf("of a limit of kind %q", constraint.Kind)
	}
}

func describeCircuitConstraint(status *client.ChargerStatus) string {
	constraint := status.Constraint
	source := "its rating"
	switch {
	case constraint.CapScope == client.CapTotal:
		source = "its depot's budget of the total of rule " + constraint.Rule
	case constraint.CapScope == client.CapEachDepot:
		source = "rule " + constraint.Rule + ", which caps each depot"
	case constraint.Rule != "":
		source = "rule " + constraint.Rule
	}
	circuit := fmt.Sprintf("circuit %s, limited to %d A by %s,", constraint.Circuit, constraint.Amps, source)
	if constraint.PriorityCharger != "" {
		circuit += " serves chargers with a higher priority first, such as " + constraint.PriorityCharger + ", and"
	}
	if status.TargetAmps == 0 {
		return circuit + " has too little left for its minimum current"
	}
	return circuit + " is fully allocated"
}

func describeDelay(status *client.ChargerStatus) string {
	increase := status.PendingIncrease
	switch {
	case increase == nil && status.Settling:
		return fmt.Sprintf("; it has accepted the cut, and counts as %d A until its settle_seconds have passed", status.ExposureAmps)
	case increase == nil && status.ExposureAmps > status.TargetAmps:
		return fmt.Sprintf("; it counts as %d A until it acknowledges the cut", status.ExposureAmps)
	case increase == nil:
		return ""
	case increase.WaitingFor == "store":
		return "; the increase waits for the store"
	case increase.WaitingFor == "admin":
		return "; the increase waits until an admin confirms the restore"
	case increase.WaitingFor == "charger":
		return "; the increase waits for the charger to answer"
	case len(increase.Blockers) == 0:
		return "; the increase waits for headroom on circuit " + increase.Circuit
	}
	return fmt.Sprintf("; the increase waits for cuts of %s on circuit %s, whose leases end within %d s",
		listBlockers(increase.Blockers), increase.Circuit, (increase.MaxWaitMS+999)/1000)
}

func listBlockers(blockers []client.Blocker) string {
	named := blockers[:min(len(blockers), maxNamedBlockers)]
	list := strings.Join(convertAll(named, func(blocker client.Blocker) string { return blocker.Charger }), ", ")
	if len(blockers) > len(named) {
		list += fmt.Sprintf(" and %d more", len(blockers)-len(named))
	}
	return list
}
