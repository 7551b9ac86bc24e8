package eventlog

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
)

// The rule changes are in the audit trail. The log has only a position in it, which each event copies, so that every reader merges the two alike.

// ReadAuditNumber returns the last entry of the audit trail that precedes the next event.
func ReadAuditNumber(store kv.Reader) (uint64, error) {
	counter := &wire.EventLog{}
	_, err := kv.ReadMessage(store, depotPartition.getLogKey(), counter)
	return counter.AuditNumber, err
}

// ApplyAuditNumber never lowers the position: a new leader's control state may lag behind its predecessor's.
func ApplyAuditNumber(store kv.Writer, auditNumber uint64) error {
	counter := &wire.EventLog{}
	if _, err := kv.ReadMessage(store, depotPartition.getLogKey(), counter); err != nil || auditNumber <= counter.AuditNumber {
		return err
	}
	counter.AuditNumber = auditNumber
	_, err := kv.WriteMessage(store, depotPartition.getLogKey(), counter)
	return err
}
