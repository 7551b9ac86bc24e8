# A header of 24,000 bytes is accepted

- **Found by:** an independent check of recorded requests, run by a model. It has no script.
- **Cause:** `net/http` allows 4 KiB beyond its limit, and does not count what it has already buffered.
- **Fix:** An operation answers 431 if the header's fields exceed 16 KiB. The request line keeps that slack, because a status query for 100 long rule ids can need it.
- **Test:** `TestHeaderJustOverItsLimitIsRefused`.
- **Cost:** None within the documented limit.
