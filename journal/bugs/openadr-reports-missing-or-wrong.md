# OpenADR reports were missing, or reported 0 kWh as measured

- **Found by** the independent test of the clients and connectors, run by a model.

| Script | Cause | Fix |
|---|---|---|
| `clients-openadr-outage-skips-quarters` | Where the client chooses the intervals, it listed only the latest quarter | It lists each within the backlog of a day, and within the event |
| `clients-openadr-report-never-due` | A report's last interval could be one that never occurs | The event's last interval ends the report. A request that selects nothing is a warning |
| `clients-openadr-reports-zero-in-outage` | Nothing asked whether all chargers had uploaded their energy, and a sent report was final | It has `DATA_QUALITY` `MISSING` while a charger is cut off, and is replaced until it is complete |

- **Not taken:** Deferring a report until all chargers are connected. In a depot of 150, one broken charger would delay every report by a day. Correcting every report for a day, which would rewrite an aggregate after a depot's labels change.
- **Tests:** The scripts, which failed before, `report_test.go` and `TestReportIsMarkedAndCorrectedWhileAChargerIsCutOff`.
- **Cost:** After an upgrade, the client sends the chosen quarters of the last day that are missing. An incomplete report costs one query of each depot in each poll.
