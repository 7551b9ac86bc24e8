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
