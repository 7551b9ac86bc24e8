# A charger that has recovered counted as slow until its next grant

- **Cases:** chaos seed 19676
- **Found by:** a chaos run on real processes, traced by a model.
- **How it showed:** A charger applied two grants in 2 s each, and recovered. It kept its worst-case share until a renewal 9 s later, so convergence took 1.12 s (P7). Others stayed at 0 A for over 6 s after a gateway had stalled in a takeover.
- **Cause:** Only a grant measures how long a charger takes, and one that has its share gets none before its renewal.
- **Attempt, not kept:** Each answer of a slow charger with unmet demand on a metered circuit caused another grant. The test and 3,000 meter schedules passed. But such a charger is then always applying a grant, so every takeover would [delay its next cut](open-controller-faults.md#late-limits). An overload that makes all chargers seem slow would also multiply the grants. Neither cost was measured. A backoff only shortens the delay.
- **Fix:** Firmware whose apply delay has fallen sets `awaits_echo` once nothing is pending, which causes one grant. A slow link shows in repetitions without a prompt reply. The owner then probes it, and sends a grant after a prompt answer. A probe is never being applied, so it delays no fence, and none is sent while the depot is congested.
- **Wrong guess:** One prompt answer ended the probes. It could be the late answer to an earlier repetition, so it takes two.
- **Tests:** `TestRecoveredChargerGetsMeteredCurrentWithinASecond`, `TestSlowChargerOnAMeteredCircuitGetsOnlyItsRenewals`
- **Cost:** One probe and its resends for each round trip, while a vehicle behind a slow link needs more than its worst-case share.
- **Still open:** Firmware that does not announce a shorter apply delay waits for its renewal (`TestChargerThatRecoversUnannouncedGetsMeteredCurrentWithinASecond`).
