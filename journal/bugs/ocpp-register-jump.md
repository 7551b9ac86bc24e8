# A jump of the register, or a restore, gave a session energy that it never had

- **Found by** reviews of earlier fixes of the energy records, by a model, which left tests that were expected to fail. Case: `ocpp-register-jump-counts-as-energy`.

## A jump

- **How it showed:** A charger of 22 kW had a `finished` session of 50,085 Wh after 14 s.
- **Cause:** A second reading confirmed any rise, because a charger without a clock dates its queued samples when it sends them, and so looks as fast.
- **Fix:** The arrival times tell the two apart. A charger that has paused, over 2 minutes after it connected or had a backlog, has no queue, so the time between two later readings is true.
  A rise of over three times the station's power then moves the start instead of counting. The session becomes `incomplete`, since the energy of that one interval is unknown. A register that returns moves the start back.
- **Not taken:** Bounding each rise by the station's power, which would discard the true energy of a charger whose topology has too few phases.
- **Tests:** `TestJumpOfARegisterIsNoEnergyAndLeavesTheSessionIncomplete`, `TestEnergyFromTheQueueOfAChargerWithoutAClockIsNoJump`.
- **What remains:** A jump between readings that may have been queued still counts, as does one of a register that counts from the start of the transaction, and one at the end that [fits the whole transaction](ocpp-samples-without-unit-lose-final-energy.md).

## A restore

- **How it showed:** A restored 1.6 transaction that had begun offline got the stop of a later one, and all energy until then.
- **Cause:** Such a transaction may have an id of the charger's own, so any unknown id passed for that.
- **Fix:** A handover from a restore, or from a closed site, gives that doubt up. The unknown id begins a new session, and the restored one is `incomplete`.
- **Test:** `TestRestoredOfflineStartGetsNoEnergyOfALaterTransaction`. It was not run on real processes.
- **Cost:** If the id was the charger's own after all, its session is split, and only the depot gets the energy between the two parts.
