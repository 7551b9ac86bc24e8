# A stall, or a jump that was counted twice, withdrew `secured`

- **Cases:** seeds 14300008215, 31000000533 and 31000010796, and with the prefix 21000 the seeds 031942, 041178, 180639, 273949, 293360 and 351923
- **Found by:** the deterministic simulation, run by a model.
- **How it showed:** A scheduled cap that held lost `secured` in a takeover. After a stall, the neighbour of a cut-off charger could also stop at the cap's start.
- **Cause:** A controller took a stall of its own clock for a jump of the store's. A successor also added each jump of the last 5 s to all inherited steps, even if its predecessor had stored that jump or timed new steps since.
- **Fix:** Each confirmation has a `clock_id`, which changes with the term and whenever the leader's wall clock moves against its monotonic one. An apparent jump under one id is a stall. It still causes new steps, but makes none late. An owner that has stored a jump also stores that id (`reviewed_clock_id`, format version 4), and a successor under the same id inherits no jump.
- **Wrong guess:** The offset between the leader's two clocks served as the id. A clock that is set back and then corrected would repeat it. A slew changes neither, so an advance of up to 10% above the expected one still counts as a jump.
- **Tests:** `TestOnlyALateStepWithdrawsASecuredCap`, `TestStallBesideACutOffChargerStopsNoNeighbour`, `TestOnlyAStallUnderOneClockIDIsNoJump`. None runs real processes, whose clocks cannot be changed there.
- **Cost:** A slew of the store's clock during a stall now goes unnoticed.
- **Still open:** A stall during a change of the store's leader counts as a jump (`TestCapStaysSecuredAfterAStallDuringAnElection`). The two leaders' clocks may really differ by that much.

## What remains

The [open seeds](open-simulation-seeds.md) withdraw `secured` for three causes. Each attempt was built and run, and none was kept.

| Cause | Attempt | Result |
|---|---|---|
| A standby controller's clock stalls at any time between two of its confirmations, which can be minutes apart, and the store's leader changes in that time too. It takes over within 5 s of the second. | An owner stores `reviewed_clock_id` even if it has seen no jump. | Four of five seeds pass; in the fifth the writes are lost. But an owner that has missed a real jump then hides it from a successor that has seen it: 210 of 1,000 seeds of the sequence "jump that only a successor has seen" exceed a secured cap. It is now a mutation. |
| Under one leader, the stall is under 10% of the time between two confirmations. The first or last part of a long stall suffices. | Every surplus under one `clock_id` counts as a stall. | Both seeds pass. But a slew then makes steps late unnoticed, by up to 10% of their notice. It moves the leader's monotonic clock too, so the messages are the same. `CLOCK_MONOTONIC_RAW` could tell the two apart. That was not built, because no test here may slew a clock, and it would miss a leader whose raw clock is fast. |
| Within 11 s of a start, a stored ceiling that lasts until the readings end counts for that start. It stays high if the writes are lost, or if a reading rises and the charger is cut off. | The ceilings after the readings count until the start. | Both seeds that still failed pass, but 2 of 2,000 meter schedules exceed a cap. |
