# Evidence for enforced, and for an excess

## Problem

Status and the cap history read the ledger's exposure, which is built for another purpose: an upper bound for headroom, if chargers follow their limits.
That gave wrong answers in both directions.

- `enforced` without evidence. A sample of 50 A was forgotten when its charger went silent, sent a `Status` without a sample, or changed owners.
  Under a cap of 0 A it was clipped to the exposure, so that cap read `enforced` for 4.8 s. An OCPP charger without samples was trusted for ever.
- `exceeded` without evidence. Inherited ceilings, draining chargers and loads from before an outage all passed for proof. Flags of the reservations
  had been added to exclude single cases, and five more cases were listed as known faults.
- Time that nobody had judged. The store dates an entry before it commits it, and confirmations overtake it. With 0.4 s for each fsync, a safety cap of 30 A read `enforced` for 0.31 s at 64 A.

## Three loads instead of one

The ledger now has two more sums beside each exposure. Neither changes a grant.

| Load | Has | Decides |
|---|---|---|
| Confirmed | What this owner has granted, or a charger has reported to it | Whether the history says `exceeded` |
| Exposure | Also stored ceilings and draining chargers | Headroom |
| Possible | Also suspected draws, and limits from before the steps of untrusted clocks | Whether status and the history say `enforced` |

Anything between the first and the third is an `unconfirmed_limits` gap. One comparison replaced those special cases, and status lost its separate check of untrusted steps.

An excess that confirmed limits prove may also have an unconfirmed part. Recording only the confirmed amount would understate it, and recording a gap would hide a proven excess.
So it has the upper bound and `unconfirmed_amps`. The cost is that a charger which is cut off across a takeover turns `exceeded` into a gap, although its ceiling is most often exact.
Treating the ceilings of unresponsive chargers as exact was the earlier rule. It fails when a charger returns and is cut while no write commits.

## A suspected draw is stored

| Option | Verdict |
|---|---|
| Keep it in memory, and stop clearing it | Fixes silence, but a takeover loses it. |
| Raise the limit ceiling | The earlier way, for chargers that were known to overdraw. A successor cannot tell it from a grant, and cuts neighbours for one wrong sample. |
| **A field of the record** | One write when it changes. `topology reset` clears it. |

Which sample is suspect? The acknowledgement of a cut usually has a sample from before it, so a comparison with the present limit would block every cut for 5 s.
A comparison with `max_amps` missed 32 A under a cap of 20 A. It now goes by the limits of the last `settle_seconds` + 3 s on the charger's clock.
The first attempt also let the exposure restart that window. The simulation showed that this doubled the settle time of a charger that reports often, in about 3% of the directed schedules.

## OCPP chargers without samples

Blocking `enforced` alone would have left ratings unprotected, so such a charger loses its trust after 150 s. It regains it with two samples within 150 s, because one sample
would make a charger with a 15 minute interval change its trust, and repeat its setup, four times an hour. A backlog in the charger does not count, or an outage of billing would stop a fleet.

The simulated chargers had sent no samples. With them, 2 of 6,000 OCPP schedules showed an old bug: a `Status` that was delayed across a takeover made a sample from before the predecessor's cut
look new, and so prove an overdraw. Dating it by the store's clock failed, since gateways need not agree with that. Distrusting only an owner's first `Status` failed too, because the second can be as old.
The sample is now compared, on the gateway's clock, with the first `Status` that showed the predecessor's last grant.

## What a report covers

| Option | Verdict |
|---|---|
| Extend each gap back by 1 s, and record commits over 1 s as gaps | The earlier way. It missed readings, and turned time that had read `enforced` into a gap. |
| Each report names the revision that it has judged | The store needs the date of the next revision for each depot, and so a queue of dates. A scheduled start has no revision until it is activated. |
| **Each confirmation says how old the oldest pending change is** | The leader has that list anyway. The owner reports up to that date, and the store needs no logic. |

That date alone would also do as the start of a new rule's comparison. But on a busy store it precedes the rule by a whole commit, and would turn an earlier load into an excess. So each update has its own date as well.

## Capabilities and timers

The owner took `supports_steps` as a sign of `requires_idle`, and assumed `forbids_increase`. `Hello` now declares both, and `stopped_at`. Under a pending cap, other firmware gets at most the limit that it has proven.
Sending that at once stopped vehicles whose start was only unacknowledged, so the owner first waits for the answer, for up to 1 s and two answer times, and probes with a `Fence`.
A renewal that is delayed past an expiry can still restore the earlier limit. Only firmware can prevent that. Extending no lease under a pending cap would, but would stop vehicles beside every neighbour that settles for over 15 s.

A successor used to infer an unstored increase or stop from the difference between ceilings, targets and reports, in five functions.

| Option | Verdict |
|---|---|
| Start every interval again at a takeover | Simplest, but each failover would delay every OCPP increase by 30 s. |
| **Store that an increase is pending before granting it** | Only those intervals start again. Most paced increases waited for the write of their ceiling anyway. |

A stop cannot wait for a write. So a vehicle at 0 A under a stored ceiling above 0 A counts as stopped at the takeover, unless its firmware dates the stop or declares that it would.
