# Open: limits exceed a cap after an OCPP charger moves to another depot

- **Found by** 500,000 new schedules at be465d4, of which 75,000 had edits.
- **How it showed:** In seed 87354181529, two OCPP chargers held 32 A under a rating of 17 A, after a move and a change of the maximum.
  In seed 87354212559 they held 16 A under an enforced cap of 10 A, after a removal, a move and a takeover. Neither drew current at that moment.
- **Cause:** Not traced, and not shown on real processes. The two may have different causes.
- **Fix:** None was attempted, for lack of time.
- **Test:** `TestKnownFailuresOfCaps`.

The same run failed in 19 other seeds, which `open_seeds.txt` pins from 87354000640 on, also untraced: 13 stops or expired leases, 5 withdrawals of `secured`, and an overstated excess in the history.
