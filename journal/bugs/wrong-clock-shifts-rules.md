# A leader with a wrong clock ended caps early

**Found by** the review of the checks and known faults, run by a model. It has no script, since it needs a wrong clock on one host.

**Symptom.** On real processes, built with a `time.Now` that adds an offset for each process, the leader's clock stepped a day ahead.
A safety cap of 7 A with an hour left ended, and its charger rose to 20 A.

**Cause.** The leader's wall clock dates every entry, and nothing compared it with another clock.

**Fix.** Each peer status carries the sender's wall clock, and echoes the receiver's monotonic clock. The peer read its clock between the echoed time
and the receipt, which bounds its offset whatever the delay. A leader that is certainly over 500 ms ahead of a majority of the voters, or as far behind one,
transfers its leadership. It checks at each tick and before each proposal, so with a ready successor no entry gets the stepped time. A member with such a clock campaigns last,
and other transfers prefer another member. The member with the median clock never counts as wrong, so the transfers end.

The same run now keeps 7 A through steps of +1 day, -1 day and +2 h on three leaders, and through a kill of the leader beside the wrong member. All 7,584 writes
succeeded, and the slowest of 50 safety cuts took 23 ms.

| Rejected | Why |
|---|---|
| Compare a peer's timestamp with the local clock at its receipt | After a pause or on a slow link, both peers would look behind. |
| Date entries by the median clock | The bounds are over 50 ms wide, and controllers take a change of 0.1 ms for another clock. |
| Step down, or never campaign, with a wrong clock | If that member has the only complete log, the only fast disk or the only clients, writes would stop. |
| A threshold of seconds | The transfer from a clock that drifts ahead would be a step back of over 1 s, which ends all meter readings. |

Earlier releases cannot be peers of this one, and a peer status without a clock contradicts nobody.

**Tests.** `consensus/clocks_test.go`. Two of my expectations there were wrong. Clocks that step at the same instant cause a transfer, since each member sees its own step first.
And without writes, a successor whose disk was slow keeps that latency, and is not chosen (seed 100058).

**Cost.** About 30 bytes in each peer status. A step of all clocks can cause one transfer from each member. A failed transfer holds writes for an election timeout,
and is repeated after 10 s, 20 s and so on. If only the member with the wrong clock can win, an election among three takes 50 ms longer. Two of three clocks that are wrong
in the same direction take the leadership from the right one.

**What remains.** The wrong clock still applies without a majority that contradicts it: with one or two members, with a common wrong time source, or beside a member
that has been down since the leader's process started. It also applies while no successor is ready, and during the backoff. A confirmation or a read in the milliseconds
before the transfer can carry the wrong time. The state has no other clock, so `TestLeaderWhoseClockIsAheadEndsNoCapEarly` is still expected to fail.
