# A total's status goes by a read from before its owners' reports

- **Found by:** an independent check of recorded requests, run by a model, in which `blocked` sometimes named no charger. Polling `dev` reproduced it for totals, and for no cap of a depot or charger.
- **Symptom:** Of 60 new totals, polled without a pause, 23 first answered `saved` after 2 s. In 36 other answers a total was `blocked` without a charger.
- **Cause:** Whether a total holds comes from the store, and its blockers from the owners, which report to the store every 50 ms. So an owner can have no blocker left while the store
  has its earlier report. A query that got `saved` asked the owners again for 2 s, but kept its first read of the store, which could give no other result.
- **Fix:** Partial. `GET /v1/rules/{id}/status` reads a total again for each retry, and also retries for 250 ms while it is `blocked` without a charger or a base load. The same run then had neither symptom, and no answer took over 73 ms.
- **Test:** `TestStatusOfATotalIncludesAReportThatIsOnItsWay`.
- **Cost:** That query takes 250 ms longer for a total that only depots outside the caller's token block, or only worst-case base loads.

`GET /v1/rules:status` does not retry, a wait ends at its timeout, and one depot can lack blockers while another has some. These answers are late by one report, and never say `enforced` too early.
Two options were rejected on reading the code, and not built. `saved` instead of `blocked` would last for a worst-case base load above its budget, which has no blocker either.
A retry in the list would repeat up to 100 queries for each refresh of the dashboard in that state. `TestListedTotalThatIsBlockedNamesACharger` is expected to fail.
