# Ditto marks in a sheet's notes drop rows

- **Case:** `edges-csv-ditto-marks-drop-rows`, found by the independent test of connectors and credentials, run by a model.
- **Symptom:** With a bare `"` as the note of two rows, the second row and its lowered rating were lost, and the exit code was 0.
- **Cause:** By RFC 4180 all between the marks is one cell, and notes are never examined.
- **Fix:** A row is refused if one of its further lines looks like data, by the test that applies [above the header](bug-csv-rows-above-header.md).
- **Test:** `TestNoDataRowIsDropped`.
- **Rejected:** Counting the delimiters inside the cell. That misses rows without their trailing empty cells, and a notes column that is not the last.
- **Cost:** A note with a line that looks like a data row is refused.
