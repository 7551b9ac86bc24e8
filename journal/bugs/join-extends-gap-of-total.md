# The gap of a depot that joined a total started with an earlier edit

- **Found by:** a sweep of the simulation, run by a model (`940008559@TestSchedules`).
- **How it showed:** The history showed a gap from an edit of the total, 25 ms before the join. Once that version was merged, those 25 ms read as enforced.
- **Cause:** A timeline extends the first excess of a version back to its date. A join resets the total's intervals, so its division passed for that first one.
- **Fix:** From version 6, a rebuild that changes neither the version nor starts a budget marks its excess as not starting with the version.
- **Rejected:** Comparing the time with the version's date, which would also shorten the excess at a scheduled start.
- **Test:** `TestGapOfAJoiningDepotDoesNotStartWithAnEarlierEdit`. It was not run on real processes.
