# A grant authority and delivery machines

## Problem

One function, `serveCharger`, chose limit, fallback, lane, anchor, renewal and resend. Every rule for speed had entered the
code that keeps fuses safe, and outside checks of `f5d0639` found wrong answers there: a slow charger never charged, a takeover
stopped healthy vans, and each edit forgot all deadlines. OCPP needed a second way to deliver, too.

## Choice

| Package | Knows | Does not know |
|---|---|---|
| `authority` | Ledger, ceilings, fences, which caps are enforced | Frames, resends, timeouts |
| `delivery` | One charger's frames, anchors and liveness | Other chargers' currents |
| `reconciler` | Targets, and whose turn it is | Whether a grant is safe |

`Issue` checks each grant again and panics. The reconciler recovers, stops that depot and reports it. Recovering every panic,
and not only the assertions, also covers an index error that the same input would cause in each successor. Mutations must now remove the
assertions as well, or they never reach a charger.

## An edit keeps the epoch

The first plan was one epoch for the depot's whole life. That is wrong: a charger that moves from a depot with epoch 100 to one with epoch 50
rejects every grant. So an added charger gets the edit's revision as its own epoch, which exceeds all that it has seen and precedes any successor's.

A cheaper option was a new epoch number for each edit with the ledger carried over, which needs no change in the store. It lost because acknowledgements
of several epochs would have to count, and every edit would attach all connections again.

Each edit rejects the ceiling writes in flight. A second revision, for edits that keep the list of chargers, was not built: cuts and renewals
need no write, and an increase only needs one gap between two edits that is longer than a commit.

## Known to be enforced

Two vans hold 7 A each on 14 A, one goes silent, and the successor counts it at its ceiling of 11 A.

| Option | Result |
|---|---|
| Allocate around the ceiling (`f5d0639`) | The other van stops for 29 s. |
| Estimate the silent one at its fair share | It passed that case. In the scenario of repeated takeovers the silent charger's lease had ended, its share was 16 A, and each takeover cut its neighbour from 32 to 16 A. |
| **Leave it only its fallback, and let the ledger withhold the rest** | No cut in either. |

That is right only under a cap that has held, so each write carries the latest revision whose caps all did. One number for the depot is enough, although a cap that
stays blocked on one circuit makes later caps on others count as pending after a takeover. A bound for each circuit would have added 41 numbers to each write.

## The stored hold

A silent charger's remaining hold is rewritten each second, and a successor counts it from its own start. With a takeover every 5 s, its neighbour
starts after 34 s instead of never. The hold is stored only from the second write of a silence, so a charger that reconnects at once does not wait for its removal.

## The rise to 6 A under a pending cap

In one rolling restart, nine chargers rose from 0 to 6 A under a recent rule version while their circuit exceeded a cap saved 2 s before. That history is lost, but the
old code has a path to exactly this. An increase to 12 A is reserved and still queued, the cap arrives, and the cut to 6 A replaces it in the queue. The ledger
falls from 12 to 6 A while the charger rises from 0. Resends also took the newest rule version, which made an old increase look recent.

Neither raises an exposure, and the cap was not yet `enforced`. Sending 0 A instead would stop a vehicle whenever the 12 A did arrive, so the first path stays, with a
scenario in `reconciler/testdata/pending_cap.txt`. A resend is now the same frame, which removes the second.
