# A gateway's failure just after another's repair delayed cuts by seconds

- **Case:** `gateway-second-failure-after-repair`
- **Found by:** an earlier review of the second path, by a model, which left it as a known fault.
- **How it showed:** A gateway restarted, and the next froze a second later. Safety cuts took up to 3.5 s.
- **Cause:** A charger that deferred its new connection probed its only path every 25 s.
- **Fix:** It [probes that path every 300 ms](../second-path.md#a-second-failure), and may then use the gateway of its lost connection. That entry has the other options.
- **Tests:** `TestChargerLeavesAFrozenGatewayThatIsItsOnlyPath`, `TestFrequentProbesStartAfterASecondAndEndWithTheirCause`
- **Cost:** Up to 50 probes for each lost connection. Firmware needs the change.
