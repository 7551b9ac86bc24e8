# Under the default departure, a replugged van lost its energy

Found by the independent test of the fleet's tools, run by a model.

**How it showed.** A `ready` van was unplugged for 4 s, and then read `short` by its whole need.

**Cause.** Sessions were remembered only by their departure, and the default is none.

**Fix.** Those without a departure are remembered by their [registered vehicle](fleet-shared-tag-under-default-reads-ready.md) while it can continue them. One whose default time has passed counts for no later stay.

**Test.** `TestSessionsAddUpUnderTheDefault`, and the case of this name. **Cost.** None measured.
