# After a site's restart, an edit of another depot left a total exceeded

Case: `totals-closed-site-excuses-waiting-vehicles`. Found by the independent test of the fixes, run by a model. It came with [the fix of a needless stop](closure-stops-other-depots.md), and was never released.

**How it showed.** A site restarted while one of its chargers was cut off, and a vehicle with a minimum of 20 A waited there. An edit then raised another depot's base load. A safety total of 58 A carried 76 A for 15 s, and read `blocked`.

**Cause.** The store excuses a closed site's unconfirmed ceilings because the total held at the closure. It went on doing so after an edit had ended that.

**Fix.** An edit that outdates any depot's report, or a depot that joins the total, ends the excuses of all its budgets.

**Test.** `TestEditThatRaisesTheLoadOfATotalEndsTheExcuseOfAClosure`.

**Cost.** After such an edit, a silent charger of the closed site counts at its `max_amps` again, which can stop vehicles in other depots.
