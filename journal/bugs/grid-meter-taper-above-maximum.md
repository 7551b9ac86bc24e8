# At a grid meter, a taper lowered a base load that was above its maximum

- **Found by** a model's review of its own fix of the [grid meter](../slow-and-grid-meters.md), and listed as a known fault.
- **How it showed:** A base load of 300 A beside a maximum of 250 A counted as 260 A, from a vehicle's taper of 40 A until its next sample.
- **Cause:** Each reading had to support a value above the maximum. A value that is held for two readings becomes the observed maximum, and one wrong reading must not do that.
- **Fix:** That concern ends at the observed maximum, which the store has already. Up to it, the base load now falls only by a window. After `meter reset` it does not count, or it would renew itself.
- **Test:** `TestTaperLowersNoBaseLoadBeforeItsSample`, `TestGridMeterHoldsAnObservedMaximumUntilItIsReset`. It was not run on real processes.
- **Cost:** A load that falls from its observed maximum frees its current one window later.

## What cannot be fixed

Each of these names two situations in which the cluster gets the same input, and which need opposite actions.

| Fault | One situation | The other |
|---|---|---|
| A taper right after the first reading above both maximums | The load has stayed, and the vehicle draws less | That reading was wrong. It may hold only until the next, and holding it longer makes it the observed maximum |
| Dips that no sample shows | The vehicle draws 40 A less at each reading, for an instant that changes no energy register | The base load is 40 A lower. Freeing nothing would make the meter useless |
| A delayed reading without a deadline | The request or MQTT message was taken 30 s ago, and has no date | It was taken just now. Refusing it would stop each documented `curl` loop and each MQTT meter |
