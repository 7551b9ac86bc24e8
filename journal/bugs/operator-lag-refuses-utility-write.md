# A lag that operators cause gets utility writes refused

- **Found by:** a model, from reading [the throttle](controller-overload.md). It was [fixed later](../load-shedding.md).
- **How it shows:** While a controller lags, utility writes above about 600 changes a second get 429, although no tier's writes may cause that for a higher one. Three runs on real processes gave waits of up to 5 s, and no 429. The load below gave 429 in each of five runs.
- **Cause:** The throttle does not know whose writes caused the lag.
- **Test:** `TestLagFromOperatorWritesRefusesNoUtilityWrite` was expected to fail.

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

## Two more attempts that were dropped

A trace of that load showed lags of 0.6 to 1.2 s, about one every 2 s, and an empty utility queue 0.2 s after each. So a utility write is refused only if one lag lasts for over 3 s.
Both attempts keep the sum of the admitted rates. The runs alternated, with a load average of up to 108, and busy loops on the controllers' core to lengthen the lags. No lease expired.

| Build | Utility batches that got 429 | Operator batches that got 429, in all runs | Safety cuts over 1 s |
|---|---|---|---|
| Unchanged, one busy loop | 0, 0, 0, 11, 0 | 213 | 0 of 200 |
| Utility writes take 7/8 of the operators' rate while both wait | 7, 0, 0, 0, 0 | 597 | 2 of 200 |
| Unchanged, two busy loops | 0, 0, 0, 0, 33, 18 | 464 | 4 of 240 |
| Small utility writes wait for 3.5 s instead of 2 s | 0, 0, 7, 7, 23, 0 | 650 | 14 of 240 |

Neither ended the refusals, and the other differences are within the noise. A write must be answered within 5 s, so during a longer lag it is either refused or put ahead of later safety cuts.
To avoid both, safety updates would have to overtake routine ones on a controller's stream, or operators' unapplied work would need a bound before any lag. We built neither.
