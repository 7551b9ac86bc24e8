package records

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/eventlog"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// auditNumberInterval is the longest that a rule change waits for its position among the events.
const auditNumberInterval = 200 * time.Millisecond

// logAuditNumber copies the position of the audit trail from the control state to the event log.
func (t *leaderTerm) logAuditNumber() error {
	control := t.group.config.Control
	if migrate.UnorderedRuleChanges.AppliesTo(control.GetClusterVersion()) {
		return nil
	}
	var loggedNumber uint64
	err := t.group.machine.readSnapshot(func(store kv.Reader) (err error) {
		loggedNumber, err = eventlog.ReadAuditNumber(store)
		return err
	})
	if latestNumber := control.GetLatestAuditNumber(); err == nil && latestNumber > loggedNumber {
		return t.commitOwnCommand(&wire.RecordCommand{Kind: &wire.RecordCommand_AuditNumber{AuditNumber: latestNumber}})
	}
	return err
}
