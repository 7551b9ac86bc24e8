# Sign out showed success although the token stayed valid

Case: `dashboard-failed-sign-out-keeps-token`. Found by an independent test, run by a model.

**How it showed.** The api node restarted at the click. The page showed the plain sign-in form, without **Use single sign-on**, and the person's token stayed valid.

**Cause.** `signOut` sent one request and discarded its failure. `offerSignOn` asked only once too.

**Fix.** Both are repeated every 2 s, and the page says that the sign-on has not ended until it has. The token leaves the tab's storage at once, as before.

**Test.** `TestPersonSignsOnToTheDashboard`.

**Cost.** If the page is closed despite the warning, the token lasts until it expires.
