# Mutations that random schedules catch slowly

A full run of the 268 mutations took about 30 minutes, on 3 and later 7 shared cores. Most of that went to the compiler and to a dozen mutations that need hundreds or thousands of schedules.

| Change | Effect |
|---|---|
| Build without inlining and debug information, and check the seed with the running binary | One build for each mutation instead of two, and about 3 s for a quick one on 3 cores. The old way was not timed on those cores |
| Directed sequences for seven mutations that had run for 45 s or more | Each is caught within 100 schedules |
| A directed sequence for "D10 cap that is scheduled again waits for its horizon" | It had survived, because its pinned seed had lost its meaning |

The first sequence for that last one ended an outage between the site's early start and the true one, and caught nothing in 800 schedules. The rule stays scheduled until it has certainly started, so the plan still had its horizon.
The clause matters only for a late update after that, and only if plans are far enough apart. With one rule they are 100 µs apart, so the sequence counts 100,000 depots.

"S14 cap is secured beside a charger that ignores its limits" got a sequence with steps that a jump has made late, and a name for that. The oracle counts an overdraw only once the store has it, and the stored ceilings then cover it.

Others still need up to 4,400 random schedules.
