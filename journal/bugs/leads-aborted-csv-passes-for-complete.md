# Over HTTP/1.0, an aborted export passed for complete

Found by a model that tried the list of leads.

**How it showed.** The store failed after the first page. The client got 2,000 of 5,000 whole rows and an orderly close.

**Cause.** The api signalled the failure by omitting the last chunk, and HTTP/1.0 has no chunks.

**Fix.** During any CSV response over HTTP/1.0 the socket lingers for 0 s, so its end is a reset, also if the process is killed. A complete response restores the default.

**Rejected.** Answering 505 would break large exports behind proxies that speak HTTP/1.0 to their upstream.

**Test.** `TestAbortedExportOverHTTP10IsAnError`. **Cost.** A small CSV response is now chunked too.
