# Records read complete although a cut-off charger had not reported all sessions

It was listed among the known faults.

**How it showed.** Three vehicles came and left at a cut-off charger. With firmware that keeps one ended session, or that has no session ids, the list and the depot's sum lacked them without any mark.

**Cause.** [The data does not exist](../stable-records.md#what-cannot-be-fixed), and the answer passed for a complete one.

**Fix.** After 30 s of silence, and in a new owner's first `Status`, the owner marks the reading that lacks a predecessor. Unless the ids, a register or the energy rule out a missed session, the store sets `has_gap` on the next session and on the quarters of that time.

**What else was tried.** The first rule for a new owner marked 8 of 100 schedules that had only takeovers, because an idle connector's last reading is old. A change that fits into the takeover itself is now no gap.

**Test.** `TestRecordsAreExactOrHaveAGap`, `TestTakeoversMakeNoGap`, and the case of this name.

**Cost.** The CSV exports have another column. Firmware that drops its saved sessions and has no register gets a mark although nothing is missing, and a late spool clears none.
