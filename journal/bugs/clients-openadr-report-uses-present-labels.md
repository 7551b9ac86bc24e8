# An OpenADR report selected its depots by their present labels

Found by the independent test of the clients, run by a model.

**How it showed.** A depot was removed between an interval and its report, which then had 0 of 10 kWh.

**Cause.** The client listed the present topology. Nothing in the API named the depots of an earlier time.

**Fix.** `GET /v1/energy/depots` lists them from the dated labels that the record store already had for limited tokens. The client counts each depot for the quarters in which it had the labels. That replaces its rule that a change of the depots ends all corrections.

**Rejected.** Remembering the depots in the client would not outlast its restart.

**Tests.** `TestReportHasTheDepotsWithTheLabelsOfItsTime`, `TestDepotsAreSelectedByTheLabelsAtEachIntervalsStart` and `TestRemovedDepotIsListedForItsTimeAndLabels`.

**Cost.** With `--labels`, the client needs upgraded stores and api nodes to send reports. A change of labels is dated by the next energy report, up to a minute later.
