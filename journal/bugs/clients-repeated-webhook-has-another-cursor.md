# An event that a filtered webhook got twice had two cursors

Case: `clients-repeated-webhook-has-another-cursor`. Found by an independent test, run by a model.

**How it showed.** The same `rule.saved` came as `2-0-…`, and after a restart of the command as `2-1-…`. A receiver that discards duplicates by `cursor` handled it twice.

**Cause.** An event's cursor had the stream's position in both logs. That passes what the filter leaves out, so it depended on when the stream read.

**Fix.** An event's cursor starts from the last one that the reader was sent, and moves only with the entries that the stream takes. Only a `cursor` message passes the rest.

**Test.** `TestRepeatedEventHasTheSameCursor`.

**Cost.** A stream that resumes from an event's cursor scans again what its filter had left out. Two readers with a filter can still have different cursors for one event.
