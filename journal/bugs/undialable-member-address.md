# A store member could be added at an address that no node can dial

- **Case:** A lead of the independent test of heavy and invalid input, run by a model. It had no script.
- **Symptom:** `[::1%lo]:22000` was accepted, and every node then logged `invalid URL escape` repeatedly.
- **Cause:** The api checked only for a host and a port, while gRPC parses the address as a URL.
- **Fix:** Such an address gets 422.
- **Test:** `TestBadRequestsNameFieldAndValueAndChangeNothing`.
- **Cost:** None.
