# The owner of a displaced rule lifts the safety cap that took its id

- **Case:** `fixes2-displaced-owner-lifts-safety-cap`, found by a model's test of [the displacement of ids](rule-id-blocks-safety-write.md), which had caused it.
- **Symptom:** A fleet's automation deleted its id. That lifted another depot's cap of 10 A, and left its own.
- **Cause:** The former owner is not told, and an unlimited token may change both rules.
- **Fix:** While the caller may change a displaced rule of that id, a deletion or a new target gets 409, which names that rule. A new safety cap is not refused, and displaces the stored one in turn.
- **Test:** `TestFormerOwnerOfAnIDDoesNotLiftTheCapThatTookIt`, `TestAdminNeedsAVersionToLiftACapThatDisplacedALowerTier`.
- **Cost:** To lift such a cap, an unlimited token must first delete the displaced safety rule, or save it under another id.

`If-Match` suffices only if the displaced rule is of a lower tier. The CLI sends the version that it has just read, and an owner of a safety rule passes `--loosen-safety` anyway.

The refusal at first called the stored rule another writer's, and advised the deletion of the displaced one. After a second displacement that was the other depot's cap
(`fixes2-refusal-names-other-writers-cap`). The store does not know the writers, so it now names each rule with its scope. To skip the check once a displaced rule has the stored
rule's scope would let the fleet's token lift the other cap after a third displacement.

A displaced rule is known only by its id, so an operator's `ID.displaced-1` got an admin's wider safety cap refused (`fixes4-operator-id-blocks-wider-safety-cap`). Every safety
rule now displaces where it would be refused (`TestIDThatLooksDisplacedBlocksNoSafetyCap`), which leaves the earlier cap in force.
