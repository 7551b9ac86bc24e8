# Taking over 150,000 chargers

## The problem

With 600,000 chargers on four controllers, a frozen one [cost 5.9 s](scale-out.md), against a promise of 1 s. In a [later run](time-accounting.md) at half the rate, its return was worse
than its loss: medians of 350 to 840 ms for nine seconds. The survivors also took many healthy gateways for silent.

## The phases

Each of three survivors gets 50,000 chargers. The costs are from profiles on a Xeon: `BenchmarkTakeOverFleet` in the store, `BenchmarkTakeover` in the controller, and `failover --scale 1.5` for the rest.
The sums for 150,000 chargers and 54 gateways are scaled from those. The phases overlap, since each depot goes on by itself.

| Phase | Limit | Before | Now |
|---|---|---|---|
| Detection | 250 ms, or 50 after a broken stream | The same | The same |
| The applier builds the assignments | A copy of 36 MB | 1.2 µs for a charger and its rule, on four goroutines: about 0.1 s, for which every write waits | The same |
| The directory | One entry for each moved depot | All 4,000 depots to each of 67 nodes | The moved ones |
| Decoding and building the depots | | 8 µs for a charger, and the collection that their memory causes | The same |
| Claims | One for each depot and gateway | All ids to every gateway: 8 million ids, and seven map operations for each under the gateway's lock. Survivors sent 19 MB/s instead of 6 | 40 bytes for each depot and gateway, and two lookups for each id in small maps |
| Fences | A frame out and in: 13 µs at the gateway | About 25 µs at the gateway, as much in the simulator, and 15 µs in the controller | The same |
| First renewals | Nothing waits for them | As costly as the fences, and at the same time | After the fences |

## Changes

**Claims have a digest.** A new owner sends that instead of the ids. A gateway that knows it keeps its routes, and replaces only the epoch and the stream. One that does not asks for the whole claim, which costs a round trip.
That happens when a depot is created, and in the first takeover after OCPP devices were bound. The old cost grew with the product of chargers and gateways.

**Renewals follow the fences.** They were spread over the first 500 ms, which is just when changes wait for fences. Now they start once 90% of the takeover's chargers are fenced, and are spread over as long as that took. Each is at most 1 s.
A small takeover thus ends sooner than before, and a large one later.

**Depots with the latest safety rules go first.** The store had sorted by size, to keep a depot with a million rules from holding up the others. That put the busiest depots last, since they have the most rules.

**The heap is not collected meanwhile.** A takeover allocates 7 KB for each charger, and a collection marks the old depots too. A large one therefore raises the collector's headroom for a second.

**Claims have their own lock.** Each new depot had blocked the lookup of every attachment. An execution trace showed 1.4 s of waits for a processor after that lock, summed over the goroutines. The gain was not measured.

**A balancing always goes in steps.** The entry that measures the depots' work every 10 s moved all of an overloaded controller's excess at once. After a controller's return that ended the steps with a second takeover.
The burst of silent gateways in that run came 0.4 s after such an entry was due. Each step had also sent the whole directory to every node, and the leader's traffic doubled meanwhile.

**Unread input is no silence.** A controller stops a gateway's timeout while the kernel holds bytes from it. It asks only once two pings are unanswered.

**Single writes resume at their earlier rate after a lag.** The [throttle](load-shedding.md) restarted at 1 MB/s, a quarter of what operators write in this fleet. By calculation, a lag of 0.1 s delayed them by over a second.

The last three have unit tests, and no measurement of their own.

## Results

`failover --scale 2 --controllers 2 --duration 15s --series 1s` on a 32-core EPYC: one controller with four threads takes 60,000 chargers beside its own 60,000, which is harder on it than the target.
A temporary build switched changes off. Each figure is the p99 of the worst second of one verified run, and `vcpu_wait_s` was 2 to 18, or 115 for the figures marked *.

| Off | Convergence, ms | Safety cut, ms |
|---|---|---|
| All three | 967*, 923, 803 | 625*, 850, 633 |
| Digests | 937* | 379* |
| Held renewals | 946 | 440 |
| The order | 859 | 1,005 |
| None | 947, 661, 786 | 573, 397, 201 |

