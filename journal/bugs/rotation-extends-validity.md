# A rotation replaced short certificates by ones for 10 years

- **Case:** A lead of the independent test of the recovery tools, run by a model. It had no script.
- **Symptom:** A node with `--valid-for 24h` had a certificate until 2037 after `init rotate issue`.
- **Cause:** That step issues new keys, which got the default validity.
- **Fix:** Each node keeps the length of its validity period.
- **Test:** `TestRotationKeepsTheValidityOfANodesCertificate`.
- **Failed attempt:** `init rotate trust` gave each certificate a new start, so the length shrank to the time that was left. It now keeps the start too.
- **Cost:** None.
