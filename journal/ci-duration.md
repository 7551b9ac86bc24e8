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
The cluster tests now run one at a time, with unchanged limits.

They contended for the race detector's shadow memory, which the whole process shares. Three parallel runs on a busy machine showed this:

| Tool | Result |
|---|---|
| Execution trace | Goroutines waited 4,553 s to run, and 14 s for `fsync`. So it is not the disk. |
| `GODEBUG=gctrace=1` | The heap grew from 90 MB to 1.8 GB once the clusters ran. One stop of the world took 1.1 s. |
| `strace` | The detector twice mapped all its shadow memory anew, 3.4 and 4.0 GB. Each call took 0.4 to 0.5 s. |
| `perf` | Page faults took 25% of the CPU time, most of it in TLB shootdowns, which wait for every processor that runs the process. |
| Both profiles | The states' tables of idempotency keys allocated 1 GB, at 8 MB each. `releasePreallocatedSpace` allocated 1 GB too, and took 20% of the CPU time. |

The last was a defect of the product: each restore, override and quarantine read every 64 MB segment into memory. It now scans blocks of 64 KiB
(`TestReleaseOfPreallocatedSpaceKeepsTheContentAndNeedsLittleMemory`). A real store has one state and no race detector, so the rest concerns only the tests.

One failure in those runs was [a wrong answer](bugs/retried-removal-of-unknown-member.md). `TestLocalDirectoryHasEveryTokenInBoundedMessages` failed once in 15 serial runs,
because it did not repeat a call that a member refuses while it applies an entry. The other 14 passed at loads of 60 to 135, ten of them in pairs on 2 cores, and so did 8 concurrent runs on 2 cores.

We had also given `TestConfirmationFollowsEveryAcknowledgedWrite` a longer controller timeout. That was a wrong guess, and is undone: the only controller never expires.

## The test of the dashboard's history

It expects one interval that has not ended, and failed in four of five runs of CI on an overloaded machine. In the two that we traced, the interval ended at a change of the store's leader.
A slow disk is enough to cause one, so the test now has one store. Its assertions are unchanged.
It then failed once more at a load average of 200, when a controller timed out.

## Failovers that no test asked for

`TestStatusSaysWhyEachChargerBlocksACap` failed twice on the overloaded machine because its commands outlasted a settle time of 20 s, which is now 60 s.
With that, 3 of 20 concurrent runs on a busy machine still failed. In the two that we traced, a controller had timed out, and the history showed a gap instead of the excess.
A starved node fails over, and many end-to-end tests assume that none does. So `.ci/run` now finishes the linters and the deterministic tests before it starts any cluster.
That gives up the gain of running them side by side.

## Stalls of the host

A run at ea5b30bf failed six end-to-end tests, all within two periods of about two minutes. In them, stores had no leader for 30 s, and an idle cluster on two reserved cores logged that it had "stalled for 77% of the time".
Nothing recorded the machine then. Eleven minutes later, `vmstat` showed 85 to 93% of steal for 40 s, so the host is the likely cause. No test was changed, since a cluster without CPU cannot keep a lease.

## The report before an outage

On two cores, `TestSiteReallocatesThroughAnOutage` cut the uplink within a second of the site's start. The store's latest report still counted two OCPP chargers without a setup at 64 A, which is a true bound, and the test waited for 60 A.
`cutUplink` now first waits for a report within the offline limit. All other tests passed in that run of `scripts/test.sh` at f9ee1239, which took 91 minutes.
