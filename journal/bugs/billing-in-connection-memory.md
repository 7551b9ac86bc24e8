# Billing facts existed only in the memory of one connection

- **Found by** the independent test of the gateways, run by a model, on real processes. The last five rows come from its review of the code, and were reproduced in tests of the core.
- **Common cause:** The gateway answered or acted before it had the stored facts, or kept a duty only in its session.

| Case | How it showed | Fix |
|---|---|---|
| `gateway-answered-sample-lost-in-store-outage` | A triggered sample was answered after 3 s, kept in memory, and lost at a reconnect | It gets an error like any other message. It never proves that the charger drops messages, and never closes the connection |
| `gateway-unpaired-surrogate-loses-stop` | A stop with half a surrogate pair was answered and dropped | The lenient parser reads it, and it is relayed. A billing call that is not JSON goes to the outbox, and becomes a rejected message |
| `gateway-late-refusal-lost-at-reconnect` | A blocked driver charged on after a reconnect | The outcome of the attempt carries the refusal into the charger's queue. Each session compares its transactions with that list at every step |
| `gateway-early-csms-call-keeps-csms-id` | A remote stop named the CSMS's id, which the charger did not know | A call with an unknown transaction id waits for the claim, and gets `InternalError` after 10 s |
| `gateway-reconnect-duplicates-billing` | The new gateway's dial displaced the connection that awaited a reply | The first dial waits for the claim and for the end of that attempt. The dial that negotiates a version claims the queue first |
| `gateway-second-device-reaches-csms` | A refused device displaced the real one at the CSMS | The owner renews its claim after a binding, at most every 5 s. A gateway takes the new devices without repeating its attachments |
| `gateway-queued-samples-exceed-rate-limit` | 700 queued clock-aligned samples needed 4 connections | `csms.IsBilling` decides for the outbox, the rate limit and the backlog |
| `terminateTransaction` | Its one remote stop was lost with the connection, or ignored | The stop is repeated while its reason lasts. The handover names a transaction that a remote start gave to the wrong vehicle |
| A refusal during a pause | A transaction that had ended at 0 A was resumed under the depot's tag, although the CSMS had refused it | A refusal closes the transaction in any phase |
| `isTriggeredSample` | A sample without a context, or with that of a transaction's end, passed for a triggered one and was lost | No sample is answered without being stored, and the contexts `Transaction.` never count as triggered |
| `isBootRefused` | After the gateway gave up a repeated boot, it delivered nothing on that connection | Giving up the boot ends the wait |
| `addEntry` | Two equal notifications of one second reached the CSMS as one | One that equals an answered notification within 5 s of that one's arrival is new, since no charger times out so soon |

## Tests

`TestReconnectAtAnyStepLosesNoAnsweredMessageAndNoRefusal` injects four kinds of reconnect at each of 30 steps, for both versions and both answers of the CSMS. Before the fixes, 63 of its 480 runs failed.
The other rows have tests in the files `reconnect_test.go` of the packages `ocpp` and `csms`, `TestCSMSIsNotDialedWhileAnotherGatewayAwaitsItsReply` and `TestClaimNamesEachDeviceSoonAfterItsBinding`.

## Options that were not taken

- **Treating a triggered sample exactly like a periodic one.** Each connection of OCPP 1.6 triggers one. A charger whose attempts are not raised would be disconnected every 17 s throughout an outage of the record store, also without a vehicle.
- **Letting the owner's first frame admit each device that the claim does not name.** That needs no renewal, but keeps a bound device from the CSMS while its controller is down, and no new charger could negotiate its version.
- **Keeping refusals in the handover.** A forwarder has no owner to give them to.

## Costs and limits

- The first dial follows one commit of the record store, or 2 s in its outage. A charger that offers both versions claims its queue twice, and its upgrade takes up to 1 s longer in that outage.
- An `Authorize` ends the wait for the previous holder after 2 s, so a CSMS that needs longer for a reply can then get a marked duplicate.
- The queue stores refusals from cluster version 6 on. Before the finalization, only the connection that has the reply acts on one.
- A second device that connects within 5 s of the first one's binding can still reach the CSMS once.
- Two equal notifications with a reconnect between them look like a repetition, and arrive once.
- A misdirected resume is forgotten if the connection ends before its transaction has an id.
