# A retried removal of an unknown member reads as done

- **Found by:** a model, from a failure of `TestLeaderAuthorizesBackupsAndMembershipChanges` on a busy machine. It has no script.
- **How it showed:** `ForgetNode` of an unknown name succeeded for a caller without rights. The removal of a mistyped member could likewise read as done. Nothing was changed.
- **Cause:** After an attempt without an answer, the store's client took the name's absence for that attempt's success.
- **Fix:** It lists the members before the first attempt too. If the result held then, only the leader's answer counts.
- **Test:** `TestRetriedRemovalSucceedsOnlyIfItRemovedAMember`.
- **Cost:** One read for each change of membership.
