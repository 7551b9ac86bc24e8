# A distant member did not regain its vote

Case: `store-distant-member-never-regains-vote`. Found by the independent test of the store, run by a model.

**How it showed.** Under 280 writes/s, a rebooted member 90 ms away was still a learner after 30 s.

**Cause.** It had to acknowledge what was committed at most 50 ms before, which is less than its round trip.

**Fix.** The target is the commit index of six peer statuses ago, about 300 ms. The case's member now votes after 0.9 s.

**Test.** `TestDistantLearnerIsPromotedUnderSteadyWrites`.

**Cost.** A new voter may be 300 ms behind.
