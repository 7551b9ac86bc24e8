# The request timeout ended healthy event streams and long exports

Found by the independent test of the clients, run by a model.

**How it showed.** `ampgrant events` warned and reconnected every 31 s on a healthy cluster. By the same cause, a CSV export failed once it took over 30 s.

**Cause.** `http.Client.Timeout` includes the whole body.

**Fix.** For a stream, the Go client applies that timeout to the headers and to each read. An event stream has its own timeout for silence, which a shorter one does not override.

**Tests.** `TestTimeoutEndsNoHealthyEventStream` and `TestTimeoutAppliesToEachPauseOfADownload`.

**Cost.** Only the caller's context bounds a whole download.
