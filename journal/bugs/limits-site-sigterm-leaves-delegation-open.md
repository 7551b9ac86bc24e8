# A site node that got SIGTERM could leave its depot without an owner

Cases: `limits-site-sigterm-leaves-delegation-open` and `limits-site-sigterm-during-registration`. Found by the independent test of the system's limits, run by a model, which traced an intermittent failure of `TestSiteTakesAndReturnsItsDepot`.

**How it showed.** In about 1 of 150 shutdowns the site exited with 0 and logged nothing. Its depot stayed `offline`, and no safety cut reached it until `close-site` or a new start. A signal during the registration did that every time.

**Cause.** The drain ended when the site had no depot and no pending closure. That also holds between a revocation and the closure that the same update requests, and while a registration or a resumption is on the uplink.

**Fix.** The site replaces its stream by one that asks for the drain from its registration on. The store applies that after all earlier requests. The drain ends once an update of this stream shows neither an epoch nor a delegation of the site. After 5 s without one, the site logs a warning that names `close-site`.

**What else was tried.** A mutex around the update and the poll fixes only the first race. A confirmation is no proof, since it does not wait for earlier proposals. A flag in the store's answer would not work with a store of v0.5.0.

**Test.** `TestSiteDrainsUntilTheStoreShowsNoDelegation`. The first case passed 984 shutdowns.

**Cost.** One more registration for each shutdown. A site without a depot that does not reach the store now takes 5 s to stop, like one with a depot.
