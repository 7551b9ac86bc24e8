# The age of a reading

A reading counted as new when it was saved. A retransmitted request, a paused bridge and a congested broker each saved one that was 15 to 30 s old, and put 260 A on 200 A.
The options were compared on paper, and only the chosen ones were built.

| From the sender to the store | Verdict |
|---|---|
| Reset the connection of an abandoned request | It misses proxies, and the hop from the api node to the store. |
| Compare `Ampgrant-Call-Time` with the store's clock | A meter's host may have no set clock, and would stop working. |
| Compare a reading's lag with that of the one before | It needs no new header, but a first reading has no baseline, and a delay that grows slowly passes. |
| A deadline by an api node's clock | Another api node or the store would have to check it by a different clock. |
| **A deadline by the store's clock, from an earlier response** | Chosen. Every delay of that response makes the deadline earlier, never later. |

Api nodes learn that clock from the grants of their token lease. They refuse a late reading first, so that no grid estimator remembers it, and the state machine checks again by the entry's date.
It is a header, because the previous release refuses an unknown field of the body. A client without the time sends a deadline that has passed, and so costs one round trip and no write.

A late reading is refused and not merged as a rise. Its sender has given it up, and a lost reading has the same bound.
A client that had the time does not repeat a refused reading: its virtual machine may have stood still together with its clocks.

A request without the header gets a deadline from its arrival. Nothing in it shows an earlier delay, and refusing it would stop each documented `curl` loop.

| From the broker to the bridge | Verdict |
|---|---|
| Detect a pause, as api nodes do | It misses a congested link. |
| Force the keepalive of 3 s | It misses a pause, after which buffered messages precede the end of the connection. |
| **Date each message by the latest answered ping** | Chosen. The stream is ordered, so the broker sent the message after that ping. It covers both. |

A delay before the broker shows in no MQTT packet, so the bridge cannot bound it.
