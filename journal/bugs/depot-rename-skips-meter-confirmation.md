# A depot's rename let a meter's fields rise without a confirmation

Found by the independent tests of earlier leads, run by a model. It is case 2 of [a rename skipped confirmations](rename-skips-confirmation.md), which has the cause, the fix and the tests.
