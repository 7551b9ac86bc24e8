# An upload of later prices erased those of the next days

Case: `tariff-later-upload-erases-present-prices`. Found by an independent test, run by a model.

**How it showed.** A month of quarter-hourly prices was applied as two sheets. The second erased the prices of the next 110 h without a note, and a `PUT` of the tariff's `GET` body got 422.

**Cause.** `retainPrices` kept the last 1,000 prices before the first new one, whether or not they had ended. A body could have 2,000, and the store held up to 3,000.

**Fix.** One limit of 3,000 applies to a body and to the stored tariff. Only prices that have ended are dropped for it, and otherwise the upload is refused. A higher limit alone would only have moved the loss.

**Test.** `TestLaterUploadDropsOnlyPricesThatHaveEnded`.

**Cost.** It changes what an entry does, so it takes effect at cluster version 6 (`DroppedFuturePrices`).
