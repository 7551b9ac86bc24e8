# A removed depot's vehicles stayed plugged and at risk

Case: `clients-events-removed-depot-stays-plugged`. Found by the independent test of the clients, run by a model.

**How it showed.** The stream had no closing event and no gap.

**Cause.** No later owner exists that would complete the states.

**Fix.** As for [a removed charger](gateway-removed-charger-session-stays-running.md).

**Test.** `TestRemovalEndsTheStatesThatNoOwnerHasReportedSince`.
