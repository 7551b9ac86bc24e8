# OCPP billing through an outbox

## The problem

A gateway has no disk, so v0.4.0 kept each billing message in its charger by answering with errors, and a copy of up to 16 KiB in the control state.
Most chargers have one queue. A waiting message therefore held back the statuses and the transaction ids that a stop or a resume needs, and each fix added an inference about what was behind it.
Beyond 16 rejected messages some were dropped, one failing start held up the rest for 24 hours, and the copies of a removed charger waited for ever.

## When a message goes to the outbox

| Option | Verdict |
|---|---|
| Always | Not built. The charger would never get the CSMS's answer to a start, so a blocked driver would charge until a remote stop, and each sample would cost two commits. |
| Only while the CSMS is disconnected | Not built. A slow CSMS delayed a stop by 16 s, and a rejected message blocked the queue. |
| After an error, without a connection, or after 2 s without a reply | Chosen. The timeout is 250 ms while a session must be stopped. The outbox records the call that is in flight as its first attempt, so a slow reply causes no duplicate. |

A direct relay needs a claim that shows the charger's queue as empty. Otherwise a new gateway could overtake the messages of the previous one.

The message id is a digest of the action and the payload. A charger's repetition at another gateway thus gets the same id and the same 1.6 transaction id, without any shared counter.
After an error the id gets a suffix, because a CSMS that recognizes the id would repeat that error.

## An outage, or one bad message

`InternalError` and silence do not say which of the two it is.

| Option | Verdict |
|---|---|
| Reject a message after a number of failures | An outage would move the whole queue to the rejected messages, which an admin must retry. |
| Never reject it | One message blocks its charger's billing for ever. |
| Reject it if the CSMS answers heartbeats | A CSMS whose database is down still answers those. |
| Send a later billing message as a probe, and reject the first if it fails again after the probe was accepted | Chosen, after 7 errors or 3 missing replies. If an outage ends between a failure and its probe, that probe arrives early. |

`TestRandomFaultsLoseAndReorderNothing` runs 300 schedules of lost replies, outages of both sides and changes of gateway.

## The copies of v0.4.0

The raise to format version 5 moves them out of the device states, and the leader imports them. No queue can be claimed before that, so a repeated import adds nothing and no new message overtakes them.
An upgrade from v0.4.0 in an outage of the CSMS delivered all three transactions once: one that was running, one whose start the charger had dropped, and one of a removed charger.

A stop with the id -1 and without an id tag gets the id of a dropped start only at a charger that is known to have one connector. The first conversion required an equal id tag, and a backup of v0.4.0, which has none, showed that.
A charger that sends such a stop only after the upgrade keeps the id -1.

## What remains

While neither the CSMS nor the outbox answers, the message stays in the charger as before. So the code that raises its attempts, and the assumed vehicle, remain.
The package grew from 9,041 to about 9,800 lines, of which the session has 3,900.
