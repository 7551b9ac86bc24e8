// Package state is the store's replicated state machine: topology, rules,
// schedules, depot owners, charger records, tokens and the audit trail.
//
// The packages fleet, access, rulebook, totals, idempotency, audit and caplog hold the data and
// make the decisions. This package applies each entry to them in order, assigns revisions, collects
// the updates for the controllers, and handles snapshots and restores.
//
// The state is a function of the applied entries alone. It does not depend on
// map order, a clock or the host's time zone database, because each entry carries
// the leader's time and UTC offsets.
//
// A State is not safe for concurrent use, except that the methods which are
// documented as read-only may run concurrently with each other. The messages
// that it returns share memory with it and must not be modified.
//
// # Entries
//
//   - Time is the leader's. If an entry is up to one minute behind the state, the clock holds, so a
//     failover just after 22:00 does not undo the rules that started then. If it is further behind, the
//     clock follows it, so a leader whose clock was years ahead does no lasting damage.
//   - UTC offsets are in the first entry of every minute and of every term. Followers never read their
//     time zone database.
//   - Validation that needs no state is done by the leader before it proposes. Authorization, If-Match,
//     scope targets and limits are checked when the entry is applied.
package state
