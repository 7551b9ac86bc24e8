# Repeating a device's replacement after a restore overdrew the rating

**Case.** `recovery-restore-replaced-device-overdraws`. **Found by** the independent test of recovery, run by a model.

**Symptom.** The admin repeated `retire` and `isolate`, as the runbook asks. The new device was offline with its fallback of 16 A and counted at 0 A: 48 A on 32 A, without end.

**Cause.** The attestation about the old device cleared ceilings that also covered the new one.

**Fix.** A slot that drains at a restore or before its confirmation is marked. If it ends by a retirement or an isolation, also after the confirmation, the next slot starts at its maximum and fallback.

**Test.** `TestRepeatedReplacementAssumesTheGrantsOfTheNewDevice`.

**Cost.** After such a replacement, the fallback counts until a device answers. If none will, remove the charger and isolate it.
