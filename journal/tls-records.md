# The gateway keeps its own TLS 1.3 record layer

## Problem

[`tlsrecord`](gateway-density.md#a-record-layer-of-our-own) seals and opens TLS 1.3 records itself, after a handshake by `crypto/tls`. It was built to save 7 KiB for each charger. Memory fills no machine before its CPU does,
so that alone does not pay for 300 lines of cryptographic code. We decided to delete it unless it also saves over 5% of the gateways' CPU.

## Method

On a shared machine, two runs of one build differ by 15%. So both layers ran in the same run: two of four gateways had ours, and two had `crypto/tls` on the event loop, as TLS 1.2 does.
A second run with the same seed swapped them, which cancels the gateways' different loads. The library's version prefetched its `tls.Conn`, and did not clone its configuration for a key log.

The load was `peak --scale 0.5 --gateways 4 --server-cpus 3` for 25 s on a Xeon, with the servers of 518ea461. All eight runs verified.

## Result

| Chargers, seed | Cores of four gateways: ours | `crypto/tls` | Ours saves | MiB of a gateway with 7,500 chargers: ours; `crypto/tls` |
|---|---|---|---|---|
| Native, 1 | 0.468 | 0.510 | **8.2%** | 131; 197 |
| Native, 2 | 0.449 | 0.487 | **7.8%** | 123; 189 |
| OCPP 1.6, 1 | 0.908 | 0.961 | **5.5%** | 265; 339 |
| OCPP 1.6, 2 | 0.893 | 0.936 | 4.6% | 259; 340 |

**Ours stays.** It saves 8% with native chargers, 5% with OCPP, and 9 to 10 KiB of resident memory for each charger. The losing design is the commit "Leave TLS 1.3 records to crypto/tls", which the next one reverts.

We had expected no difference, since both use the same AES-GCM code. The likely causes, which we did not measure apart: a `tls.Conn` keeps its two cipher states and its buffers behind
unexported pointers, so they cannot be prefetched, and each collection scans the parsed certificate.
