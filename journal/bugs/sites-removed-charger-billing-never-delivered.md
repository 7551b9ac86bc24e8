# A site node kept the billing queue of a removed charger

Case: `sites-removed-charger-billing-never-delivered`. Found by the independent test of the site nodes, run by a model.

**How it showed.** In an outage of the CSMS, a charger with pending messages was removed from a depot with a site node. They stayed `pending`, without an error, until the site was stopped.

**Cause.** The record store denied a site every billing command for a charger outside its depot, also the release of its claim. The site's lease went on, so no gateway was offered the queue.

**Fix.** A site may finish its attempt and release its claim for any charger, since both affect only what that claim holds. Its other commands under the claim are answered as fenced, after which it releases the queue. A new claim is still denied.
Only the leader's check changes, and no log entry does anything new.

**Not taken.** Treating such a queue as an orphan. The leader would need the control state under the record store's locks, and a message that the site was sending would arrive twice.

**Test.** `TestSiteCanOnlyFinishAndReleaseTheBillingQueueOfARemovedCharger`. The case also passed with the charger left online, and with the whole depot removed.

**Cost.** None. A stolen site can keep a claim that it had before the removal until its key is revoked, as it could before.
