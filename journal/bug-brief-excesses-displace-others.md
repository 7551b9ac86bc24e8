# One meter's brief excesses can displace those of other rules (open)

**Found by** the work on the [cap history](cap-history.md), by a model. It has no script, and was confirmed only by reading `addExcess`.

**Cause.** Each tier has one log of 12 MiB for excesses under a second. A load that crosses a cap again and again adds a record each time.
Lasting excesses and the other tier have their own logs, and a query reports the displaced time as a gap.

**No fix was built.** The existing remedy for frequent rule changes counts such excesses in the rule's period. For a rule that lasts for months, that would turn
its whole history into `briefly_exceeded` without any times. A share of the log for each rule needs a log from which single records can be dropped.
