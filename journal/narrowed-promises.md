# Promises that had been narrowed

Several sentences of the manual excused a failure instead of listing it. A model compared each narrowing since 935a1abd, and each contradiction between pages, with the design's accepted costs.
Only those costs, and physical assumptions about wiring, firmware, clocks and disks, may narrow a promise. Every other exception belongs in a row of the [known faults](../docs/known-faults.md).

| Narrowing or contradiction | Outcome |
|---|---|
| The offline guarantee excepted a charger's budget of raises, and all limits of `offline.md` | **Restored.** A lower offline limit in an unconfirmed restore is [fixed](bugs/lower-offline-limit-waits-for-confirmation.md), except beside a silent charger. That is a new row with a test, and so is a vehicle that keeps 10 of its 32 A after 23 raises |
| It excepted OCPP chargers by their trust | **Restored.** A topology whose `uncontrolled` chargers exceed an offline limit is refused. That an `acknowledged` charger's clock runs is a physical assumption |
| Departures leave more vehicles short after an outage on a tight night | **New row** with a test: 44 against 35. [Other orders](steady-currents.md#outages) cost more on normal nights |
| A takeover changes no limit, but a depot with a plan shares equally until its first plan | **New row** with a test |
| Three stops in an unconfirmed restore had become its accepted cost, with tests that required them | **Listed again**, as expected failures. That cost is that nothing rises, and these limits fall |
| P1, P2, P4 and P8 excepted a forgotten charger, a young memory snapshot, a depot that is held after the confirmation, a divergence and a dispute of the clocks | **Restored.** Each had a row already. So had the slow charger's late cut and lost lease |
| Writes get 429 below 5,000 changes/s on lossy links between zones | **New row**, shown by a benchmark |
| The history overstates a site's excess, and the verifier allows for that | **New row** |
| A driver's own stop at the start of a pause may be resumed | **New row** with a test |
| A sweep passed with up to 20 late limits, needless stops or wrong statuses in 500,000 schedules | It is now an **expected failure** with any, and still fails above that rate |
| P5's 30 s, P2's 5 s, P4's 1 s and the single delivery of a billing message claimed too much | **Stated** beside each: an OCPP charger's lease, a token's pacing, a charger's timers, and a restore |
| P1 bounds a site's clock | Kept as a physical assumption. The proof has had it since the rules for sites were written, and the site reads `CLOCK_BOOTTIME` |
| The guarantee for takeovers is for those between controllers | Kept, since P7 does not cover a site's failure. The stops after a site's restart have rows |
| True meters and attestations, trusted chargers, slow meters and overloads by opt-in, shared clock errors, a plan's floors, caps saved in an outage, a dead site, 429 beyond capacity, retention, lost replies | Kept as accepted costs or physical assumptions |
| Cuts behind many rules or large bodies, lost zones, starved servers, a site's missed correction, its readings and its waiting OCPP chargers, missed sessions, short stays that end trust, `blocked` after a takeover | Had rows already |
| A total over an offline site read `enforced`, untrusted chargers outlasted `max_overload_seconds`, and a restarted site lost its unsent records | Fixed earlier |
| Limits of size, signed status tokens, evicted idempotency keys, the contents of backups, and the targets for CPU | They narrow none of P1 to P8. The manual states each, and marks each missed target |

The pages agree on the other points on which they had differed, such as the sizes of bodies, stale readings, tags and message ids.
