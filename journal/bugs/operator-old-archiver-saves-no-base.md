# After a finalization, an archiver of the previous release saved no base

- **Case:** `operator-old-archiver-saves-no-base`, found by the independent test of the operator's tools, run by a model.
- **Symptom:** It downloaded and refused each backup, and only its log said so. It still followed the log, so its lag was rightly 0 until the next gap.
- **Cause:** The upgrade's steps omitted the archiver, which cannot read the header of a later version.
- **Fix:** The steps and the output of `cluster finalize` name it. The released archiver cannot change. Keeping the old header would let it go on, but [that was a bug](backup-header-version.md), and it would still ignore `lacks_records`.
- **Test:** None. An archiver that is not upgraded still behaves so, and the case still fails.
- **Cost:** None.
