# A backlog had `rule.enforced` after that rule's deletion

Case: `clients-events-backlog-reorders-rule`. Found by the independent test of the clients, run by a model.

**How it showed.** A resumed stream ended with a cap that read enforced and did not exist.

**Cause.** Each page had all rule changes before the depots' events.

**Fix.** A change waits for the events about its rule's earlier versions. An event that reaches the record store after the change can still follow it, which is a known fault. Dropping such an event was built and taken out: whether a stream drops it depends on when it reads, so two readers would get different events.

**Test.** `TestBacklogKeepsTheOrderOfEachRule`. `TestLateReportKeepsTheOrderOfItsRule` is expected to fail.

**Cost.** While the depots' events have a backlog, a page of the audit trail can be read more than once.
