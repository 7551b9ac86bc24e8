# A store member at another member's address read as reachable

- **Case:** A lead of an independent test, run by a model. It had no script.
- **Symptom:** After `cluster add` with another spelling of a member's address, status listed the new member as reachable and had no problem, although it never got a vote.
- **Cause:** The api node took any answer at a member's address for that member's.
- **Fix:** It compares the name in the answer, and status says which member answers there. `cluster add` still accepts the address, since a host name may resolve differently later.
- **Test:** `TestMemberAtTheAddressOfAnotherIsNotReachable`.
- **Cost:** None.
