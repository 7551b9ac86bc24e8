# One meter's brief excesses displace those of other rules

**Found by** the work on the [cap history](../cap-history.md), by a model. It has no script.

**Cause.** Each tier had one log of 12 MiB for excesses under a second. A load that crosses a cap again and again adds a record each time.

**Fix.** Each depot has a leaky bucket for the brief excesses that a rise causes: 100 in a burst, and one in 15 minutes. Further ones go to a log of 4 MiB, whose loss is
a gap only for the depots that have used it. The totals share one bucket, because their excesses name no depot.

| Rejected | Why |
|---|---|
| Count them in the rule's period, as for frequent changes | A rule that lasts for months would be `briefly_exceeded` throughout, without any times. |
| A bucket for each rule | The start of one fleet cap gives an excess in each of 400 depots. |
| Count the excesses of new versions too | A dispatch signal every 5 minutes would keep a third of its present history. |

**Test.** `TestOneMetersBriefExcessesDisplaceNoneOfAnotherDepot`.

**Cost.** Up to 4 MiB for each tier. Depots with such meters still displace each other's further excesses, and by calculation about 20 of them together can fill the first log within 90 days.
