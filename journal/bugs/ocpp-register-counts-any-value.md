# Any register value of an OCPP charger counted, for whichever transaction was running

- **Found by** the independent tests of the gateways and of the operator's tools, and by a search of public bug reports, all run by models on real processes.
- **Common cause:** The gateway took each value of the register for the present one of the running transaction, and kept the highest. The store never lowers a session.

| Case | How it showed | Fix |
|---|---|---|
| `gateway-inlet-register-replaces-outlet` | 33 Wh were recorded as 319 kWh | Registers are parsed by location, in one type for all contexts |
| `gateway-per-phase-begin-counts-lifetime` | 30 Wh as 3.3 MWh | The same type merges the phases of `Transaction.Begin` |
| `gateway-relative-begin-sample-counts-lifetime` | 33 Wh as 5 MWh | A second start is ignored |
| A start of 0 | 48 Wh as 5 MWh | A first rise over 100 kWh beyond the station's power is the origin |
| One oversized sample, or kilowatt-hours without their unit | 48 Wh as 300 MWh, or a session that never ended | A rise beyond the station's power needs a confirmation, and has a bound |
| `gateway-overtaking-sample-doubles-energy` | 152 Wh as 226 Wh | A sample without a transaction id counts only 30 s after the last sign of a queue, or after a live message of the transaction |
| `operator-restore-adds-energy-to-finished-session` | A finished session got the energy of all later ones | Another id ends a transaction that only the handover shows |
| `public-local-transaction-id-loses-stop`, `gateway-refused-starts-share-id`, `gateway-late-stop-ends-next-session` | A stop was lost, or ended the wrong session | `sessionlog/matching.go` matches it by both ids, the register, the tag and its time |
| `gateway-second-authorization-erases-first-start` | A session lacked its tag and start | The log keeps a start without an EVSE for each transaction |
| `gateway-late-begin-sample-doubles-energy`, `gateway-shared-meter-doubles-energy` | A depot had up to twice its energy | The gateway reports a session's start register itself, only once it is certain and never for a shared meter |
| `gateway-missing-stop-reads-finished` | A session without a stop read `finished` | The gateway reports the missing end. The store marks it from cluster version 6 on |
| `gateway-local-time-misdates-session` | Sessions were dated 5 hours early | The first timestamp on an idle connection shows the zone, and the handover keeps it |
| `gateway-vacant-connector-shows-power` | A vacant connector showed 22 kW | The load of a sample from before the status that ended the demand is ignored |
| `gateway-offline-stays-merge-into-one-session` | Two stays became one session | The end was compared with the arrival of a queued event instead of the start, and so passed for an end at 0 A |

## Tests

`TestRecordedEnergyEqualsTheMeterOfEachModelThroughReconnects` passes the messages of 18 models through a session, the owner's collector and the record store. It injects a reconnect, a lost reply or an overtaking sample after each message.
Before the fixes, 82 of its 96 combinations failed. The other rows have tests in the same file. `ocpp-implausible-register-counts` runs the start of 0 and the wrong units on real processes.

## Options that were not taken

- **Discarding every rise beyond the station's power.** The simulator's `energy_speedup` and a queue of a charger without a clock both give such rises, and their energy would be lost. A wrong sample differs from those in that the next one falls back.
- **Settling the register only after a reported gap.** A charger that loses a whole transaction reports no gap, and a restored handover hides one. Only the two causes of double counting are excluded.

## Costs and limits

- The energy of a charger that outpaces its power lags by one sample.
- A jump below 1 MWh that the next reading confirms, or that is in the final reading, still counts. So does a lifetime register below 100 kWh after a start of 0. A model that labels all its watt-hours as kilowatt-hours, the start included, gets up to 1 MWh for each transaction.
- After a start of 0, the energy before the first sample is missing from the session.
- A station with a shared meter gets no energy from its register for sessions that were not reported.
- A new device in local time is misdated if its first timestamp arrives within 6 s of its connection or from its queue, until two live messages have shown the zone.
- A charger with its own positive transaction ids got two sessions if it reconnected before its first sample, until [a later fix](ocpp-local-id-splits-session.md).
- Each grant has 3 or 4 more bytes, for the station's power.
