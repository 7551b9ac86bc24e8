# A member's former machine kept the membership changing

Case: `recovery-replaced-store-blocks-rejoin`. Found by the independent test of recovery, run by a model.

**How it showed.** A member was replaced under its own name, and its old machine booted again. The membership changed 40 times a second, and an empty member never got a snapshot.

**Cause.** Two processes overwrote one peer status, and the leader gave each a Raft ID in turn.

**Fix.** A peer status echoes the receiver's incarnation, which only the process at the member's address can learn. While that process is heard, a status of another one without the echo is ignored.

**Test.** `TestFormerMachineOfAMemberChangesNoMembership`.

**Cost and limit.** A quickly restarted member is heard one exchange of statuses later. `cluster status` does not name the second process.
