# After the upgrade, a removed depot whose description was displaced counts in no label cap or new total

- **Case:** `tools2-upgrade-omits-displaced-removed-depot`, found by the second independent test of the tools, run by a model.
- **Symptom:** A safety cap of 0 A read `enforced` at 32 A.
- **Cause:** The upgrade rebuilt a removed depot's config only from the latest 50,000 removed elements. So it also missed every depot that f5d0639 or fbd6c88 had removed.
- **Fix:** It also reads the audit trail. Without either, the depot gets one unlimited circuit, and the labels and time zone of the cap history.
- **Test:** `TestUpgradeRecoversTheConfigOfARemovedDepot`. For the last case, `TestUpgradeRecoversTheVoltageOfARemovedDepotWithoutARecord` is expected to fail.
- **Cost:** In that last case nothing has its voltage, ratings or base load. It counts at 230 V, and a `max_percent` above 0 does not apply.
- **Tried and dropped:** Assuming the highest voltage, 1,000 V, counts enough watts. But v0.1.0 had only 230 V, so each of its removed depots would count 4.3 times in a total in watts. By the code, a gateway would also convert a charger's measured power
  into too few amperes, which hides an overdraw. No assumption completes the fix, since any base load or rating may have been stored and the data is the same for each.
