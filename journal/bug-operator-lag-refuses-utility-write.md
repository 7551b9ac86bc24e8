# A lag that operators cause gets utility writes refused

- **Found by:** a model, from reading [the throttle](bug-controller-overload.md). It stays open.
- **How it shows:** While a controller lags, utility writes above about 600 changes a second get 429, although no tier's writes may cause that for a higher one. Three runs on real processes gave waits of up to 5 s, and no 429. The load below gave 429 in each of five runs.
- **Cause:** The throttle does not know whose writes caused the lag.
- **Test:** `TestLagFromOperatorWritesRefusesNoUtilityWrite` is expected to fail.

| Option, none of them built | Why not |
|---|---|
| Let utility writes wait without a refusal | They would get 504, whose outcome is unknown, and 429 once their lane is full. |
| Throttle utility writes only if they were the larger part of the load | They would then add to the lag behind which safety cuts wait. That needs the load cases on an idle machine. |
| Undo the throttle | Safety cuts took over 1 s without it. |

## An attempt that was dropped

Each confirmation recorded whether operators had sent most of the routine bytes before it, with a half-life of 250 ms. While a controller was behind
such a confirmation, the utility lanes kept 1 MiB/s instead of 64 KiB/s. That passed the test above, and one that a utility flood is still shed.

On real processes, three controllers shared one core and 15,000 chargers. Operators offered 60,000 rule changes a second and utility tokens 3,000,
in batches of 100. Each run had 40 safety cuts. The machine was busy, with a load average of 22 to 65 on 32 cores. No lease expired.

| Five runs each | Without the change | With it |
|---|---|---|
| Utility batches that got 429 | 104, 104, 81, 84, 33 | 88, 0, 90, 14, 0 |
| Safety cuts over 1 s | 19, 4, 5, 9, 3 | 40, 1, 26, 19, 0 |
| Slowest cut | 1.5, 1.4, 1.8, 1.4, 1.6 s | 3.6, 1.1, 2.6, 1.9, 0.9 s |

So it did not end the refusals, and it may delay safety cuts, although these runs are too noisy to prove that. The likely cause, by the code: once operators
are throttled, utility writes are most of the bytes, so the remaining lag is attributed to them. Until then their higher rate slows the controller's recovery.

Not tried: keep the attribution until the lag ends, and charge the operator lanes for what the utility lanes admit. It needs an idle machine to measure.
