# A follower and a replay got different events

Found by the recorded load and its checker, which a model wrote. The check "followers agree with a replay" failed in every run.

**How it showed.** Under faults, a live follower lacked up to 29 of 6,828 events that a replay had. Expiries stood elsewhere among the rule changes, and each reader had another `time` in the same `gap`.

**Cause.** A stream merges two logs, the audit trail and the record store's events. Nothing related their positions, so the order depended on when a stream read. So did the [omission of an enforcement](enforcement-event-follows-its-rules-change.md) that follows its rule's next change. A gap had the time of the read.

**Fix.** The record store's leader logs the audit trail's position, at most every 200 ms, and each event copies it. A stream passes a rule change only once that position covers it, or an event names its version.
The merge is then a function of what is stored. It replaces the search for rule changes that no pending event depends on. A stored gap has the time of its report.

| Also considered | Why not |
|---|---|
| Deliver every enforcement, also behind its rule's deletion | The stream would end with a cap that reads enforced and does not exist |
| List the omitted ones in a `gap` | Each cap that is replaced just after an owner's round would make all readers load the whole state |
| Keep the position in the leader's memory | It would have to exclude the proposals in flight, and a new leader's control state can lag |
| Merge by time | A report can be late without bound |

**Test.** `TestFollowerAndReplayHaveTheSameEvents`, `TestStoredGapHasTheTimeOfItsReport`, `TestEventsHaveTheHighestAuditNumberThatALeaderHasLogged`.

**Cost.** `rule.saved` and `rule.deleted` arrive up to 200 ms and one commit later, and wait for a record store's leader whose control state lags. The record store has up to 5 more entries a second, which share the fsyncs of the owners' reports.
A replay now lacks the late enforcements that only a prompt reader used to lack. Before the finalization there is no position, and readers can still differ.
