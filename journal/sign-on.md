# Single sign-on

The options were compared on paper, and only the chosen ones were built.

## What a request carries

| Option | Verdict |
|---|---|
| The provider's JWT | Each request would need a signature check, and the store could not authorize the write again, as it does for tokens. JWTs last minutes, so an outage of the provider would lock everybody out, and none can be revoked. |
| A token that the api node signs | It needs no write, but the store's checks, quotas, idempotency keys and restores would each need a second kind of caller. |
| **An ordinary token, created at the sign-on** | Chosen. Nothing else changes, and the path of a safety cut never meets the provider. The cost is that a person who leaves a group keeps the token until it expires or is revoked. |

## Where groups get their roles

| Option | Verdict |
|---|---|
| A file on each api node | Nodes could disagree, no audit entry would show a change, and a node would need an admin token to create the people's. |
| **A token without a secret for each group** | Chosen. Its creation is audited, the api node writes in its name, and a restore disables it like any other. |

Sign-ons are not audited, because a viewer could then push an admin's entries out of their tier (P6). A group's admin token does not count as the last admin, since it is useless while the provider is down.

The api node redeems the code for both the dashboard and the CLI. So only it has the client's secret and an OpenID library, and the page's content security policy stays `'self'`.
