# Ditto marks in a sheet drop rows and shift columns

- **Cases:** `edges-csv-ditto-marks-drop-rows`, found by the independent test of connectors and credentials; `fixes-csv-adjacent-ditto-marks-shift-columns` and `fixes-csv-depot-row-still-dropped`, found by the independent test of the first fix. Both were run by a model.
- **Symptom:** With a bare `"` as the note of two rows, the second row and its lowered rating were lost, and the exit code was 0. Two marks in one row moved the rating into another column.
- **Cause:** By RFC 4180 all between the marks is one cell, and notes are never examined.
- **First attempt:** A row was refused if one of its further lines looked like data, by the test that applies [above the header](csv-rows-above-header.md). That needed a circuit's id and a line break, so it missed a depot's own row and two marks in one row.
- **Fix:** A bare mark has a separator on both sides, so the merged cell starts and ends with one. Such a cell is refused. The test of further lines stays for a mark that an inch sign closes, and now also knows a depot's own row.
- **Tests:** `TestNoDataRowIsDropped`, `TestDittoMarksMergeNoCells`, `TestTitlesAndNotesAreNotTakenForRows`.
- **Rejected:** Counting the delimiters inside the cell. That misses rows without their trailing empty cells, and a notes column that is not the last.
- **Cost:** A note is refused if it has a line that looks like a data row, or starts and ends with a separator.
