# No admin could revoke the token of a person

Case: `operator-personal-token-cannot-be-revoked`. Found by the independent test of the operator's tools, run by a model.

**How it showed.** `token revoke ada@example.com~xdmedybs` and `token enable` got 422, and the token went on deleting safety rules.

**Cause.** The input type of all writes that consist of an id had one pattern, a third copy of the rules for ids. It lacked `~`, `@` and `%` for people, and spaces, `@`, `=` and `|` for chargers. The store checked the ids of `token enable` as chargers' ids.

**Fix.** The pattern is deleted. Each handler, and the store, calls the function that checks that kind of id at its creation. A wider pattern would have been one more copy to forget.

**Test.** `TestEveryPersonalTokenCanBeRevoked`, `TestEveryTokenThatCanBeCreatedCanBeRevoked` and `TestEveryChargerIDWorksOnEveryChargerRoute` generate ids from every character that a creation accepts.

**Cost.** None.
