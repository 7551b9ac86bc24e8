# A total omitted the high reading of a renamed depot

**Found by** the edit schedules of the deterministic simulation (seed 8324), written by a model.

**Symptom.** A total of 36 A read `enforced` at 40 A, after the rename of a depot whose meter had stopped above `max_base_load_amps`.

**Cause.** Before a depot's first report, the store estimated its base load by the configured maximum. Only a renamed depot has a high reading and no earlier report.

**Fix.** The estimate includes the depot's high readings.

**Tests.** `TestTotalCountsTheHighReadingOfARenamedDepotBeforeItsFirstReport` and `TestEditSchedules`.

**Cost.** The store decodes the layout of a metered depot that has not reported.
