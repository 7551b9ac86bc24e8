# Keeping the data of earlier releases away from the present code

## Problem

The data of every release must open directly, and its log must replay to the state that the release had. v0.4.0 did that with 99 calls of `IsVersionAtLeast`,
spread over the state machine. A reader could tell neither what an old version did differently, nor that a running cluster never takes the branch. Conversions sat between present functions.

## Options

| Option | Result |
|---|---|
| Read only versions N and N-1 | Deletes most branches. But users must upgrade one release at a time, and old backups need old binaries. |
| Convert each snapshot as it is loaded, and apply its log with the present code | The log has requests, not results. A write that its release accepted may now be refused, which loses an acknowledged write, and totals divide otherwise. |
| Require the previous binary to write a last snapshot | The released binaries do not, and cannot after a crash. |
| A frozen copy of each release's state machine in `migrate` | No branch is left, but v0.4.0's has 12,400 lines, and it imports messages and validations that go on changing. |
| **Name each old behaviour in one list, and move the code that only it reaches** | Chosen. |

## Design

`migrate/behaviors.go` lists what each release did differently. A constant's value is the last version with that behaviour, so `isReplaying(migrate.SharedRuleLimits)` is the same
comparison as before, and the list says what dropping a release would delete.

A state is converted when its version rises, not when it is loaded, for the reason in the second row. Conversions that need only messages are in `migrate`.
Those that need the internals of `state`, `caplog` or `audit` are in those packages' files `migrate*.go`; moving them would have meant exporting the internals.

Where a whole component changed, the old one sits behind the interface of the new one and needs no branch. That is so for the [idempotency keys](key-watermarks.md).

## Numbers

| In `state` and `caplog`, without tests and `migrate*.go` | Before | After |
|---|---|---|
| Comparisons with a version number | 124 | 0 |
| Checks of a named behaviour | 0 | 113, of 42 behaviours |

I expected to delete many branches, and found few that no log can reach: two about the expiry of tokens, which the leader refused at version 1. Nine more moved with the old key tables and conversions.
The others decide an entry's result or a stored byte. Only ending the support for a release removes them.
