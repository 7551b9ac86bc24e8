# The plan overrated chargers that are limited in watts

**Case.** `fleet-plan-overrates-watt-chargers`. **Found by** the independent test of a fleet's use, run by a model.

**Symptom.** A 150 kW station was planned at 186 kW, and an AC charger of 6 kW at 22 kW.

**Cause and fix.** Power was voltage times phases. It now follows the model's unit, and its divisor, which had the same fault.

**Test.** `TestForecastUsesThePowerThatAChargerOffers`. [The account](../readiness-promises.md) has the design, the attempts and the cost.
