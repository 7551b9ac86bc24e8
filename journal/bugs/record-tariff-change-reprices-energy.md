# A new tariff priced energy that was drawn before it was saved

Found by the independent tests of the fleet's tools and of the recorded load, run by models.

**How it showed.** A session ended while its charger was offline, and the price then rose from 0.10 to 0.90 EUR. The session cost nine times too much.

**Cause.** Each report derived the prices of the last 48 hours from the present tariff.

**Fix.** From version 6, each write or deletion of a tariff adds the replaced one to the depot's `TariffHistory`, with its end. A first tariff adds a time without prices. The history is a planning item that no request can read or write, so snapshots, takeovers and sites carry it like the others. A price in a report names its currency if that has changed.

| Option | Why not |
|---|---|
| Expand the old windows into dated prices | That needs time zones, which the state machine must not read. The user would also see them in the tariff. |
| Keep the former tariffs inside the tariff | A deletion would leave an item that reads as absent. |
| Let the record store remember the prices of earlier reports | It would miss a change in a time without an owner. |

**Tests.** `TestLateReportHasThePricesOfAPromptOne` compares each later price with the one that applied at the time, through random writes and deletions. `TestEnergyBeforeTooManyTariffsHasNoPrice`.

**Cost.** Up to 64 former tariffs and 1,000 dated prices for each depot. Prices that are uploaded after their time no longer reach energy that is reported even later.

A [later fix](late-energy-has-another-tariff-or-zone.md) added the time zones to that history.
