# `rule.enforced` could follow the deletion or replacement of its rule

It was listed among the known faults.

**How it showed.** A report that reached the record store after a reader had passed the rule's next change was delivered behind that change.

**Cause.** The two come from different logs, and a cursor only moves forward.

**Fix.** A stream leaves out the events of a version whose end it has passed. It remembers the versions of the caps that it has seen, and looks up others in the audit trail, at most 32 for a page.

**Test.** `TestLateReportKeepsTheOrderOfItsRule`, `TestOpenStreamOmitsOnlyTheEventsOfReplacedVersions`. **Cost.** A later reader could get such an event that a prompt one did not, until [the two logs got one order](readers-get-different-events.md).
