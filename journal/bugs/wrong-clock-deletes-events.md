# A clock that was a week ahead deleted all events

- **Found:** by a model's reading of the code, in the independent test of the store.
- **Symptom:** One report with such a date deleted the events that were over a week older, 8,192 at a time. A correction of the clock cannot bring them back.
- **Cause:** `deleteOldest` took the report's date for the present. The audit trail already discounted the clock's jumps.
- **Fix:** From version 6 each record entry has the control state's time less its jumps, and no event expires by a later one. A sum of jumps in the event log itself would have taken every quiet hour for one.
- **Test:** `TestReportFromAClockThatIsAheadDeletesNoEvent`.
- **Cost:** After an outage, events are kept longer by its length, for a week.
