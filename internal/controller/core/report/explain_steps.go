package report

import (
	"cmp"
	"slices"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/layout"
	"github.com/veltra-depots/ampgrant/internal/controller/core/schedule"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// stepExplainer finds the scheduled caps for which chargers have stepped down before their starts.
type stepExplainer struct {
	// spare has what each horizon's targets and the base load leave of its caps.
	spare []layout.Counters
	// firstStarts has the scheduled rule that sets each cap first.
	firstStarts map[counterCap]ruleStart
}

type counterCap struct {
	counter int32
	amps    unit.Amps
}

type ruleStart struct {
	ruleID   string
	startsAt unit.StoreTime
}

func (s *Snapshot) newStepExplainer() *stepExplainer {
	e := &stepExplainer{firstStarts: map[counterCap]ruleStart{}}
	for _, h := range s.Horizons {
		spare := layout.Counters(slices.Clone(h.Caps))
		for counter, amps := range s.Policy.WorstBaseLoad {
			spare[counter] -= amps
		}
		for index, amps := range h.Targets {
			for _, counter := range s.Layout.Chargers[index].AllCounters {
				spare[counter] -= amps
			}
		}
		e.spare = append(e.spare, spare)
	}
	for rule := range s.Scheduled.Iterate() {
		startsAt, exists := s.Calendar.FindStart(rule, s.StoreTime)
		if !exists {
			continue
		}
		for counter, amps := range s.Policy.IterateCaps(rule) {
			if first, isKnown := e.firstStarts[counterCap{counter, amps}]; !isKnown || startsAt < first.startsAt {
				e.firstStarts[counterCap{counter, amps}] = ruleStart{rule.Id, startsAt}
			}
		}
	}
	return e
}

// explainStep returns the constraint of a charger whose step is below its target.
func (e *explainer) explainStep(index int) *wire.Constraint {
	amps := e.Chargers[index].SteppedTargetAmps
	constraint := &wire.Constraint{Kind: "scheduled_cap", Amps: int32(amps)}
	position := slices.IndexFunc(e.Horizons, func(h *schedule.Horizon) bool { return h.Targets[index] <= amps })
	if position < 0 {
		return constraint
	}
	if e.steps == nil {
		e.steps = e.newStepExplainer()
	}
	spare := e.steps.spare[position]
	counter := slices.MinFunc(e.Layout.Chargers[index].AllCounters, func(a, b int32) int { return cmp.Compare(spare[a], spare[b]) })
	first := e.steps.firstStarts[counterCap{counter, e.Horizons[position].Caps[counter]}]
	constraint.RuleId, _ = wire.ParseBudgetID(first.ruleID)
	constraint.RemainingMs = max(first.startsAt.Sub(e.StoreTime).Milliseconds(), 0)
	return constraint
}
