# OpenADR

The options were compared on paper, and only the chosen ones were built.

## No failure lifts a cap

An event is cancelled by its absence, so a list that is incomplete for any reason looks like a cancellation.

| Option | Verdict |
|---|---|
| One rule for each event and interval, replaced when it changes | A bad answer could raise a cap through the replacement, and priorities need the overlap of events anyway. |
| One rule that the client moves at each boundary | No cap would start while the client is down, and none could be secured. |
| **Scheduled rules that are named by their content** | Chosen. A write only adds caps, so the deletion is the one place that can lift any. |

That deletion needs two successive polls that understood every event. Pages are selected by `skip`, so one poll misses an event if another is deleted between its pages.
The cost is that a cancellation takes one poll longer, and that one malformed event delays all of them until the rules' own ends.

## Where the specification is unclear

| Subject | Reading |
|---|---|
| A start of `0001-01-01` with a duration of an hour | Literally that hour has long passed, but the guide calls such a start "now". It counts from `createdDateTime`, which errs towards the cap and is the same in every poll. |
| `startInterval` | One example of the guide has it as the first reported interval, and the next as the last. It is the last unless too few intervals precede it, which satisfies both. |
| Intervals that are not whole quarters of an hour | No report is sent. Dividing a quarter's energy would pass an estimate for a reading in a settlement. |

The client is written by hand. It needs five requests, and code generated from the whole specification would have been many times its size.
