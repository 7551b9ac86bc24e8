# One recorded check of all features together

## Problem

[`test/audit`](independent-check.md) has only native chargers and plain rules. OCPP with a CSMS, departures, site nodes, zones, meters and restores each had tests of their own,
and no independent record had them together. A model that wrote none of the product listed the manual's promises, and built [the recorded check](../docs/recorded-check.md).

## Design

| Question | Choice | Rejected |
|---|---|---|
| Language | Python, on the firmware, stations and cluster of `test/cases/lib`, which already had steps, the second path and both OCPP versions | Extending `test/audit`, which lacks all three. The cost is scale: 105 chargers and 200 changes a second. |
| Currents | Derived from the recorded frames as step functions, so an excess of 1 ms shows | Samples. The first finding below lasted 44 ms. |
| Zones | A TUN device that returns each packet late, behind a routing rule for each pair of nodes | `netem`, which the kernel lacked, and the product's own forwarder |
| Latency | Three depots whose vehicles and links never change, so the expected limit is a division | A second reference allocator. `test/audit` has one. |
| Needless stops | 10 s at 0 A with room by a pessimistic sum | An exact model, which would have to repeat some 60 known faults. The stop found below showed only in the final limits. |

## Findings

| Promise | Finding | Cause | Outcome |
|---|---|---|---|
| P1 | A secured cap of 56 A had 70 A, three seconds after a restore. A directed test made that 60 A under 30 A, for the whole cap. | A restore erases the stored steps. Firmware that does not list its steps got a grant without them, while cut-off neighbours held that current. The simulation's oracle withdraws `secured` at every restore, and all its firmware listed steps. | Fixed: restored records have unknown steps, as after a site. A sequence and a mutation cover it. |
| P4, P8 | An OCPP vehicle stayed at 0 A for 26 s after its link had returned, with a target of 8 A. That is almost 5 minutes with the default lease. | It had missed a grant, so only 0 A was allowed until it accepted one. That grant was held back as a needless stop. | Fixed |
| Billing | A message overtook an earlier one after 4 s, and others were rejected although the CSMS had refused nothing | The probe for a message that always fails followed three missing replies, which assumed 30 s for each. A closed connection takes none. | Fixed: they must span a minute. So must seven errors, which took 11 s when the charger changed gateways. After that minute a probe can still overtake, in 2 of about 25 runs, which is now a known fault. |
| Energy | 2 to 62 Wh were missing from a depot in most runs | An idle charger's register was not used until its next session. And an old `Status` that a new owner dated on arrival made the register pass for another meter's. | Both fixed |
| Billing | A message arrived twice although its gateway had the reply | The gateway was cut off from the outbox, and another took the queue. No protocol can tell that from its death. | The manual now names this cause. The outbox marks the message. |

A wrong guess: the stop was first blamed on a neighbour's stale step ceiling, because the status said that it waited for cuts. Its length, exactly one lease, gave the cause away.

The first runs also failed by errors of the check, which were corrected before it was committed:

- It took a session's number for the firmware's, and the rule in a deletion's audit entry for a saved one.
- It counted a session's end as stored once an owner had echoed it, although that owner was killed 0.4 s later.
- It applied the offline limit to a site that was cut off while a central controller had its depot.
- The shared firmware's connection task ended if a gateway closed during the handshake.

Two later failures were traced to stated limits, and became counted exemptions:

- A gateway was paused 3.7 s after another had been cut off. Some chargers had not replaced their first path yet, which the protocol delays by up to 5 s, so a safety cap stopped their neighbours.
  A directed run showed that for 3 of 36 chargers.
- A site's link returned 1.4 s before the stores were destroyed. The event stream shows that it delivered its records 0.1 s before that, so the archive lacked four sessions' ends. The registers kept the depot's energy exact.

## The checker can fail

