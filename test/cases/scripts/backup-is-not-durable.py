"""`cluster backup` must save a new file at LINK/../FILE on another file system, and sync that directory before it exits.

With --control, the path has no link.
"""

import subprocess
import tempfile
from pathlib import Path

import clients_support
import harness


def check_backup():
    with (clients_support.start_cluster([harness.make_two_van_depot()]) as cluster,
          tempfile.TemporaryDirectory() as local, tempfile.TemporaryDirectory(dir="/dev/shm") as target):
        Path(target, "daily").mkdir()
        Path(local, "link").symlink_to(Path(target, "daily"))
        path = f"{target}/new.backup" if clients_support.IS_CONTROL else f"{local}/link/../new.backup"
        trace_path = Path(local, "trace")
        result = subprocess.run(["strace", "-f", "-y", "-e", "trace=fsync,/^rename", "-o", trace_path, harness.build_binary(), "cluster", "backup", path],
                                env=clients_support.build_environment(cluster), capture_output=True, text=True, timeout=60)
        trace = trace_path.read_text()
        if "fsync" not in trace:
            raise RuntimeError(f"no fsync was traced: {result.stderr}")
        is_saved, is_synced = Path(target, "new.backup").exists(), f"<{target}>" in trace.partition("rename")[2]
        return result.returncode == 0 and is_saved and is_synced, f"exit code {result.returncode}, saved {is_saved}, directory synced {is_synced}"


clients_support.run_test(check_backup)
