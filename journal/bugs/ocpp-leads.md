# Leads on OCPP that needed no fix

- **Found by** the independent tests of OCPP and of connectors, run by a model.
- **A cut-off `acknowledged` charger freezes its depot's budget before a scheduled cap.** Not reproduced on real processes: three later totals were each enforced within 12 s, and that depot's budget followed.
- **A refusal by the CSMS before the first grant is forgotten.** So is the driver, and nothing is resumed without one. See `TestTransactionThatTheCSMSRefusesBeforeTheFirstGrantIsNotResumed`.
- **A lost `RebootRequired` makes the charger drop a stop.** An independent test saw the gateway's copy arrive. By the code, status warns from that drop on, and the charger gets no further errors.
- **A stop for one connector ends the sessions of all.** By the code, a station is admitted as a whole, because the topology has no maximum for a connector.
- **A repeated stop of 1 MiB delays each acknowledgement by 8 s.** By calculation only: the attempts are 4, 5, 6 and more seconds apart, so the burst of 2 MiB covers all but about 2 s.
