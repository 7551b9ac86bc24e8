# An overtaken reading replaced a slow meter's valid one

- **Case:** `sites-overtaken-slow-reading-lowers-load`
- **Found by:** the independent test of sites and meters, run by a model.
- **How it showed:** 260 A on 200 A, after a reading had arrived 12 s behind a later one.
- **Cause:** The order of readings held for 10 s, without the meter's period.
- **Fix:** It holds for the whole lifetime, from version 6. See also [The age of a reading](../reading-deadlines.md).
- **Tests:** `TestSlowMetersReadingIsNotOvertakenWhileItIsValid`
- **Cost:** A slow meter whose clock was set back can lower its reading only once that has ended.
