# A sheet's `2027-03-01 06:00-07:00` was read as 06:00 at UTC-7

Case: `sheets-time-range-read-as-utc-offset`. Found by an independent test, run by a model.

**How it showed.** Hourly prices were saved from 01:00, 03:00 and so on, and a departure window became 13:00 UTC, without a note.

**Cause.** The parser of RFC 3339 also accepts a space and a time without seconds, so the range's end passed for an offset.

**Fix.** The column `period` splits such a cell, and any other refuses it. Accepting the depot's own offset was not taken: in Denver, that is the plain window from 06:00 to 07:00.

**Test.** `TestRangeAfterADateIsNoOffset`.

**Cost.** A negative offset in a sheet needs the `T` or the seconds.
