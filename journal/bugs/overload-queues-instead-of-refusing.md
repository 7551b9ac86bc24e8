# In an overload, writes waited for seconds and none got 429

- **Found:** by a model's runs of `peak --rate 50000 --server-cpus 9`.
- **Symptom:** Changes took 2 to 11 s, and up to 300,000 writes failed in the generator.
- **Cause:** The api refused by the number of waiting writes, and the queue was in the client, behind its connections.
- **Fix:** The node estimates that queue, and limits the writes in flight. [Refusing writes that wait in their clients](../write-limiter.md) has the options.
- **Test:** `write_limiter_test.go` in the api, and `load-overload-queues-instead-of-refusing`.
- **Cost:** One system call for eight writes. An overloaded node saves about a third fewer writes than one that queues them.
