# Running beside v0.5.0

v0.5.0 is the first release that a later one must join without a stop. The fixes that followed it had been written as if format 5 were still open, so each change to what an entry does had to be found and made to wait for `cluster finalize`.

## What had changed

| Change | Effect in a mixed cluster | Now |
|---|---|---|
| `ACTION_SET_SHARE` | A store of v0.5.0 stops at an unknown action | Proposed only at version 6 |
| A closure dates its doubt about OCPP profiles; an added charger ends a depot's verification | The stores' checksums differ | Two behaviours in `migrate` |
| Late reports of former owners, and normal states of chargers in the event log | The record replicas differ, and nothing compares them | A behaviour, by the record entry's version |
| `is_idle` in a session reading | A store of v0.5.0 ignores the flag, and takes the register for an ended session's | A list of its own, which that store ignores whole |

## The record store's version

Its entries had the constant version 1. Now the leader stamps each with the cluster version once that is 6, and a database has the highest version of its entries. So it stays readable for v0.5.0 exactly until the finalization. A version 2 would have worked too, but with the cluster's number the same `migrate.Behavior` serves both groups.

## Checks

The fixture of b90c7a6e has a data directory, a backup and an archive, with planning items, passwords, open delegations, sessions, events and billing messages in every state. Both of its logs must replay to what its backup holds. The restores of that fixture delete the old logs first: with them, a restore would pass without reading the backup.

Two things went wrong while recording it. The leader divides totals every 10 s even without controllers, so the store must be killed right after the backup. And a copy of a site's lock file is another lock, so `dev` resumes the fixture only after `close-site`.
