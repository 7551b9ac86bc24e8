# A takeover in an outage of the record store dropped sessions

Case: `store-takeover-drops-queued-sessions`. Found by the independent test of the store, run by a model.

**How it showed.** After an outage of over 3 minutes, sessions from before the takeover were missing.

**Cause.** An ended epoch's reports were given up after a minute, and it got only one report of 4,096 readings.

**Fix.** All its readings are sent for as long as the process runs.

**Test.** `TestTakeoverInAnOutageOfTheRecordStoreLosesNoSessionAndNoEvent`.

**Cost.** A controller keeps up to 128 MiB of encoded reports, and logs an error for what exceeds that.
