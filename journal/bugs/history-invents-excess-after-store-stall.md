# After a stall of the stores, the history shows an excess that did not happen

- **Found by** the trace of the last recorded load, by a model. Five such intervals lasted 45 to 113 ms. No cap was exceeded.
- **First cause:** A secured cap starts while the stores have no majority. Afterwards the owner briefly judges it by the limits from before the start.
- **Second cause:** An unreachable charger returns and is cut while nothing commits, and a takeover follows. The successor takes its stored ceiling for exact.
- **Open:** They were traced too late, and no fix was tried.
- **Tests:** `TestSecuredCapThatStartsDuringAStoreOutageRecordsNoExcess` and `TestTakeoverAfterAnUnstoredReconnectRecordsNoExcess` are expected to fail.
