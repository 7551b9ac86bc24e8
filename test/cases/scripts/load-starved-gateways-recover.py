"""Four gateways share one CPU under the peak load, and 100 busy loops take that CPU for 15 s. It needs four CPUs.

No cap may be exceeded, and from 5 s after the loops have ended the changes of each second must converge within 1 s at p99.

Arguments: SCALE (0.4), further options of bench.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from overload_support import list_cpus, occupy_cpu, pin_process

SCALE = sys.argv[1] if len(sys.argv) > 1 else "0.4"
START_SECONDS, STARVED_SECONDS, DURATION_SECONDS = 5, 15, 50


def list_gateway_ids(bench):
    child_ids = [child for path in Path(f"/proc/{bench.pid}/task").glob("*/children") for child in path.read_text().split()]
    return child_ids, [child for child in child_ids if Path(f"/proc/{child}/cmdline").read_text().split("\0")[1] == "gateway"]


with tempfile.TemporaryDirectory() as directory:
    gateway_cpu, *other_cpus = list_cpus()
    command = [os.environ["AMPGRANT_BINARY"], "bench", f"--scale={SCALE}", "--gateways=4", f"--duration={DURATION_SECONDS}s", "--series=1s", "--json", *sys.argv[2:]]
    bench = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True, env={**os.environ, "TMPDIR": directory})
    start_line = next((line for line in bench.stderr if "the measurement starts in" in line), None)
    if not start_line:
        print("the setup failed: bench has not started its load")
        sys.exit(2)
    start_time = time.monotonic() + float(start_line.split()[-2])
    child_ids, gateway_ids = list_gateway_ids(bench)
    for process_id in [bench.pid, *child_ids]:
        pin_process(process_id, [gateway_cpu] if process_id in gateway_ids else other_cpus)
    time.sleep(start_time + START_SECONDS - time.monotonic())
    with occupy_cpu(gateway_cpu, 100):
        time.sleep(start_time + START_SECONDS + STARVED_SECONDS - time.monotonic())
    end_seconds = time.monotonic() - start_time
    report = json.loads(bench.communicate()[0])

print("the gateways' cores:", round(report["roles"]["gateway"]["cpu_cores"], 2), "expired leases:", report["lease_expiry_count"])
print("p99 in ms of each second:", *(round(second["convergence_ms"]["p99"]) for second in report["series"]))
late_seconds = [second["start_seconds"] for second in report["series"] if second["convergence_ms"]["p99"] > 1000]
if not late_seconds or late_seconds[0] < START_SECONDS - 2:
    print("the setup failed: changes must be late during the starvation, and not before it")
    sys.exit(2)
recovery_seconds = round(late_seconds[-1] + 1 - end_seconds, 1)
excess_count = sum(violation["promise"] == "P1" for violation in report["violations"] or ())
print(f"expected 0 exceeded caps and recovery within 5 s, actual {excess_count} and {recovery_seconds} s")
sys.exit(excess_count > 0 or recovery_seconds > 5)
