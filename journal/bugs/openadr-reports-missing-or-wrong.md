# OpenADR reports were missing, or reported 0 kWh as measured

- **Found by** the independent test of the clients and connectors, run by a model.

| Script | Cause | Fix |
|---|---|---|
| `clients-openadr-outage-skips-quarters` | Where the client chooses the intervals, it listed only the latest quarter | It lists each within the backlog of a day, and within the event |
| `clients-openadr-report-never-due` | A report's last interval could be one that never occurs | The event's last interval ends the report. A request that selects nothing is a warning |
| `clients-openadr-reports-zero-in-outage` | Nothing asked whether all chargers had uploaded their energy, and a sent report was final | It has `DATA_QUALITY` `MISSING` while a charger is cut off, and is replaced until it is complete |
| `clients-openadr-refused-energy-reported-complete`, `clients-openadr-restart-finalizes-missing-report` | That first fix corrected only marked reports, and knew of outages only in memory. The independent test of the fix found both | Each poll compares every report of the last day with the record. A mark stays until the client has watched for 2 minutes |
| `clients-openadr-absent-meter-reported-complete` | A quarter without a meter's reading counted its base load as 0 | It is marked |

- **Not taken:** Deferring a report until all chargers are connected. In a depot of 150, one broken charger would delay every report by a day.
- **Tests:** The scripts, which failed before, `report_test.go` and `TestReportIsMarkedAndCorrectedWhileAChargerIsCutOff`.
- **Cost:** After an upgrade, the client sends the chosen quarters of the last day that are missing. While any report is under a day old, each poll reads each depot's energy and topology once.
