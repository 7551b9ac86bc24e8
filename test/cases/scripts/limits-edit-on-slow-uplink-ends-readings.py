"""An admin edits a site's depot that has 9,600 rules, behind 256 kbit/s. No charger may lose the current that a steady reading frees."""

import runpy
import sys
from pathlib import Path

sys.argv[1:] = ["uplink", "rule-batches", "edit"]
runpy.run_path(str(Path(__file__).with_name("limits-bulk-traffic-delays-cut.py")), run_name="__main__")
