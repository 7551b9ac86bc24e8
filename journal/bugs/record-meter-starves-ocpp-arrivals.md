# Below a meter, an arrival waited over a minute behind later ones

**Case.** `record-meter-starves-ocpp-arrivals`. **Found by** the independent check of the clients' record, run by a model.

**Symptom.** 5 to 7 of 27 arrivals waited for over 22 s.

**Cause and fix.** Freed worst-case share went to whichever charger was reviewed first. Step ceilings now rise first to the waiting vehicles' minimums, in the order of waiting. The longest wait is 13 s.

**Test.** `TestArrivalsBelowAMeterWaitOnlyForOneSettleTime`. **Cost.** Another ceiling can rise one write later.
