# `unpriced_wh` was empty for energy without any price

Found by the independent test of the fleet's tools, run by a model.

**How it showed.** A session of 9 kWh outside the tariff's only window had no `unpriced_wh`, so an export's column added up to 0.

**Cause.** The api and the CSV writer set the field only beside a cost, and the summary made up for that.

**Fix.** It is always the energy less the priced part, and the summary just adds it up.

**Test.** `TestEnergyWithoutAnyPriceIsUnpriced`. **Cost.** A depot without a tariff now has the field too.
