# The bridge never read a slow Modbus meter, and warned of every refusal

- **Found by:** a review of the meters at b90c7a6e, by a model. It has no script.
- **How it showed:** A meter that answered in over 500 ms gave only timeouts. Each refused reading printed a new warning.
- **Causes:** The timeout alone bounded the age of a poll. A refusal names the reading's value, so its text differed each time.
- **Fix:** A poll is dated by its start, so each register may take 1.3 s, which the manual states. Warnings that differ only in numbers are one.
- **Tests:** `TestSlowModbusMeterIsReadAndDatedByItsFirstRequest`, `TestRefusalsOfOneKindGiveOneWarning`
- **Cost:** A dead meter is noticed 0.8 s later. A meter slower than 1.3 s is still not read.
