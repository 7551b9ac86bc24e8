# A stream with `tier` missed a rule of that tier

Case: `clients-events-tier-filter-misses-rule`. Found by the independent test of the clients, run by a model.

**How it showed.** A rule that changed its tier was missing from one stream, and stayed in the other.

**Cause.** The filter used the audit entry's tier, which is the higher of both rules'. `charger` had the same fault.

**Fix.** All filters judge the new rule and then the replaced one, so a rule that leaves the filter is deleted.

**Test.** `TestRuleThatLeavesTheFilterIsDeleted`.

**Cost.** A stream of the utility or operator tier reads the entries of all tiers.
