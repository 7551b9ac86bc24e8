# An OCPP session lost energy if its final register was not last in the list

Found by a model that tried the list of leads.

**How it showed.** A session read 18 of 79 Wh, because an earlier `Sample.Clock` followed `Transaction.End`.

**Cause.** The parser took the last register and the last state of charge of a message. The schemas set no order.

**Fix.** `Transaction.End` wins, and otherwise the newest timestamp. Without readable timestamps the order of the list still applies.

**Test.** `TestNewestRegisterAndStateOfChargeCountInAnyOrder`. **Cost.** Two timestamps are parsed for each further element with a register.
