# Faults of the store that stay open

Models found each of these. Each has a test in `internal/store/core/state/knownbugs_test.go` that is expected to fail.

| Fault | Why it stays |
|---|---|
| A rule that ends among dates which a clock repeats loses the later ones | Records are keyed by the store's clock alone. To close and reopen every period at the step would let 400,000 rules displace the retained records; see [the cap history](../cap-history.md). No record is right in both histories that give the store the same entries: if the clock was right before the step, the rule was in force on those dates, and if it is right now, it is not. A gap over all repeated dates would be true in both, but one step back by a year would hide a year of evidence. |
| 1,000,000 chargers with ids and circuit ids of about 128 characters exceed one message of 256 MiB, so `GET` and `PUT /v1/topology` get 429 | A higher limit lets one read take gigabytes of an api node, which its memory budget does not count. We tried 1 GiB: a `GET` of 999,000 such chargers took 4.7 to 8.9 s on a busy machine, and raised the api node from 0.1 to 2.4 GB. Pages would need that memory too, and no limit suffices, since the fleet may have 200 million circuits. We kept the refusal. |
| A total counts a draining charger twice if it may be wired to another depot | See [its entry](total-multiplies-draining-charger.md). |
| A leader's wrong clock starts or ends a rule at the wrong time | The entries are the same as if that time had come. [Comparing the members' clocks](wrong-clock-shifts-rules.md) helps only while a majority is right. |
| A total adds the most loaded phases of its depots | Two depots need not number their phases alike, and nothing reports how they do. |
| A total reserves each depot's maximum base load | A grant in another depot would not end with the reading that freed its current (S17). |

## Leads that needed no fix

| Lead | Result |
|---|---|
| An unconfirmed restore raises steps by a scheduled total's old budget | On real processes the steps stayed within 32 A, also with one depot cut off. With firmware that [does not list its steps](restore-erases-secured-steps.md) they added up to 48 A for 1.9 s, which is that open bug. |
| A leader with 30% packet loss pauses writes and stops vehicles | In three runs of 40 s the leadership moved, and no vehicle stopped. One of 1,049 safety writes took over 1 s, at 1.1 s. |
| The repeat of a reading whose key was displaced replaces a newer one | By the code it does, without a sequence or call time, after 200,000 keyed readings. That is [the bound on keys](displaced-key.md). |
| Running vehicles keep their minimums above a safety total's budget | By the code the store counts that current as held, so no other depot gets it. A cut can take one more division. |
