# Concurrent lists exhausted the leader's memory

Case: `stress-concurrent-lists-exhaust-store-memory`. Found by the independent test of stress, run by a model.

**How it showed.** 480 concurrent lists of 11 MB took two leaders in turn past a limit of 3 GiB.

**Cause.** gRPC encodes a response after the handler has released its limiter's slot, and keeps it until the client has read it.

**Fix.** A response of 64 KiB or more reserves its size from a budget of 32 MiB, until gRPC returns its buffer. A larger one takes the whole budget.
The query waits within its slot, so tokens share the memory by the existing fair queue. The leader now peaks at 276 MiB with 30 tokens, and at 317 MiB with 100.

**A failed attempt.** The first version passed the case at 1,422 MiB. We blamed its budget of 128 MiB, but with 32 MiB the peak was 1,982 MiB, and 2,820 MiB with 60 tokens.
A heap profile showed decoded rules: our reservation, which is in the call's context, referred to the response.

**Tests.** `TestContextOfACallDoesNotRetainItsResponse`, `TestResponseHoldsItsBudgetUntilItsBufferIsFreed`.

**Cost and limit.** A frozen api node can hold the budget for 5 s, and other lists may get 429 meanwhile. Controllers' answers to status queries have no such budget.
