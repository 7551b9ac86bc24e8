"""A segment with an unreadable sector is restored up to that sector, and a restart of the archiver repairs the archive.

strace fails each read of the segment after the first with EIO. With --control a byte at that offset is changed instead.
"""

import json
import os
import subprocess
import time

from store_support import IS_CONTROL, make_depot, run_scenario, wait_until

READ_BYTES = 256 << 10


def check_archive(cluster):
    archive = cluster.directory / "archive"
    environment = {**os.environ, "AMPGRANT_TOKEN": cluster.token, "AMPGRANT_API_URL": f"http://{cluster.apis[0].address}", "GOMAXPROCS": "1"}
    follow_command = [cluster.binary, "cluster", "backup", "--follow", archive]
    cluster.call_api("PUT", "/v1/depots/north", make_depot("north"))
    archiver = subprocess.Popen(follow_command, env=environment, stderr=subprocess.DEVNULL)
    wait_until(lambda: list(archive.glob("*.backup")), 30, "the first base")
    for index in range(10):
        rules = [{"id": f"rule-{number}", "tier": "operator", "scope": {"depot": "north"}, "priority": index, "reason": "r" * 1000} for number in range(50)]
        cluster.call_api("POST", "/v1/rules:batch", {"put": rules})
        time.sleep(0.4)
    archiver.terminate()
    archiver.wait()
    segment = max(archive.glob("*.log"), key=lambda path: path.stat().st_size)
    prefix = ["strace", "-f", "-qq", "-o", os.devnull, "-P", segment, "-e", "trace=read", "-e", "inject=read:error=EIO:when=2+"]
    if IS_CONTROL:
        data, prefix = bytearray(segment.read_bytes()), []
        data[READ_BYTES] ^= 1
        segment.write_bytes(data)
    result = subprocess.run([*prefix, cluster.binary, "cluster", "restore", archive, "--member", f"store-1=127.0.0.1:1={cluster.directory}/restored",
                             "--confirm-stopped", "--json"], capture_output=True, text=True, env=environment)
    outcome = result.stderr.strip() if result.returncode else f"{json.loads(result.stdout)['plan']['archived_entry_count']} entries"
    archiver = subprocess.Popen([*prefix, *follow_command], env=environment, stderr=subprocess.DEVNULL)
    time.sleep(5)
    exit_code = archiver.poll()
    archiver.kill()
    outcome = outcome.replace(str(archive), "ARCHIVE")
    print(f"expected a partial restore and a running archiver; the archiver's exit code is {exit_code}, and the restore gave: {outcome}")
    return result.returncode or exit_code is not None


run_scenario(check_archive, api_count=1)
