# A longer settle time missed the cuts that were made while its edit was on its way

**Found by** the deterministic simulation with held updates, run by a model.

**How it showed.** An edit raised `settle_seconds` from 0 to 10 s, and reached the owner seconds late. The owner had cut that charger meanwhile and released its current at once.
It then applied the edit, gave that current to a neighbour and reported the caps as enforced: 18 A on a rating of 14 A.

**Cause.** An edit postponed only the reservations that the ledger still had. The oracle ignored all reports for 11 s after such an edit, which hid the fault unless the edit was later than that.

**Fix.** The edit also brings back what the charger's account has released within the added time. The ledger's peaks have those currents, from before the latest confirmation on, and no confirmation overtakes an edit (S21).
A successor needs nothing more: the store rejects the writes of an owner that lacks the edit, so the stored ceilings cover those cuts. The oracle's 11 s remain only after a restore has lost the edit.

| Option | Verdict |
|---|---|
| Count the charger at `max_amps` for the new settle time | Not built. An edit of a whole depot would exceed its ratings on paper, and pause vehicles |
| Count it at its stored ceiling | Not built. The slack of 4 A would do the same under every binding cap |
| Send the edit ahead, like a safety cap | Not built. It shortens the delay and does not end it |

**What no owner can do.** Until the edit arrives, the owner has the same inputs as without it, and P4 makes it move the current. So an edit is like a cap: first saved, then [in effect](../../docs/topology.md#changing-it).

**The other edits.** `TestLateEditSchedules` holds each of the 25 kinds back for up to 20 s, while vehicles come and go and caps are saved. Before the fix, 3 of 4,000 schedules failed, all by the settle time.
For an OCPP charger, the store's ceilings replace the ledger at each stricter edit. A 26th kind, a higher `max_base_load_amps`, found [another bug](total-misses-metered-base-load-edit.md).

**Tests.** `TestLongerSettleTimeCoversTheCutsWhileItsEditWasOnItsWay`, and `TestLateSettleTimeSchedules`, of which 5 in 400 failed before and none in 3,000 after. It was not run on real processes.

**Cost.** For the added time after such an edit, a recent cut of that charger frees nothing, and a cap that needs it is pending.
