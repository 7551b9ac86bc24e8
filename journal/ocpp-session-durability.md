# Answering an OCPP start or stop only once it is stored

## Problem

A charger deletes a transaction's message when it has the result. The gateway answered a stop at once, and a start after at most 1 s, and reported them to the owner afterwards.
A session so lost its last energy if the gateway died in between, and whole messages if a connection ended before its first grant. On real processes, with the controllers and then the gateways killed, a session of 9,000 Wh stayed at 0.

The tests for that found three more losses:

- The handover kept only the latest ended session. A backlog of three lost two if the gateway and the owner failed before the owner's next report.
- A session whose stop arrived over 2 minutes after its vehicle had left ignored that stop. A charger that repeats a message after errors can take longer.
- A start of OCPP 2.0.1 without an EVSE was in no handover, so a failure lost its time and its tag.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| Wait for 1 s, then answer and keep the event in the gateway's memory | Leaves the loss in every outage of the store or the owner. |
| Recompute the energy from the register | Gives the depot's energy, as the store does already, but not a session's, and no session that lacks both its messages. |
| The gateway writes each event to the record store, like a billing message | A slow or full record store would block a charger's only queue, and with it the report of the next vehicle. The gateway would also need the session's identity from there. |
| Wait for the handover in the control state, and keep the message from the CSMS meanwhile | No duplicates. But a model that counts a closed connection as an attempt would drop a bill for the sake of a statistic. |
| **Wait for the handover, relay after at most 1 s, and withhold only the result** | Chosen. The handover was written at each start and stop anyway, so there is no further write. The CSMS has the message even if the charger gives it up. |

The wait ends in the same way as one for the outbox: an error after 3 s if the charger's attempts are raised, and otherwise a close after 17 s. So the attempts are now raised without a CSMS too.

## Costs

- In an outage of the store, a charger with one queue sends nothing after its first start or stop, even if the CSMS is up. Before, its billing went on until it reconnected.
- Samples do not wait, even before the first grant. The owner needs them to learn an inherited draw, and the stop has the sum.
- Caps come first. A charger that follows no limit gets no errors, since a stop would have to wait for its next attempt. While its sessions are refused it gets its result after 1 s, since a remote stop needs the id in it.
