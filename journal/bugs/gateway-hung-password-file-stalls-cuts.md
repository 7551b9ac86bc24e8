# A hung password file stopped a whole gateway

Case: `gateway-hung-password-file-stalls-cuts`. Found by the independent test of the gateways, run by a model.

**How it showed.** While the mount of `--ocpp-passwords` hung, one disconnect blocked the event loop, and a safety cut did not arrive in 120 s.

**Cause.** The file's mutex was held during I/O, and the end of a connection takes it.

**Fix.** One goroutine at a time reads, without the mutex. A caller waits up to 1 s for it, and then has the previous content and an error, which fires the alert. Reading only in the periodic reload was simpler, but a new password would then fail for its first second.

**Test.** `TestHungFileBlocksNoCallerAndKeepsItsContent`.

**Cost.** One goroutine for each login's `stat`.
