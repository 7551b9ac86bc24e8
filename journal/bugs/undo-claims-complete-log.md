# The undo of a recovery called the archived log complete

Case: `tools2-undo-claims-complete-log`. Found by the independent test of the operator's tools, run by a model.

**How it showed.** An override of the archives said "It holds every acknowledged write", and lacked a safety cap that the recovered cluster had acknowledged.

**Cause.** Only a running old member recorded that it was superseded. A restore archived its state without that.

**Fix.** The archive gets the file `superseded`. The manual now also says to move `DATA/raft` away first.

**Test.** `TestOverrideOfAnArchiveIsNotComplete`.

**Cost.** No store starts on an archive without an override, and that warns of a loss even if the recovery was never used.
