# In the default `limit_mode`, a station suspended both vehicles

- **Found by** the independent test of connectors, run by a model. Cases: `connect5-divided-limit-suspends-both-vehicles`, `connect5-divided-usage-limit-stops-both-vehicles`.
- **How it showed:** Eight vehicles drew 0 A on 80 A, and two stayed there once the others had left.
- **Cause:** [The earlier fix](ocpp-shared-limit.md) assumed that a divided limit goes to each connector. A conforming station divides it again, so 12 to 23 A gave each vehicle under 6 A. The usage limit then followed that draw.
- **Fix:** After 15 s of that, the station demands 6 A times the divisor for each vehicle. Its draw also counts as a lower bound. The eight vehicles now draw 39 A.
- **Test:** `TestStationThatSharesADividedLimitDemandsTheMinimumOfBothVehicles`.
- **Cost:** The 15 s. Such a station uses only half of its limit without `limit_mode: station`, and a transaction that it ends for lack of a share is not resumed.
- **Found by the independent test of the fix,** run by a model: vehicles that awaited their authorization, or whose state was unknown after a reconnect, counted as suspended and stayed at 0 A (`fixes17-divided-minimum-stops-waiting-vehicles`, `fixes17-divided-minimum-stops-vehicles-after-reconnect`).
  All must now report `SuspendedEVSE`. That can have other causes, so the minimum also ends after 2 minutes at 0 A, which can pause a neighbour for another attempt. See `TestMinimumOfADividedLimitNeedsReportedSuspensionsAndExpiresAtZero`.
- **Found by the next such test:** In an outage of the CSMS, the `Charging` statuses of a 1.6 station with one queue waited behind its backlog, and both vehicles were at 0 A for 141 of 170 s (`fixes18-queued-status-stops-charging-vehicles`). A backlog now raises no minimum, so the original bug remains during one. See `TestSuspensionsFromBeforeABacklogRaiseNoMinimumOfADividedLimit`.
- **Also found by that test:** A station that suspended both vehicles for its own reason kept the raised minimum, and its neighbour stayed at 0 A (`fixes18-own-suspension-stops-neighbour`). Samples above a shared profile now end it (`TestDrawAboveASharedProfileEndsTheMinimumOfADividedLimit`).
  The neighbour still stopped until those samples. So the gateway now triggers them as soon as two vehicles charge under such a limit, and a later suspension at that limit raises nothing (`TestSuspensionUnderALimitThatHasServedBothVehiclesRaisesNoMinimum`).
  Two `Charging` statuses were not taken as proof, because a station that shares its limit may report them before it suspends both. One that suspends its vehicles before any such sample still looks like that station.
- **Found by the independent test of those two fixes,** run by a model, which also proposed the corrections:

| Case | Cause | Fix | Test |
|---|---|---|---|
| `fixes19-stale-samples-end-divided-minimum` | Samples from before a cut refuted each new minimum, and both vehicles stopped in a loop. | Only samples from 15 s after the latest decrease count. | `TestSamplesFromBeforeACutEndNoMinimumOfADividedLimit` |
| `fixes19-queued-status-stops-station-mode` | With `limit_mode: station`, outdated suspensions still raised the minimum in a backlog. | They count only if statuses pass the failed message. Requiring an untriggered one stranded a station that was suspended before the outage. | `TestOnlySuspensionsThatPassABacklogRaiseTheMinimum` |
| `fixes19-outage-suspends-divided-station` | Current suspensions were ignored in a backlog. | They count once an untriggered status has passed a failed message. | The same |
| `fixes19-own-suspension-stops-station-mode` | With `limit_mode: station`, the minimum never expired at 0 A. | It expires after 2 minutes there too, so such a station can also pause a neighbour for another attempt. | `TestRaisedMinimumOfAStationLimitExpiresAtZero` |

The next such test found these, and proposed the corrections too:

| Case | Cause | Fix | Test |
|---|---|---|---|
| `fixes21-retried-minimum-stops-neighbour` | Each expiry stopped a neighbour for 60 s, every 150 s. | The timeout grows to 8 and 32 minutes. Those rarer stops remain. | `TestMinimumThatIsRaisedAgainLastsLonger` |
| `fixes21-minimum-expires-in-outage` | It expired while nothing could raise it again. | It expires only while the states are known. | `TestRaisedMinimumOutlastsAnOutageThatHidesTheStates` |
| `fixes21-triggered-statuses-stop-station-mode`, `fixes21-pause-before-outage-suspends-divided-station` | One mode trusted old statuses in a backlog, and the other ignored them. | Both trigger the statuses 9 s before the minimum is raised, which then takes 21 s. With 3 s, they could still wait behind a billing message (`fixes24-late-triggered-status-stops-station`). | `TestStatusesAreTriggeredBeforeAMinimumIsRaisedInAnOutage` |

- **Open:** A vehicle whose start waits in a backlog is not counted (`fixes21-arrival-in-outage-suspends-station`). Counting every `SuspendedEVSE` passed that case, but was left out: some models report it after a transaction's end, and would get a wrong minimum.
- **What remains:** Where the states wait behind the backlog, a station that charges one vehicle and one that suspends both send the same (`TestStationWhoseStatusesWaitInAnOutageDemandsTheMinimumOfBothVehicles`). Raising the minimum was tried, and stopped the former.
- **A reconnect** stopped both vehicles for another 16 s (`fixes19-reconnect-ends-divided-minimum`). The handover now has `needs_minimum_for_all`, and the owner keeps the minimum until the new connection has that. A wrong minimum is carried too, and expires as before.
  See `TestRaisedMinimumOutlastsAReconnect` and `TestStationKeepsItsMinimumUntilItsNextConnectionHasTheHandover`.
- **A full vehicle** prevented the minimum, so a station that gives it an equal part left the other at 0 A for ever (`ocpp-full-vehicle-suspends-station`). It now only lengthens the wait to 45 s, in which a model that charges one vehicle at a time can move on.
  See `TestStationThatDividesItsLimitWithAFullVehicleDemandsTheMinimumOfBoth`.
