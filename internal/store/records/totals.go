package records

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// totalStateInterval is that of the owners' rounds of events.
const totalStateInterval = 2 * time.Second

// logTotalStates copies the enforcement of the totals from the control state to the event log.
func (t *leaderTerm) logTotalStates() error {
	control := t.group.config.Control
	if migrate.NoTotalEvents.AppliesTo(control.GetClusterVersion()) {
		return nil
	}
	watch := t.totals
	if states := watch.ObserveTotals(control.ListTotalStates()); states != nil {
		if err := t.commitOwnCommand(&wire.RecordCommand{Kind: &wire.RecordCommand_TotalStates{TotalStates: states}}); err != nil {
			return err
		}
	}
	t.totals = watch
	return nil
}
