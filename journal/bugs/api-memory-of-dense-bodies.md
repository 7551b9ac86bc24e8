# The densest accepted requests take gigabytes of an api node

Found by a review of the earlier journal, made by a model. The figures are from [the design of the budget](../api-memory.md).

**How it shows.** Tokens of four roles that send the densest accepted bodies at once take 4.6 GiB. The deployment guide named no size, so a smaller node could be killed.

**Cause.** Each role has a share of its own, so that no lower one can get a safety write refused, and one request always passes.

**Fix.** In part, [later](../write-path.md#the-memory-of-dense-bodies): very large bodies take turns, and long lists are refused early. At first none. One budget for all roles lets an operator block a safety batch, and a smaller one refuses fleets that the limits allow. The guide now asks for 6 GiB.

**Test.** `TestDensestBatchesOfAllRolesExceedTheNodesMemoryByOneRequestAtMost` was expected to fail, and now passes. It adds up the reservations, and does not measure the heap. The tests in `internal/api/memory_test.go` check each role's bound.
