# A total's history missed the second of two equal rises

- **Case:** seed 3524018571 at cd1c64c. Later changes of timing had made it pass.
- **Found by:** the deterministic simulation, run by a model.
- **How it showed:** A meter's reading rose by 17 A twice within 0.3 s. The history had the second excess of the total only from the next budget report, 8 ms late. One that ended before that report was missing altogether.
- **Cause:** An owner repeats a `LoadRise` until its commit, so the store ignores one that equals the previous. Two rises between the same two confirmations have the same start and peak, and may have the same size.
- **Fix:** Each further rise with the same start begins 1 µs earlier. The store is unchanged, so older logs replay as before.
- **Test:** `TestHistoryOfATotalHasEqualRisesBetweenTwoConfirmations`. The seed also passes at cd1c64c with this change alone. It was not run on real processes, whose confirmations are 50 ms apart.
- **Cost:** None was measured.
