# A stream stays open after a failed send

- **Found by:** a model's reading of the code. It was not seen on real processes.
- **Cause:** A `Sender` stops for good after a failure, and relies on the receiver to end the stream. An error such as `ENOBUFS` leaves the connection open, so an api node's writes would wait without end.
- **Fix:** Such an error closes the socket. `EPIPE` and `ECONNRESET` do not, so that the peer's last status is still read.
- **Test:** `TestFailedSendEndsAConnectionThatThePeerKeepsOpen`, with a write deadline as the error.
- **Cost:** None.
