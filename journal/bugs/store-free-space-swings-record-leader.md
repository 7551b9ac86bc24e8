# Free space near 1 GiB passed the record store's leadership around

Case: `store-free-space-swings-record-leader`.

- **Found by** a test of the store, run by a model: under a flood of batches, with about 1 GiB free on every disk, the record store changed its leader 12 times in 30 s. It was seen once and not traced.
- **Cause.** A record leader with under 1 GiB free hands over to a member with more. Snapshots and compactions take hundreds of MiB and free them again, so each member was full in turn. With the free space set at random to 980 or 1,080 MiB each second, the case had 16 changes. The flood of the original run was not repeated.
- **Fix.** A member that was itself handed the leadership within 120 election timeouts passes it on only to one that has had room for as long. The case then had 2 changes. The control group uses the same code.
- **Not chosen.** A second, higher threshold would have to exceed the swing, which grows with the state. A wait before every handover would keep a full leader after an admin has freed another disk.
- **Test.** `TestFreeSpaceThatSwingsAroundTheThresholdMovesLeadershipRarely`.
- **Cost.** For up to a minute, such a leader refuses records whenever its own disk is below the threshold, although another may have room just then.
