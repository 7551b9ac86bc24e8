# A large complete update ends its own session

- **Found by:** a model's reading of the code. It was not seen on real processes.
- **Cause:** An update of weight 500,000 filled the outbox, so any change before its sending ended the stream, and the next stream began with the same update.
- **Fix:** The complete update does not count. Its size is bounded by the state's.
- **Test:** `TestCompleteUpdateDoesNotFillTheOutbox`.
- **Cost:** None.
