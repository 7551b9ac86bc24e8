package wire

import "time"

// maxConfirmationAge is far above the usual 100 ms and a store election.
const maxConfirmationAge = 2 * time.Second

// ConditionOK is the condition of a depot without a problem.
const ConditionOK = "ok"

// ConditionUnconfirmed is the condition that an owner reports while the store does not answer it.
const ConditionUnconfirmed = "unconfirmed"

// GetCondition returns the depot's most severe problem, as a client.Condition.
func (s *DepotSummary) GetCondition() string {
	switch {
	case s.AssertionFailure != "":
		return "stopped"
	case s.ConfirmationAgeMs > maxConfirmationAge.Milliseconds():
		return ConditionUnconfirmed
	case s.OverCapCount > 0:
		return "over_cap"
	case s.UnresponsiveCount > 0 || s.ConnectedCount < s.ChargerCount:
		return "unresponsive"
	case s.FaultyCount > 0:
		return "faulty"
	case s.ShortVehicleCount > 0:
		return "short"
	case s.DrainingCount > 0:
		return "draining"
	case s.PausedCount > 0:
		return "paused"
	}
	return ConditionOK
}
