# Four lasting faults raised no alert

- **Cases:** `recovery-hung-disks-have-no-alert`, `recovery-firewalled-store-has-no-alert`, `recovery-firewalled-controller-has-no-alert` and `recovery-blocked-total-has-no-alert`, found by the independent test of the operator's tools, run by a model.
- **Symptom:** No write committed, a store or controller was unreachable, or base loads of 80 A stood under a safety total of 60 A, and Prometheus showed nothing.
- **Cause:** The alerts on stores and controllers rested on the heartbeats that those nodes send, which need neither a disk nor an open port. The histogram of disk writes has no sample while a write hangs. An owner knows only its budget, which is never below its base load.
- **Fix:** A store's own readiness now counts: `AmpgrantNodeNotReady` covers stores, and `AmpgrantNoQuorum` needs a ready majority. `AmpgrantControllerUnreachable` compares a gateway's streams with the registered controllers. The store exports each exceeded total for `AmpgrantTotalNotEnforced`.
- **Tests:** The last three of `deploy/prometheus/alerts_test.yml`, and `TestAlertRulesNameOnlyExportedMetrics`. The script for the total looked for a gauge in seconds. Those two tests replace it, and check the series and the alert itself.
- **Regression:** `fixes2-learner-fires-no-quorum-alert`, found by the independent test of this fix, run by a model. The first version took the majority of all members, so a learner beside a dead store raised `AmpgrantNoQuorum`. It now counts voters.
- **Rejected:** Alerting on a total that is not `enforced`. That holds after each new version until all owners report, so a total that is updated often would always fire.
- **Cost:** `AmpgrantNoQuorum` also fires if Prometheus scrapes no majority of the stores. Each scrape sums the budgets of each total.
