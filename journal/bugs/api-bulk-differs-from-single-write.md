# A bulk write differed from the single one that it repeats

Found by the independent test of the clients, run by a model.

**How it showed.** A `PUT` with `If-None-Match: *` was repeated in a bulk request with `if_version` 0 and the same key, and got 409. A bulk write also refused the body of a `GET`, which a `PUT` and a batch accept.

**Causes.** The two conditions mean the same, and were hashed as different requests. The bulk route decoded a rule without its `id` and `version`.

**Fix.** The store's leader adds the hash of the other form, which counts from version 6. The bulk route decodes the same body as a `PUT`.

**Rejected.** Converting one form to the other in the api would change the hash, so a repetition across an upgrade would get 409.

**Tests.** `TestBothFormsOfACreationAreOneRequest` and `TestBulkWriteTakesTheBodyOfAGet`. **Cost.** A second hash for each conditional creation.
