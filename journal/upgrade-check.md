# Upgrading a running v0.4.0 cluster

## Problem

[The releases' recorded data](released-data.md) shows that a stopped cluster opens. It shows nothing of leases, OCPP connections, retried writes and billing messages
that are in flight during the steps of [the manual](../docs/upgrading.md#with-a-stop). A model therefore followed those steps under load, on one machine.

## Method

`dev` of 935a1abd ran 3 stores, 3 controllers, 3 gateways and 2 api nodes, with 3,000 chargers, half of them OCPP. The simulators, and `bench --cluster` with its 80 s of load, kept that binary throughout.
A second client saved a new rule every 50 ms in all three tiers, each under an idempotency key. It also created tokens, and revoked every third.

After about 20 s of load came `cluster status`, `cluster backup`, the replacement of the binary, SIGTERM to all servers, and their start with unchanged command lines.
The audit trail, the cap history and the topology were read before and after. The new `verify` checked the one history that both releases had recorded.

## Results

| | `peak --rate 500` | `curtail` | `peak --rate 500`, started after 9.5 s |
|---|---|---|---|
| New build, seed | b90c7a6e, 21 | b90c7a6e, 22 | 297a8453, 23 |
| From SIGTERM until all had exited | 2.5 s | 2.6 s | 4.8 s |
| Until the first acknowledged write | 3.4 s | 3.3 s | 10.1 s |
| Until all chargers were connected | 5.4 s | 5.3 s | 12.1 s |
| Checks of ratings, and of totals | 318,364; 0 | 133,988; 16,407 | 251,088; 0 |
| Writes of `bench` that were read back | 41,431 | 20,591 | 41,586 |
| Rules and tokens of the second client | 531; 75 | 550; 75 | 557; 75 |
| Earlier audit entries | 11,316 | 5,871 | 11,493 |
| Earlier intervals of the cap history | 1,412 | 964 | 1,457 |
| Violations, lease expiries, failed writes of `bench`, lost or changed records | 0 | 0 | 0 |

The audit numbers had no gap, and each write of the second client had one entry. A repeat of each of its last 100 earlier writes returned the original version. No interval read `enforced` across the restart.
No request waited for the enforcement of a depot's cap, so the verifier's `enforced_caps` was not exercised.

Six further runs had eight scripted stations and a CSMS, over 1.6 and 2.0.1. The CSMS was up, or down from 14 s before the upgrade until 12 s after it, or rejected every stop in those 14 s.
It got the start and the stop of each of 304 sessions exactly once, under its own transaction id. The stations never drew more than their circuit's rating.

## Wrong guesses

- The first run's `verify` reported the second client's rules as unknown to the history. That client now deletes them, after its own check and before `bench` reads the rules back.
- Its comparison of the cap history found 20 depots changed. A [merged interval](../docs/cap-history.md#retention) goes on counting later versions and brief excesses, and so can turn from `enforced` into `briefly_exceeded`. The later runs ignore those fields of merged intervals.
- Two stores logged `rejoining as a learner`, which looked like a lost disk. It is the record store's group forming, and the manual now says so.
