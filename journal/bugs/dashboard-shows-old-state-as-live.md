# The dashboard showed old states as live, and three untrue texts

**Found by** the independent test of a fleet's use, run by a model. These had no scripts.

| Symptom | Cause and fix |
|---|---|
| A cut-off charger's connector stayed green at 22.1 kW, and counted as charging | Both ignored whether the charger answers. It is now grey without a power, and the count is a lower bound. |
| The fleet's page showed a fault 11 to 14 s late | It followed only the events of depots, whose condition may hide a fault. It now follows those of chargers and risks too. |
| With no controller, Readiness said "No vehicle to list" | It now says that the vehicles are not known |
| The night's cap was called that of the root circuit | It is the most that the chargers can draw, and the note says so |
| A van that was merely not plugged in was called overdue | The text of `not_plugged` changed, in the CLI too |
| History lost its page at a reload | Its two tables now keep their pages in the URL |
| The filter found no "faulted" | It now searches the connectors' states and fault codes |
| "150 kW" for a current got no hint | The error names the effect that takes a power |

**Tests.** In Chromium: `TestDashboardShowsNoOldConnectorAsLive`, `TestDashboardFollowsFaultsAndNamesAMissingForecast`, and new steps of the tests of History and of kilowatts.

**Cost.** The fleet's page reloads at more events, at most as often as it polls.
