package reconciler

import (
	"slices"

	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
)

// lowerForUnknownLimits makes room for the OCPP chargers that cannot be granted their minimum. Two that hold 8 A each
// may count as 16 A each after a takeover, until they accept a grant. Under a cap of 22 A, only 0 A would then fit
// beside a third charger's standby current. All others yield what they can without a pause, because one
// accepted grant frees the room for the next (P8).
func (p *planner) lowerForUnknownLimits(limits *policy.Limits, loads []load) (dependsOnExposure bool) {
	if !slices.ContainsFunc(loads, func(l load) bool { return l.lacksHeadroom && l.condition != silent }) {
		return false
	}
	present, worstCase := make([]load, len(loads)), make([]load, len(loads))
	for index, l := range loads {
		switch {
		case l.condition == silent:
		case l.lacksHeadroom:
			l.condition = lagging
		default:
			l.condition = prompt
		}
		l.needsCuts, l.isUnderPendingSafetyCap = true, false
		present[index] = l
		l.exposureAmps, l.fixedAmps = l.worstCaseAmps, l.getWorstCaseFixed()
		worstCase[index] = l
	}
	p.lowerPromptChargers(limits, present, p.targets)
	if len(p.worstCaseTargets) > 0 {
		p.lowerPromptChargers(getWorstCaseLimits(limits), worstCase, p.worstCaseTargets)
	}
	return true
}
