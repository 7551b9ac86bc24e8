# An operator's rule blocked a safety cut by using its id

**Case.** `clients-operator-rule-id-blocks-safety-write`. **Found by** the independent test of the clients, run by a model.

**Symptom.** An operator token of one depot saved a rule named `emergency-stop`. Another depot's safety automation then got 403 for its cut, and 404 for a read of that id.

**Cause.** All tiers and depots share one namespace of ids, and a write must be authorized for the rule that it replaces.

**Fix.** The store moves the other rule to `ID.displaced-NUMBER` in the same write, with an audit entry. It does so for a rule of a lower tier, and for a safety rule
that the safety token cannot see. Preconditions are judged by what that token's `GET` returns. The CLI asks for no `--replace` then, since nothing is lifted.
Such a cut also passes the restrictions of an unconfirmed restore.

**Failed attempt.** The first version let `If-None-Match: *` pass for a visible rule too. The dashboard relies on that refusal to choose another id, so its safety Stop
renamed the operator's rule, and `TestDashboardGivesEachStopItsOwnRuleAndAnAdminsCapTheSafetyTier` failed.

| Rejected | Why |
|---|---|
| Replace the other rule | A safety token could lift a cap in any depot, and an acknowledged rule would be lost. |
| Reserve prefixes such as `safety.` | It protects no id that an automation uses today. |
| Save the new rule under another id | Each read, wait and deletion of its writer would have to follow that id. |
| Move rules within the lower tiers too | Two tariff feeds with one id would leave a stale cap behind at each update. |

**Tests.** `TestRuleTakesItsIDFromALowerTierOrAnotherDepotWhichKeepsItsCap`, `TestPreconditionsApplyToAVisibleRuleOfALowerTier`, `TestSafetyCutNeedsNoFlagForTheIDOfAnOperatorRule`.

**Cost.** The moved rule's owner must lift it under the new id, and the cap holds until then. Two limited safety automations that share an id leave such a cap at each turn.
