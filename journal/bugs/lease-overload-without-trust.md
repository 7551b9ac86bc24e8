# Chargers without trust rose into the overload of `max_overload_seconds`

- **Found by** the simulation, run by a model.
- **How it showed:** After a takeover or a reconnect, two such chargers drew 32 A where the rating left 24 A.
- **Cause:** Admission control bounded their increases, but it ran only from the first grant on, and measured an increase from the most that a charger might draw. For a new owner that is the hardware maximum.
- **Fix:** The authority bounds every increase of such a charger by what the rating leaves after the leases, as it does for any other rating. The separate pass of admission control is deleted.
- **Test:** `TestChargersWithoutTrustGetNoLeaseOverload`, with a mutation.

## Fallbacks below such a circuit

The offline limits were divided beside the worst-case shares, which include the overload. The authority then refused the last vehicle's fallback, so the others kept more than their part and it kept nothing.
That violated P4 in 16 of 6,000 schedules of `TestLeaseOverloadOfflineSchedules`. The division now takes the rating as one more offline limit.
