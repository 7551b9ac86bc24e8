package records

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/eventlog"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
	"github.com/veltra-depots/ampgrant/internal/store/core/ruleset"
)

const ruleEndInterval = time.Second

// logRuleEnds copies the ends of rules from the control state to the event log. The tiers take turns, so that none waits for another's.
func (t *leaderTerm) logRuleEnds() error {
	control := t.group.config.Control
	for hasMore := !migrate.NoRuleEnds.AppliesTo(control.GetClusterVersion()); hasMore; {
		hasMore = false
		for _, tier := range ruleset.Tiers {
			var position *wire.RuleEndPosition
			err := t.group.machine.readSnapshot(func(store kv.Reader) (err error) {
				position, err = eventlog.ReadRuleEndPosition(store, string(tier))
				return err
			})
			if err != nil {
				return err
			}
			if ends := control.ListRuleEnds(string(tier), position); ends != nil {
				if err := t.commitOwnCommand(&wire.RecordCommand{Kind: &wire.RecordCommand_RuleEnds{RuleEnds: ends}}); err != nil {
					return err
				}
				hasMore = true
			}
		}
	}
	return nil
}
