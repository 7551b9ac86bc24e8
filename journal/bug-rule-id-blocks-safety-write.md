# An operator's rule blocked a safety cut by using its id

**Case.** `clients-operator-rule-id-blocks-safety-write`. **Found by** the independent test of the clients, run by a model.

**Symptom.** An operator token of one depot saved a rule named `emergency-stop`. Another depot's safety automation then got 403 for its cut, and 404 for a read of that id.

**Cause.** All tiers share one namespace, and a write must be authorized for the rule that it replaces.

**Fix.** When a token saves a rule under the id of a lower tier's, the store moves that one to `ID.displaced-NUMBER` in the same write, with an audit entry.
A precondition may treat the id as unused, since the token may not see the other rule.

| Rejected | Why |
|---|---|
| Replace the lower tier's rule | A safety token could lift a utility's cap in any depot, and an acknowledged rule would be lost. |
| Reserve prefixes such as `safety.` | It protects no id that an automation uses today. |
| Displace within a tier too | The owner of the displaced safety rule would next replace or delete the other depot's, which lifts a safety cap. |

**Test.** `TestHigherTierTakesARuleIDAndTheLowerTierKeepsItsCap`.

**Cost and limits.** The lower tier gets 403 for the old id, and finds its rule by that prefix. Limited tokens of one tier still need distinct ids.
