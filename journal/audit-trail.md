# Keeping the audit trail

The logs described here are now the queues of the [record store](history-records.md).

## Problem

The first release had two logs of 20,000 entries. Utility and operator rules shared one, so one operator batch erased
the utility's entries, `peak` turned it over in 4 s, and a reader was not told. An entry had no previous value, and a
topology change was only a depot's id. Each entry held two heap objects.

## Options

| Option | Result |
|---|---|
| The trail on disk, outside the replicated state | Not built. Each member would have its own holes after a snapshot install, so a reader's result would depend on the leader. |
| Retention by age | Not built. Memory would follow the write rate, which a token chooses. |
| A log for each tier in the state, and an export that polls by number | Chosen. The export has no state on a server, so it continues on any api node. |
| Moving the old entries into the new logs at the upgrade | Not needed. The two old logs stay as they are and stop growing, so an old log entry replays to the same snapshot. |
| Field differences of a depot computed in the state machine | Not built: that needs reflection on the path that safety writes wait for. The store keeps both sides of the elements that differ, and the api node compares their JSON. |

Entries are stored encoded, in chunks of 256. The previous rule is the stored bytes, copied without decoding. The limit
is 100,000 entries because the largest batch has that many, and 32 MiB because a rule can have kilobytes of labels and reason.

## Measurements

On a shared 32-core machine, so the times are only hints. Two alternating runs each of `go test -bench` in `state`:

| | Before | After |
|---|---|---|
| Apply one rule | 8.2, 6.8 µs | 7.4, 8.4 µs |
| Apply a batch of 60,000 rules | 60, 71 ms | 83, 98 ms |
| Encode a snapshot | 26, 32 ms; 205,205 allocations | 9, 10 ms; 846 allocations |

The batch pays for a second lookup and for copying the previous rule. These runs still copied each full chunk and the
list of chunks once more than the code now does.

`rule audit --follow` beside `bench --workload peak --scale 0.1 --rate 5000 --duration 40s` exported 215,392 of
215,392 entries, in order and without a gap, although the operator tier alone had 150,652. It was 0.2 s behind at one
sample, and had used 2 s of CPU after 30 s.

The cost is memory: at 5,000 changes/s all three tiers of rules fill up, where the first release kept 40,000 entries in all.
