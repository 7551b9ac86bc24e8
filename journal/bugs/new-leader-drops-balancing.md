# A new store leader moved the rest of a controller's share at once

Found at fbd6c88 by an independent test, run by a model. It has no script.

**How it showed.** The leader changed while depots returned to a controller in steps. Ten seconds later all remaining ones moved together, which delayed cuts.

**Cause.** Only the leader's memory said that steps were due. The balancing by work then found an overloaded controller, and it has no steps.

**Fix.** A leader whose term starts with an overloaded controller resumes the steps after 2 s. To resume at any imbalance would have moved depots after most elections.

**Test.** `TestNewLeaderResumesTheBalancingInSteps`.

**Cost.** None.
