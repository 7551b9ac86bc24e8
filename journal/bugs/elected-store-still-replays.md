# A store that still replays its log keeps the leadership

- **Found by:** the independent test of the store, run by a model, from reading the code. It has no script.
- **How it showed:** A follower that had stored entries and not applied them won an election. No write was served until it had caught up, although the other follower was ready.
- **Cause:** An election compares only the stored logs.
- **Fix:** A leader that has not applied its first entry for an election timeout hands over to a voter that does not lag. Delaying its campaign would not help when it has the best log.
- **Tests:** `TestNewLeaderThatHasNotAppliedItsLogHandsOver`, `TestLeadershipStaysWhileNoMemberHasAppliedItsLog`.
- **On real processes:** After 600,000 rule writes, a follower was restarted and the leader killed 0.9 s later. The next write took 2.9 to 3.5 s in three failovers, and 0.4 s with the fix.
- **Cost:** One more term in such a failover, which takes 250 ms longer than an ordinary one.
