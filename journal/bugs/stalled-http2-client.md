# A stalled HTTP/2 client keeps its token's reads refused

- **Case:** `stress-stalled-http2-client-locks-out-token`, found by the independent stress test, run by a model.
- **Symptom:** After 160 s the node still reserved 268 MiB, and the token got 429.
- **Cause:** `WriteTimeout` only queues a reset behind the connection's blocked write.
- **Fix:** The server also sets `WriteByteTimeout`, which closes the connection.
- **Test:** `TestResponseToAStalledHTTP2ClientEnds`.
- **Cost:** None.
