# Faults of the store that stay open

Models found each of these. No fix was built for these; the table says why. Each has a test in `internal/store/core/state/knownbugs_test.go` that is expected to fail.

| Fault | Why it stays |
|---|---|
| A rule that ends among dates which a clock repeats loses the later ones | Records are keyed by the store's clock alone. To close and reopen every period at the step would let 400,000 rules displace the retained records; see [the cap history](cap-history.md). |
| 1,000,000 chargers with ids and circuit ids of about 128 characters exceed one message of 256 MiB, so `GET` and `PUT /v1/topology` get 429 | A higher limit lets one read take gigabytes of an api node, which its memory budget does not count. A read in pages needs a view that outlasts one call. This follows from the sizes, and was not run. |
| A total counts a draining charger once for each depot to which it may be wired | See [its entry](bug-total-multiplies-draining-charger.md). |