54 errors that are planted in a record each fail their check. Two of them passed at first, and were too weak: grants without steps need a cut-off charger to matter, and a `blocked` cap can already hold.
Five errors were planted in the product, in two builds:

| Error | Violations in one run |
|---|---|
| A cut frees current when it is sent (S4) | 19 of ratings, 30 of enforced caps, 4 of secured caps, 1 of a total, 6 of meters. Some may be from the next row, which had the same build. |
| A site ignores its offline limit (D4) | 2 of the offline limit |
| An error of the CSMS counts as a delivery | 81 lost messages, 55 wrong transaction ids |
| Deletions get no audit entry | 33 in the audit trail, 33 missing events |
| A new owner's first readings are counted again | 106 sessions, 14 depots |

## On the released code

At f24cc10e, after the last fix and with the narrowed exemptions, seeds 601 and 602 passed. They saved 41,549 and 27,179 writes, and had 793 and 777 vehicle stays.
They used the exemptions of three known faults: 72 sessions that native firmware never reported, 14 gaps in place of a former owner's events, and 3 billing messages whose reply did not reach the outbox. Latencies were not judged.

## More kinds of caps, chargers and links

The load now has caps in watts and percent, daily windows, an `uncontrolled` station, firmware that takes 4 s to apply a limit, two sites on 512 kbit/s that receive large batches, and servers that run for a third of the time.
Five more planted errors fail the new checks. They alter the stored record, which has none of these, so it did not have to be replaced.

Seeds 9101 and 9102 ran without these additions at 3910687e, and 9103 to 9108 with them, on four cores of a busy machine. No limit was exceeded, and no acknowledged write was lost outside a restore's last second.

| Violation | Seeds | Cause |
|---|---|---|
| A session of 21 s was listed 34 s late, and ended before its start | 9104 | The product. A site that was paused dated an old `Status` on its arrival. |
| An OCPP vehicle was never resumed | 9108 | The product. Its station rebooted between the end of a pause and its queued stop, and the new connection knew of no pause. |
| A billing message arrived twice | 9101 | The check. It missed the outbox's mark for an id with a suffix. |
| The same, without a mark | 9102, 9105, 9106 | A known fault that had no exemption: the CSMS's reply is lost while the outbox is unreachable. |
| A site's final status got 503 | 9103 | The load. The status listed 2,100 active rules, which did not pass the uplink in 3 s. Those rules now start tomorrow. |

## On the final code

A model that wrote none of the product made these runs, without `--latency`. None exceeded a rating or a cap, or lost a write outside a restore's last second.

| Product code | Seed | Result | Cause |
|---|---|---|---|
| 9aad7804 | 9101 | A depot never recovered | The check. The last cap was 27 A above an `uncontrolled` charger of 32 A, so `over_cap` was right. Since 00272a61 the check requires that condition, and then deletes the cap. |
| | | 47 billing duplicates | That timeout. The run ended before it read the outbox's marks, of which there were 67. The CSMS had dropped its reply to each of the 47. |
| 9aad7804 | 9101, corrected check | Two sessions of 4 s were listed 32 s late, with 0 s | [The product](bugs/energy-first-status-in-pause-misdates-session.md). A site was paused 1 s after its start, so it had no earlier `Status` to date them by. Fixed in 8bbe5209. |
| 9aad7804 | 9201 | Passed | All 63 planted errors fail their checks in this record. |
| 7a03c19a | 9301, 9302 | 91 violations of final limits, P8, events, readiness and the plan in 9301. One readiness request got 503 in 9302 | The machine, by their times. Both runs shared four cores with the planted errors, at a load average of up to 174 on 32 cores. After their last fault, both stalled for the same 45 s, and their recorders stood still for up to 5.5 and 3.4 s. Leases expired in 9301. Every violation lies in that stall or within 10 s after it. The seeds were not run again. |
| 3b0044d0 | 9303 | Passed | |
| f3437c0f | 9101 | Passed | It had the cap of 27 A, and the same restart and pause of the site. |
