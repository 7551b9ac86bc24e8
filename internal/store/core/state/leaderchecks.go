package state

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/rulebook"
)

// OperationCheck checks one operation of a batch. It is not read-only.
type OperationCheck func(*State) *wire.Refusal

// CheckRulesOnLeader runs the checks of a prepared write that a replay of the log must not repeat: they
// depend on the host's clock and time zone data. It leaves all other
// refusals to Apply. runLocked is called once for each check, and most writes need none.
func CheckRulesOnLeader(write *wire.Write, now time.Time, runLocked func(OperationCheck) *wire.Refusal) *wire.Refusal {
	wideCount := 0
	for index, operation := range write.GetRules().GetOperations() {
		rule := operation.Rule
		if !rulebook.HasSchedule(rule) || rule.GetSchedule().OccursInEveryZone(now) {
			continue
		}
		if rule.IsWide() && *rule.EndUnixMicros > now.UnixMicro() {
			wideCount++
		}
		// Each such check may visit every depot, and Apply refuses this batch anyway.
		if wideCount > rulebook.MaxSavedWideRuleCount {
			return nil
		}
		if refusal := runLocked(func(s *State) *wire.Refusal { return s.rules.CheckOccurrence(write, rule, now) }); refusal != nil {
			refusal.OperationIndex = uint32(index)
			return refusal
		}
	}
	return nil
}
