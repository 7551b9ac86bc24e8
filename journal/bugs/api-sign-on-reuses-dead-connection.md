# A dead connection to the identity provider could fail every sign-on

Found by the independent test of the clients, run by a model.

**How it showed.** By reading, after the same fault in the OpenADR client: HTTP/2 keeps sending requests on a connection that a firewall has dropped silently.

**Cause.** The default transport neither pings nor gives up such a connection after a timeout.

**Fix.** The client keeps no connection. Sign-ons are rare, so that is simpler than pings, and fails not even the first request.

**Test.** `TestNoConnectionToTheProviderIsReused`. It was not shown on real processes.

**Cost.** One TLS handshake for each sign-on with a code.
