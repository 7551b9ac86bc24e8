# A cap read `enforced` while a draw above `max_amps` awaited its proof

- **Case:** seed 95348102545 of `TestEditSchedules`
- **Found by:** the deterministic simulation, run by a model.
- **How it showed:** A native charger ignored its limits and measured 32 A, and its `max_amps` was lowered to 12 A. A restore and two takeovers followed within 4 s, and a cap of 15 A read `enforced`.
- **Cause:** Since [the fix for single wrong samples](one-wrong-sample-stops-depot.md), a draw above the exposure counts only once one owner has seen it for 3 s. Status went by the same number as the allocation, and each new epoch started that proof again.
- **Fix:** The latest plausible measurement or reported limit of an overdrawing native charger is a *suspected draw*. It reserves nothing, so it cuts no neighbour and moves no budget. But `enforced`, `secured` and the count of exceeded caps include it, for caps, ratings and totals. A later Status refutes it, except for the first that an unfenced successor gets, which may be of any age.
- **Takeovers:** The limit ceiling is written at the suspected draw, and a successor takes a limit ceiling above the floor of an overdrawing charger for one. So no format changes.
- **Same mistake elsewhere:** A total read `enforced` between the Status that proved an overdraw and the owner's next step. It now goes by the depot's own budget until that is reported.
- **Second case:** Within 10 s of a cut, the overdraw itself needs two samples, so the first above `max_amps` still left a cap `enforced` (`fixes22-sample-after-cut-reads-enforced`, from the independent test of the fixes, run by a model). A sample above `max_amps` and above every limit that the owner has known is now suspected at any charger. Without a proven overdraw it is not stored, and it ends when the charger goes silent, because no reset could end it then (`TestSampleThatNoEarlierLimitExplainsWithdrawsEnforcedJustAfterACut`).
- **Third case:** After a reset, the floor of the former overdraw passed for such a limit (`fixes25-reset-hides-first-sample`, from the next such test). The exposure now counts only at an owner's first Status, and only without a floor (`TestOverdrawFromBeforeAResetExplainsNoLaterSample`).
- **Open:** That silence makes the cap read `enforced` again (`fixes25-silence-restores-enforced`; `TestCapStaysBlockedIfAChargerGoesSilentAfterOneSampleAboveMaxAmps` is expected to fail). A lasting suspicion would need a stored flag that a reset can clear.
- **Rejected:** Suspecting every sample above the limit. Each vehicle that follows a cut a moment after its acknowledgement would delay `enforced` by a Status, or 5 s.
- **Tests:** `TestFirstSampleAboveMaxAmpsWithdrawsEnforced`, `TestRefutedSampleRestoresEnforced`, `TestSuspectedDrawNamesItsChargerAsTheBlocker`, and the seed.
- **Cost:** One wrong sample makes a cap read `blocked` until the next Status, or until a reset if the charger goes offline first. A successor reserves the suspected draw until the charger answers its fence, for at most a lease.
- **Remainder:** The neighbours' cuts and the cap history still wait for the proof. Within 10 s of a cut or a takeover, an overdraw that an earlier limit may explain is known only from its second sample.
