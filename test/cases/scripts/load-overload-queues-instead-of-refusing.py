"""All servers share two CPUs, and the rate of peak rises by a quarter from run to run until they are overloaded.

In each run the saved writes must converge within 1 s at p99, and each other write must be an operator's that got 429.
The first run is far below the capacity, and must have no 429. The last is the first with at least 10% of them.
"""

import json
import os
import subprocess
import sys
import tempfile

FIRST_RATE, MAX_RATE, DURATION_SECONDS = 5000, 100_000, 15


def run_peak(rate):
    with tempfile.TemporaryDirectory() as directory:
        command = [os.environ["AMPGRANT_BINARY"], "bench", "--scale=0.2", f"--rate={rate}", "--server-cpus=2", f"--duration={DURATION_SECONDS}s", "--json"]
        result = subprocess.run(command, capture_output=True, text=True, env={**os.environ, "TMPDIR": directory})
    if not result.stdout:
        print("the setup failed:", result.stderr[-1000:].replace("\n", " "))
        sys.exit(2)
    return json.loads(result.stdout)


rate = FIRST_RATE
while rate <= MAX_RATE:
    report = run_peak(rate)
    p99_ms, failed_count, refused_counts = report["convergence_ms"]["p99"], report["load"]["failed_write_count"], report["load"]["rejected_write_counts"]
    print(f"{rate} changes/s: p99 {p99_ms:.0f} ms, {failed_count} failed writes, 429 by tier {refused_counts}", flush=True)
    if p99_ms > 1000 or report["violation_count"] or failed_count != refused_counts["operator"] or rate == FIRST_RATE and failed_count:
        print(f"expected convergence within 1000 ms and 429 only for operators in an overload, actual {p99_ms:.0f} ms and {failed_count} failed writes at {rate} changes/s")
        sys.exit(1)
    if failed_count >= rate * DURATION_SECONDS / 10:
        sys.exit(0)
    rate = rate * 5 // 4
print(f"the setup failed: two CPUs serve {MAX_RATE} changes/s")
sys.exit(2)
