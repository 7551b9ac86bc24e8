# Sheets in ordinary forms are refused

- **Found by:** Independent tests of the commands, run by a model.
- **Symptom:** `WAHR`, `11 Sept 2027` and an autumn night with 02:00 to 03:00 twice were refused. A price sheet with one column for the interval got advice about its encoding.
- **Cause:** Only English booleans and Go's month names were known. The first 03:00 was read as winter time, an hour after the next row's start. Every missing header got the same advice.
- **Fix:** Booleans in the languages of European spreadsheets, and `Sept`. A row that ends at the reading from which the clocks go back ends at that change, if the next row starts there. The skipped hour of spring may have an empty row.
  An interval is split into its start and end. A sheet whose first row has columns is told to check their names.
- **Tests:** `TestBooleanMayBeInTheLanguageOfTheSpreadsheet`, `TestTimeSuffixIsApplied` and `TestPriceIntervalsPassThroughAClockChange`. No real export of a market was available.
- **Cost:** None.
