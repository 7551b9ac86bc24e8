# After a restore, one offline charger delayed every cut by a lease

- **Cases:** `recovery-restore-ignores-meter-rise`, `recovery-restore-ignores-safety-cap`
- **Found by:** the independent test of recovery, run by a model.
- **How it showed:** 176 A stayed on a rating of 128 A for 26 s after a meter's rise, and a safety cap cut nothing for 27 s.
- **Cause:** The backup's sums stood for what the chargers draw, so that inflated ceilings would pause no vehicle. Only an increase corrected them.
- **Fix:** A presumed sum rises to what chargers report, and to the cap under which any grant is issued. It outlasts edits. If the backup's cap has ended, only the rating is presumed to hold. An upgrade uses the same code.
- **Tests:** `TestLowerCapAfterARestoreCutsAtOnceWhateverTheBackupHeld`, `TestCapThatARestoreBringsBackCutsAtOnce`, `TestMeterRiseAfterARestoreCutsAtOnce`
- **Cost and remainder:** Within a lease of a restore, any lower cap or higher reading counts an offline charger at its maximum.
- **Still open:** One of 2,400 new schedules with meters stops a vehicle 16 s after a restore, and passes at cd1c64c. It is not traced, and may be this cost. It is among the [pinned seeds](open-simulation-seeds.md).
