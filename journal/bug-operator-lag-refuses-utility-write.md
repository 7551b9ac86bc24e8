# A lag that operators cause gets utility writes refused

- **Found by:** a model, from reading [the throttle](bug-controller-overload.md). It stays open.
- **How it shows:** While a controller lags, utility writes above about 600 changes a second get 429, although no tier's writes may cause that for a higher one. Three runs on real processes gave waits of up to 5 s, and no 429.
- **Cause:** The throttle does not know whose writes caused the lag.
- **Test:** `TestLagFromOperatorWritesRefusesNoUtilityWrite` is expected to fail.

| Option, none of them built | Why not |
|---|---|
| Let utility writes wait without a refusal | They would get 504, whose outcome is unknown, and 429 once their lane is full. |
| Throttle utility writes only if they were the larger part of the load | They would then add to the lag behind which safety cuts wait. That needs the load cases on an idle machine. |
| Undo the throttle | Safety cuts took over 1 s without it. |
