// Package draft has the memory in which a session builds the details of each Status. Most equal the previous
// ones and are discarded, so building them allocates next to nothing. See journal/ocpp-cpu.md.
package draft

import "github.com/veltra-depots/ampgrant/pkg/chargerpb"

// Messages is valid until Reset. Its messages may refer to a session's mutable state, so only a clone may leave the session.
// The zero value is ready for use.
type Messages struct {
	Connectors     Arena[chargerpb.Connector]
	Sessions       Arena[chargerpb.Session]
	SessionRecords Arena[chargerpb.OcppSessionRecord]
	Transactions   Arena[chargerpb.OcppTransaction]
}

// Reset makes all messages available again.
func (m *Messages) Reset() {
	m.Connectors.usedCount, m.Sessions.usedCount, m.SessionRecords.usedCount, m.Transactions.usedCount = 0, 0, 0, 0
}

// Arena reuses values of one type.
type Arena[T any] struct {
	values    []*T
	usedCount int
}

// Copy returns a shallow copy of *value.
func (a *Arena[T]) Copy(value *T) *T {
	if a.usedCount == len(a.values) {
		a.values = append(a.values, new(T))
	}
	copied := a.values[a.usedCount]
	a.usedCount++
	*copied = *value
	return copied
}
