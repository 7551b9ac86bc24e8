# After a proxy's 408, a saved write is reported as refused

- **Case:** `clients-proxy-timeout-hides-saved-write`, found by the independent test of the clients, run by a model.
- **Symptom:** `rule delete` exited with 3 although the rule was deleted.
- **Cause:** The client trusted any status below 500, and any 503 with a JSON `detail`.
- **Fix:** Api nodes send `Ampgrant-Origin`. A 408 or 503 without it is retried and leaves the outcome unknown. `HasStatus` no longer takes a proxy's 404 page for a missing item.
- **Test:** `TestResponseOfAProxyDoesNotResolveAWrite`.
- **Cost:** 22 bytes in each HTTP/1.1 response. Behind a proxy that strips the header, each 503 is an unknown outcome.
