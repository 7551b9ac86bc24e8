# A takeover turned a lasting excess into counted brief ones

- **Found by:** `chaos --protocol mixed --scale 0.05 --duration 5m --seed 241` at 2c2feb5, run by a model.
- **How it showed:** A cut-off depot was 326 A above a cap for 1.5 s, across a takeover. The last 0.3 s read `briefly_exceeded`, which failed `history_shows_excesses`.
- **Cause:** For a rule that changes often, `addExcess` only counts an excess under 1 s. It judged each owner's part by itself. This comes from reading the code and from the unit test: the run's stores were gone, and 18 further `missed-cap` faults did not repeat the failure.
- **Fix:** An excess that starts or ends at a gap gets its own record, from format version 4 on.
- **Test:** `TestExcessThatATakeoverSplitsIsNotCountedAsBrief`
- **Cost:** Up to two more brief records for each rule that is exceeded during a gap.
