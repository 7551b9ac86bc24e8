# Where the gateway departed from the OCPP specification

| Departure | Decision |
|---|---|
| No `TLS_RSA` suites, which OCPP makes mandatory | An optional second certificate enables them. They lack forward secrecy, and Go's default list omits them, so they are off until a charger needs them. |
| The built-in certificate's common name is the node's name, not the host's | Kept, because that name is the gateway's identity. A charger that ignores the alternative names needs `--ocpp-tls-cert`. |
| No WebSocket compression | Accepted without context takeover. See below. |
| A `SetVariables` with one refused variable was refused whole | Each variable gets its own result. |
| Identities with a space, `@`, `=` or `\|` were refused | Allowed for chargers only, since `=` separates a label from its value. |
| An unknown message type closed the connection | It is ignored, and answered in 2.0.1. |

## Compression

Heap for both ends of an idle `coder/websocket` connection without TLS, after one message of 800 bytes each way, over 300 connections:

| Mode | Heap |
|---|---|
| None | 21 kB |
| Without context takeover, and the server compressing only above 4 KiB | 25 kB |
| With context takeover | 2,508 kB |

The last would take 75 GB on the gateways of 60,000 chargers. The gateway offers no compression to a CSMS.

## An independent client

SAP's e-mobility-charging-stations-simulator ran against a cluster with three of its templates, under the identities `RDAM 123`, `keba@2` and `abb`.
Its two 1.6 stations lack `ChargeProfileMaxStackLevel`, and now became trusted and followed a cap. Its 2.0.1 station answers `SetChargingProfile` with `NotImplemented`, and stayed uncontrolled.
Status showed each connector, and each of its transactions became one session.
