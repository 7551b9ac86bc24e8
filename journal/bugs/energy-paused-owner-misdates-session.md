# A paused owner dated a session late

Case: `energy-paused-owner-misdates-session`. Found by the independent test of the core, run by a model, with the recorded check.

**How it showed.** The only controller was paused for 15 s, and a stay of 10 s in that time was listed with 0 s. Behind a site that was paused for 38 s, a session ended before its start. The energy was right.

**Cause.** The collector related the charger's clock to the time at which it read each Status, although that had waited in a socket.

**Fix.** The earlier Statuses of the same boot bound when one was sent: by the charger's own elapsed time, plus 2% for the drift of both clocks. The collector takes the earlier of that bound and the receipt.

**Test.** `TestStatusIsDatedByTheChargersClock`.

A first Status has no earlier one, so [the later ones bound it](energy-first-status-in-pause-misdates-session.md).

**Cost.** 32 bytes for each charger. Firmware whose clock stops in a suspend, against the protocol, has its times dated early until the 2% have made that up, or until its next boot or takeover.
