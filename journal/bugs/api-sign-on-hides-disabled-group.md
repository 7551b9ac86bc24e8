# After an incomplete restore, sign-on failed with a wrong reason

Found by the independent test of the operator's tools, run by a model.

**How it showed.** The manual said that the confirmation ends the refusal. It did not, and the error said that no group has a token.

**Cause.** The groups' tokens stay disabled until `token enable`, as they must, since the restore may have lost their revocation. The sign-on treated a disabled token as absent.

**Fix.** The error names the disabled token and the command, and the manual is corrected.

**Test.** `TestPersonGetsTheDepotsOfAllGroupsWithOneRole`.

**Cost.** None.
