# A CSMS with an idle timeout dropped every charger between two heartbeats

- **Found by** an independent test of OCPP, run by a model, as a lead: none of a charger's 9 pings in 90 s reached the CSMS.
- **How it showed:** A scripted CSMS closed connections after 15 s without data, and its charger pinged every 5 s. The gateway opened 5 connections in 70 s, and between them the CSMS could not reach the charger. It also kept a connection that the CSMS no longer read for the whole 60 s of the test.
- **Cause:** The gateway answered a charger's pings and sent none itself. Load balancers commonly close a connection after 60 s, and a heartbeat interval is usually minutes.
- **Fix:** The gateway still answers each ping at once, and also forwards it unless an earlier one awaits its pong. After 30 s without that pong it dials the CSMS again. The same script then had 1 connection in 70 s, and the unread one was replaced after 31 s.
- **Tests:** `TestPingsOfAChargerReachTheCSMS`, `TestMissingPongFailsTheConnectionAfterOnePing`.
- **Not chosen:** Pings on a timer would keep an [abandoned connection](ocpp-abandoned-connection.md) open at the CSMS. Ignoring a missing pong would leave a dead link to TCP's retransmissions, which last about 15 minutes, because an unacknowledged ping suspends its keepalive.
- **Cost:** The CSMS gets a ping from each charger [every 10 s](ocpp-frozen-gateway.md), so 6,000 a second for 60,000. One that answers no pings, against RFC 6455, is dialed again about every 40 s. A charger that sends no pings is still idle at the CSMS, as it would be without the gateway.
