# Datagrams to an unreachable depot block the gateways

- **Case:** `stress-unreachable-depot-blocks-gateways`, found by the independent stress test, run by a model.
- **Symptom:** While 600 chargers answered no ARP request, safety cuts of a healthy depot took up to 3.1 s.
- **Cause:** All standby sessions share one UDP socket. The kernel charges a datagram to it until ARP fails, and a write to the full buffer blocked the goroutines that serve all chargers.
- **Fix:** Every datagram is sent with `MSG_DONTWAIT`, and dropped if the buffer is full; the owner resends its frame. The send buffer is now as large as the receive buffer.
- **Test:** `TestDatagramsToUnreachableChargersDoNotBlock`, which needs root for its network namespace.
- **Cost:** While the buffer is full, healthy chargers' standby sessions lose datagrams too. Their connections are not affected. The deployment guide asks for a higher `net.core.wmem_max`.
