# A person whose groups had over 1,000 depots could not sign on

Case: `operator-sign-on-refuses-many-depots`. Found by the independent test of the operator's tools, run by a model.

**How it showed.** With two groups of 600 depots, the sign-on got 422.

**Cause.** The limit of one token applied to the union of a person's groups.

**Fix.** A person's token may name as many depots as a topology can have.

**Test.** `TestPersonMayHaveMoreDepotsThanAGroup`.

**Cost.** Such tokens enlarge the directory, as far as an admin's groups allow.
