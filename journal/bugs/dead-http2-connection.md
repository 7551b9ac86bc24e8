# The Go client keeps using a dead HTTP/2 connection

- **Case:** `clients-http2-client-keeps-dead-connections`, found by the independent test of the clients, run by a model.
- **Symptom:** After a firewall had dropped one connection, all 20 calls in 60 s timed out.
- **Cause:** A timeout resets only its stream, and the default transport sends no pings.
- **Fix:** The default client and the CLI ping after 3 s of silence, and close the connection after 10 s more. `WithHealthChecks` does the same for a custom client.
- **Test:** `TestDeadHTTP2ConnectionIsReplaced`.
- **Cost:** Calls still fail for up to 13 s. Changes of `http.DefaultClient` after the first call are not seen.
