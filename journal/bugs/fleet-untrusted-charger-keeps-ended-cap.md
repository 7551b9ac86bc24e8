# At an `uncontrolled` charger, a cap that was about to end counted for the whole night

Found by the independent test of the fleet's tools, run by a model.

**How it showed.** A van that could get 176 of its 80 kWh read `short`.

**Cause.** The forecast kept such a charger's present limit.

**Fix.** It is `unknown` if the charger follows its limits and one of its caps rises before the departure. Forecasting it at its maximum would overrate chargers that share a circuit.

**Test.** `TestCapThatEndsMakesNoUncontrolledChargerShort`, and the case of this name. **Cost.** None measured.
