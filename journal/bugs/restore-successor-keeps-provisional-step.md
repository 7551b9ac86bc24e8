# A second owner after a restore keeps a provisional step to 0 A

- **Found by:** a sweep of the simulation, run by a model (`960107858@TestSchedules`).
- **How it shows:** A scheduled total starts within a lease of an unconfirmed restore. A vehicle stops at the start, although the budget has room for it. Such a sequence showed it in 17 of 200 schedules, without a forced takeover.
- **Cause:** The first controller to register gets all depots. Its first grant has a step to 0 A while a neighbour's steps are unknown. The depot then moves to a second controller, which must repeat each step that the charger reports (S15).
- **Open:** The successor cannot tell that step from one of a lost cap, so it must not raise it. The first owner could hold its grant back until its neighbours have answered. That changes which grants follow a restore, and was not tried.
- **Test:** The sequence "takeover just after a restore" of `TestKnownFaults`.
