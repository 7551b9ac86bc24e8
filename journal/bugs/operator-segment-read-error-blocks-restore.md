# An unreadable sector in a segment blocked the restore and the archiver

Case: `operator-segment-read-error-blocks-restore`. Found by the independent test of the operator's tools, run by a model.

EIO had the effect, the cause and the fix of [a damaged header](leads-segment-header-bit-blocks-restore.md).
