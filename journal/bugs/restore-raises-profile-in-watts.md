# A restore raised an OCPP charger's profile by an earlier description

**Found by** the edit schedules of the deterministic simulation (seeds 4267, 7750 and 18586), written by a model.

**Symptom.** A charger with `unit: W` was changed from three phases to one, and a backup from before that was restored. Its limit of 8 A was renewed
with the watts of three phases: 27 A on a rating of 19 A, before the admin could repeat the edit. A lost `voltage`, `unit` or `connectors` had the same effect.

**Cause.** S15 compared limits in amperes. The profile is their product with an encoding from the topology, which the restore had set back.

**Fix.** The gateway reports the encoding of the last accepted grant. Until the confirmation, the owner keeps its unit, and the lower of the two values of each factor.
On a new connection the limit is unknown, so it was not renewed before either.

Merging the lost config from the former owner's report was considered. It arrives after the new owner's first grant, or never.

**Tests.** `TestUnconfirmedRestoreRaisesNoProfileByAnEarlierDescription` and `TestEditSchedules`.

**Cost.** Two fields in each `Status` of an OCPP charger. An edit that raises the watts of a limit takes effect only at the confirmation.
