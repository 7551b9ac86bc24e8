# A price sheet with the hours 1 to 24 was read an hour late

Suspected by the independent test of the connectors, run by a model, and shown by a unit test.

**How it showed.** Some markets list each price by the end of its hour. `01:00` to `24:00` passed for starts, so each price applied an hour late, without a notice.

**Cause.** `24:00` is a valid time, and nothing compared it with the first row.

**Fix.** A start of `24:00` without an end is refused if the sheet begins one interval after a midnight. The message names both remedies. Shifting the prices would be a guess.

**Test.** `TestPricesThatMayBeListedByTheirEndsAreRefused`.

**What remains.** Ends that are written as `00:00` of the next date look like starts.

**Cost.** A sheet whose starts really run from 01:00 to 24:00 needs the column `end`.
