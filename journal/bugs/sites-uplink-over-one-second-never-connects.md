# Over a slow uplink a site never connected, or never sent a record

Cases: `sites-uplink-over-one-second-never-connects` and `sites-slow-uplink-never-sends-records`. Found by the independent test of the operator's tools, run by a model.

**How it showed.** The manual allows a round trip of 1.5 s. Above 1 s a site never reached the store. From 0.85 s it owned its depot and read healthy, but no session arrived.

**Cause.** Three timeouts covered a new connection as well as its first reply: the handshake (3 s), the record stream's silence (3 s) and a member's silence (5 s).
TCP, TLS, the HTTP/2 preface and the call take four round trips. The [earlier test](sites-slow-uplink-never-enforced.md) used a relay that terminates TCP, so its first round trip was free.

**Fix.** `Node.GetOpeningAllowance` adds four of `MaxSiteRoundTrip` to each, on a site only, until the first reply. The TCP dial keeps its 3 s, so that the kernel's backoff between SYNs does not delay the end of an outage.

**Test.** `TestSiteOpensItsStreamOverTheSlowestUplink`. Both scripts delay IP packets, by 1.4 s. There a site owned its depot after 10 s, and a cut just after the leader's death took 4.9 s.

**Cost.** A site waits 6 s longer for a store that accepts its connection and then sends nothing.
