# A person's token outlasts their membership of a group

Listed by the model that built the sign-on. It is open, and `TestKnownFaultOfAPersonWhoHasLeftTheirGroup` is expected to fail. The options below were compared on paper, and none was built.

**No fix is possible with what a sign-on gives us.** A program may sign on with only an ID token, which authorizes no call to the provider. Take two runs that differ only in the person's removal afterwards. No node gets a message in either, so the token works in both or in neither.
Only an expiry ends it, and `--oidc-valid-for` sets that.

| Option | Why not |
|---|---|
| Keep a refresh token, and ask the provider every few minutes | It would help sign-ons with a code, at providers that return the groups on a refresh. The stores and every backup would hold credentials for the provider, where they now hold only hashes. |
| Back-channel logout or SCIM | The provider must reach an api node, and each is a new interface. A logout is no change of groups. |
| End the token with its ID token | People would sign on again whenever that expires, and an outage of the provider would lock them all out that soon. |
| Revoke earlier tokens when a later ID token lacks the group | The test would pass, but a person who wants to keep a token does not sign on again. |
