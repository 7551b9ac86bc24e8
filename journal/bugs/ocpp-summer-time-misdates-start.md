# The first session after the end of summer time began an hour early

- **Found by** a model, while it worked on the [change of a zone at an offline charger](ocpp-billing-and-guard-limits.md).
- **How it showed:** A connected charger wrote its local time without an offset. Its first start after the change was dated an hour early.
- **Cause:** A new zone counted only from the second message with the same skew, so the start passed for a queued one.
- **Fix:** A start that [cannot have been queued](ocpp-register-jump.md), and is off by an hour within 3 s, changes the zone at once. Other messages do not, because a status or a clock-aligned sample may have an older time.
- **Test:** `TestFirstStartAfterAChangeOfTheZoneIsDatedInTheNewOne`. It was not run on real processes.
- **Cost:** None is known.
