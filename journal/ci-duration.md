# The duration of CI

## Problem

`.ci/run` took 590 s on 32 cores, of which `test/e2e` took 400 s. The start times in `go test -json` showed why. The runs of `bench` and `chaos` check P4,
and so ran one at a time before all other tests. They took the first 275 s of 430 s, each with one small cluster. The linters ran before the tests, which mostly wait.

## Changes

The figures are single runs on a machine that other work loaded too.

| Change | Gain |
|---|---|
| One verified run for each 8 cores, the longest first | 275 s to 80 s. On 2 cores they still run one at a time. |
| Static checks beside the tests, at the lowest priority | Their 85 to 165 s no longer add to the duration. |
| 24 instead of 16 other tests at a time | Undone, without a clean measurement: a store held repeated elections in the one run. |

With both, `.ci/run` took 325 s and `test/e2e` 271 s, in a run in which one failed test waited out its 2 minutes.

The two tests of the alerts take 80 and 90 s, and Go may start them last. `store/core/state` takes 150 to 200 s, and would be the next limit.

## Stalls in the store's tests

In three runs in a row, a different cluster test of `internal/store` failed, and loopback TLS handshakes timed out.
We first blamed the deterministic packages, which use every processor. At the lowest priority they changed nothing: the package took 56 s instead of 55 s, and failed again.
The stalls arise within the process. `TestClientFollowsMembershipChanges` took 4.6 s beside the package's other tests, but at most 0.9 s in 120 runs, spread over 24 concurrent processes.
The cluster tests now run one at a time, with unchanged limits. We did not find out what they contend for.