The order halves the cuts. For convergence, the differences are within the noise: this controller is saturated, and 12 gateways make the digests worth little.

With `--scale 1.5`, so for 45,000 chargers, the worst second took 523, 541 and 588 ms without the postponed collection, and 396, 426 and 484 ms with it (`vcpu_wait_s` 2 to 12). The next second's p99 rose from about 20 to 65 ms.
On 16 Xeon cores that workload had a p99 of 1,064 ms over the two seconds after each fault before all changes, and 291 ms with the other roles' too. The first run also had a controller's return.

On 16 machines with 600,000 chargers, the worst second of the safety cuts through a frozen controller was 812 ms, and its return did not show. That run's applier was saturated, so its convergence says nothing of the takeover.

With 60,000 chargers, one run each: `outage` took 409 ms and its cuts 374, both for the frozen controller. `storm` recovered in 573 ms, and in 694 without held renewals.

## Not built

| Option | Why not |
|---|---|
| A grant with `forbids_increase` as the fence | It would halve the frames and save a cut one round trip. But it replaces S8 for some firmware only, and the renewals no longer compete with anything. |
| Depots built ahead on a successor | Building is a quarter of the controller's work until the fences. Keeping it current needs every rule and record of a second depot, so twice the memory and the stream at all times. |
| Assignments in several entries | Other depots' writes would wait 12 ms at a time instead of 0.1 s. The takeover would be no shorter, and depots would have no owner between the entries. |
| Fencing only the chargers that a change needs | An increase needs the slack in its neighbours' ceilings, and so nearly all fences of its depot. |

## One depot with a million rules

`BenchmarkDepotWithAMillionRules` takes 2.3 s on a busy Xeon: 0.6 s to decode the rules, 0.9 s to index them by id and 0.5 s by effect. The store needs about another second.
Doing all of that in parallel would at best double the 250,000 rules that fit into a second, so the [known fault](../docs/known-faults.md) would stay. A cut could only overtake the update under a version that its
owner does not have, which S9 forbids, or under the former owner's, which the new one does not know. Neither is built.

## A takeover on a slow machine

With 600,000 chargers on machines with up to 50% steal, a frozen controller gave a **median** of 4.3 s for six seconds, and cuts of 2.1 s.

| Survivor | Idle before | Chargers that it got | Idle in the takeover |
|---|---|---|---|
| 25 to 50% steal | 32% | 90,000 | 6% |
| The second | 51% | 64,000 | 32% |
| The third | 55% | 31,000 | 56% |

The first lagged for 5 s, so the leader throttled all operators to 600 writes a second. That did not end the lag, which writes had not caused, and it delayed the changes of the two thirds of the fleet that had not moved.

- **An expiry divides the depots by idle CPU,** times each share. Before, it levelled the loads, which gives most to the controller that had been relieved. The balancing levels them later, in steps.
- **For 5 s after a large takeover or a new stream, late steps throttle only operators' batches.** A stream that is applied late still throttles as before, since cuts wait behind it.

Both have deterministic tests. Neither has been measured at that size.

The CPU for each charger is unchanged. `BenchmarkTakeover` with 54 gateways takes 43 µs on a busy Xeon, fences and renewals included, and its profile is flat: steps 23%, statuses 20%, the collector 12%, building and decoding 10%, attachments 4%.
A survivor's profile from that run is as flat. Only fewer frames would halve it, as with a grant that also fences.

`outage --duration 30s` on 32 EPYC cores, three alternating runs against 518ea461, with the other roles' changes too. The frozen controller set each figure but one, and no write was refused.

| | Convergence, ms | Safety cut, ms | `vcpu_wait_s` |
|---|---|---|---|
| 518ea461 | 413, 380, 445 | 312, 290, 390 | 5, 2, 12 |
| Now | **542**, 346, 387 | **423**, 276, **493** | 9, 101, 18 |

So the worst of three misses the targets of 450 and 400 ms. The ranges overlap, and the cause of the worse runs is not traced.
