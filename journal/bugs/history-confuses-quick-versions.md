# The cap history confused two versions that were saved within a second

- **Cases:** `record3-history-enforced-for-second-version`, `record3-history-shows-other-versions-excess`
- **Found by:** the third independent test of recorded load, run by a model.
- **How it showed:** A second version of 10 A read `enforced` for up to 0.46 s while a charger had 32 A. A version of 30 A read "32 A against 0 A", the amount of its predecessor.
- **Cause:** A brief excess keeps one record across versions. The timeline moved its start back only to the date of its first version, and the record had one peak.
- **Fix:** The start also moves back for each later version. A record with several versions has the peak of each (`version_peaks`), and an interval shows the highest of its own versions.
- **Tests:** `TestExcessCoversALaterVersionThatWasDatedBeforeItsStart`, `TestEachVersionOfABriefExcessHasItsOwnAmount`
- **Rejected:** One record for each version would turn a long excess of a rule that changes often into brief ones, which are only counted.
- **Failed attempt:** The peaks were first nested `CapExcess` messages. The store's checksum walks the message types, and overflowed its stack on that recursion. Only the store's tests and real processes showed it.
- **Cost:** A field of format version 4, with up to 18 peaks in a record. Further versions share the last but one. A query copies such a record for each of its intervals. Earlier records keep their single peak.
