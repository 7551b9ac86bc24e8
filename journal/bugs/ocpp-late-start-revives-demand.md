# An empty OCPP 1.6 charger kept a demand after a short session

- **Found by** the independent test of connectors, run by a model. Case: `connect6-late-start-revives-demand`.
- **How it showed:** A driver unplugged after 3 s, and the CSMS took 2 s for each reply. The empty charger then demanded 32 A, and its neighbour stayed at 0 A.
- **Cause:** `StartTransaction` arrived behind `Available` or `Finishing`, and raised the demand. On 1.6 only a status lowered it, and none followed.
- **Fix:** The end of a transaction lowers the demand if the latest status shows none. That includes an end from before the vacancy, if it names the outlet's running transaction.
- **A lead of the same test:** A session of under 1 s at 0 A passed for a paused vehicle, in both versions. `EVDisconnected` at a connector that reports no vehicle now ends it (`TestSessionOfUnderASecondAtZeroAwaitsNoResume`).
  A driver's stop within 5 s of a cut to 0 A still keeps its demand until it has had current for some seconds, because some models give the reason `Local` for an end at 0 A.
- **Found by the independent test of the fix,** run by a model: on 2.0.1 an old end was still ignored (`fixes20-late-start-revives-demand-on-201`, `TestOldEndBehindAVacancyEndsTheDemandOfItsLateStart`).
- **Not chosen:** Ignoring a start from before the vacancy. With an undated status and a clock that is behind, the start of a present vehicle looks the same.
- **Tests:** `TestStartAndEndBehindTheLastStatusOfASessionLeaveNoDemand`, and the case in `TestFixedBugs`.
- **Cost:** None. The false demand lasts from that start until its end arrives.
