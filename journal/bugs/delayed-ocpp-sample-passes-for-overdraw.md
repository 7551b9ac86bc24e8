# A delayed sample from before a cut made an OCPP charger count as overdrawing

- **Found by** a sweep of the deterministic simulation (`851060003@TestOCPPSchedules`).
- **How it showed:** A compliant charger counted at its hardware maximum until an admin's reset. The `Status` that accepted its cut from 9 A to 0 A arrived 58 s late, with the first copy of a sample of 9 A.
- **Cause:** The owner dates a sample by the arrival of its `Status`, and had long released the lease of 9 A. The sample was otherwise compared only with the limit in that `Status`. [Native chargers](late-samples-pass-for-overdraw.md) and a predecessor's cuts were covered already.
- **Fix:** A sample from before the acceptance of a cut, plus the settle time, is compared with the limit before that cut. Both times are by the gateway's clock. Each cut keeps its own deadline: a first fix kept only the latest cut, and an independent review by a model showed the same fault after two cuts.
- **Also considered:** keeping the highest limit across successive cuts. A limit that alternates would then hide an overdraw for ever.
- **Test:** `TestDelayedSampleFromBeforeAnOwnCutIsNoOverdraw` and `TestDelayedSampleFromBeforeTwoOwnCutsIsNoOverdraw`. It was not run on real processes.
- **Cost:** None known. A sample above the earlier limit still counts.
