# A session was dated late if the first Status of its boot waited for a paused owner

Case: `energy-first-status-in-pause-misdates-session`. Found by an independent test, run by a model, with the recorded check.

**How it showed.** A charger rebooted while the only controller was paused for 15 s. A stay of 10 s was listed with 0 s.

**Cause.** [Only earlier Statuses](energy-paused-owner-misdates-session.md) bounded when one was sent, and the first of a boot or an owner has none.

**Fix.** A later Status bounds the earlier ones too: each was sent at least 98% of the charger's elapsed time before it. The collector moves the readings that it has not reported yet. After a pause of over 1 s, the next reports wait 500 ms for the Statuses in the sockets.

**Test.** `TestLaterStatusDatesTheUnreportedReadings`.

**Cost.** 24 bytes for each reading. The times stay late by 2% of the pause, and by the age of the last Status that arrives before the report.
