# An override dated the loss after lost writes

Case: `recovery-override-understates-loss`. Found by the independent test of recovery, run by a model.

**How it showed.** A frozen leader resumed after the others had been lost. The override dated the loss from that moment, 25 s after a lost safety rule.

**Cause.** The deposed leader appended one more entry, and the time came from the last entry, committed or not.

**Fix.** The plan, the confirmation and the cap history's gap take the time at the stored commit index. Every lost write follows that entry. Later entries are still kept.

The test of the fixes showed the same wrong time in `cluster confirm` (`fixes-confirm-understates-loss`).

**Test.** `TestOverrideDatesTheLossFromTheLastCommittedEntry`.

**Cost.** The stored commit index lags by one group commit, so the time can be earlier than necessary.
