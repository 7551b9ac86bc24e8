# A stream of events

## Problem

Nobody learned of a plug, a fault or a vehicle at risk without polling status. A stream must resume on any api node, survive takeovers, and cost the main job nothing when its reader is slow.

## Where events come from

| Option | Result |
|---|---|
| Api nodes subscribe to the controllers, and buffer for their readers | Not built. A cursor would be valid on one node only, a restart would lose the buffer, and a slow reader would need a policy. |
| Owners append an event at each transition | Not built. A new owner sees every vehicle arrive again, and the transition that a crash has swallowed is lost for good. It also puts work into each step. |
| **Owners report states every 2 s, and the record store logs what differs from its stored state** | Chosen. A takeover repeats nothing and loses no lasting change, and the steps have one more flag to set. The cost is 2 s of delay, and states that are shorter than that. |
| Rule changes are copied into the same log | Not built. It would write the 5,000 changes a second twice. The cursor has a position in the audit trail instead, which already has their scopes and gaps. |

## Smaller decisions

- **Readers poll the stores,** four times a second while idle. No queue exists for a reader, so there is nothing to bound but the number of streams.
- **The cursor has a checksum of the record group's id.** A restore starts another group, whose event numbers repeat earlier ones.
- **A condition must be seen twice.** Each takeover passes through `unresponsive`, and each cut through `over_cap`.
- **The stream is written by hand, not with huma's `sse`.** That package answers 200 before the handler can refuse a cursor, and flushes each event by itself.
- **The webhook is a command, not a feature of the api.** No server then dials an address that a user has supplied.

## An outside client

The first version advanced the cursor with a message that had only an `id`, as the standard allows. The npm package `eventsource` ignores such a message. With its connection cut every 1.5 s, and once before the first event, it received 84 of 100 events and no `gap`. The message now has the type `cursor` and data.
