# An unchanged roster gave the second shift the energy of the first

Found by the independent test of the fleet's tools, run by a model.

**How it showed.** A sheet without dates was applied again just after the first of two shifts. The second then read `ready` with 44 kWh.

**Cause.** Rows were numbered by their order within a day, so the second took the id of the passed one, and its sessions.

**Fix.** A row takes the id of the stored departure with its time, or else of the nearest that no other row stands for. A row without a date still stands for the one that passed a day before it.

**Test.** `TestPassedShiftKeepsItsID`, and the case of this name. **Cost.** None measured.
