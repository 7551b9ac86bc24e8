# An operator's rules make a depot's status answer 429

- **Case:** `clients-operator-rules-block-depot-status`, found by the independent test of the clients, run by a model.
- **Symptom:** With 280,000 active rules with long reasons, no token could read the status.
- **Cause:** The report had all active rules, and exceeded the limit of a message.
- **Fix:** If they take over 4 MiB, the owner streams the rules of one snapshot in chunks of 128 KiB, and the api node encodes one chunk at a time. The dashboard and the CLI's table ask for only the 10,000 of the highest tiers, so an operator's rules cannot make them slow.
- **First attempt:** The limit of 10,000 applied to rules of any size. A review by a model found that cd1c64c had answered with 12,000 short ones in 0.05 s, and with 800,000 in 5.2 s.
- **Second attempt:** Only reports over 4 MiB were cut. That still gave less than cd1c64c, whose manual had no limit.
- **Rejected:** Cutting only at the limit of a message. From 11 MiB, one such response uses up the memory of its token, whose other reads then get 429. Pages from separate queries could show half of a batch.
- **Tests:** `TestDepotStatusOmitsRulesOnlyOnRequest`, `TestDepotStatusFailsIfItsOwnerSendsOnlySomeRules`, `TestStreamedReportHasAllRulesInSmallMessages`, `TestReportOmitsOperatorRulesBeforeSafetyRules`, `TestReportHasAllOfManySmallRules`.
- **On real processes:** 280,000 long rules (300 MiB of JSON) and 800,000 short ones each arrived whole in 1.7 s, and did not raise the api node's peak memory. Beside eight unread responses, a safety cut was enforced in 13 ms.
- **Cost:** A streamed response breaks off if the owner fails, and the client must repeat it. The owner holds 8 bytes for each rule meanwhile. `status --json` took 12 s for those long rules.
