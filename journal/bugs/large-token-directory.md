# Legal tokens made the directory too large to send

Case: `stress-large-token-directory-disables-api`. Found by the independent test of stress, run by a model.

**How it showed.** With 4,500 tokens of 1,000 depots each, a restarted api node refused every request.

**Cause.** Every change sent all tokens in one message, which exceeded 256 MiB.

**Fix.** A stream sends each token once, in messages of 1 MiB, and afterwards only changes. They take effect together with the directory that follows.
The directory that an api node fetches without a quorum, to serve `cluster status`, is sent likewise.
A limit on the directory's size would have lowered the documented limits.

**Test.** `TestTokensAreSentOnceAndInBoundedMessages`, `TestLocalDirectoryHasEveryTokenInBoundedMessages`.

**Cost.** None.
