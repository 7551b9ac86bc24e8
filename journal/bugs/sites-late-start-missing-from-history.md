# A site's late confirmations hid a part of an excess

Found in the simulation by the model that added slow streams to it. It was not shown on real processes.

**How it showed.** A scheduled cap started while the site's stream was held for 3 s. A charger exceeded it for 3 s, and the history had neither an excess nor a gap for the last 1.4 s.

**Cause.** After 2 s without a confirmation the site starts rules itself, and the history has a gap. The first queued confirmation ended that gap at its own, earlier date. The start was then judged by step ceilings that the site had lowered meanwhile.

**Fix.** That gap lasts until a confirmation that was requested after the site's last step without the store.

**Tried.** Keeping the ledger's peaks until the store's confirmation, instead of the site's own, did not change the result.

**Test.** `TestLateConfirmationsHideNoExcessOfACapThatASiteHasStarted`. **Cost.** Such a gap is up to one confirmation period and a round trip longer.
