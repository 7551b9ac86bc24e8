"""An event that a webhook gets again after a restart of the command has the same cursor.

The command selects --type rule.saved, and is killed while the webhook has not answered. A vehicle is plugged in before its restart.
With --control, the vehicle is left out.
"""

import json
import threading
import time
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from tempfile import TemporaryDirectory

import clients_connectors as connectors
import clients_support

received_events = []


class Handler(BaseHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def do_POST(self):
        received_events.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
        if len(received_events) == 1:
            time.sleep(30)
            return
        self.send_response(204)
        self.end_headers()


def check_cursor():
    server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    with clients_support.start_cluster([connectors.build_depot("north")], "--stores", "1") as cluster, TemporaryDirectory() as directory:
        arguments = ["events", "--type", "rule.saved", "--webhook", f"http://127.0.0.1:{server.server_port}/", "--cursor-file", str(Path(directory, "cursor"))]
        time.sleep(8)
        with connectors.run_command(cluster, *arguments):
            time.sleep(7)
            cluster.put_rule("cap", {"tier": "operator", "scope": {"depot": "north"}, "max_amps": 100})
            if not connectors.poll_until(lambda: received_events, 10):
                raise RuntimeError("the webhook got no event")
        if not clients_support.IS_CONTROL:
            cluster.patch_charger(connectors.build_depot("north")["chargers"][0]["id"], demand_max_amps=32)
        time.sleep(5)
        with connectors.run_command(cluster, *arguments):
            if not connectors.poll_until(lambda: len(received_events) > 1, 10):
                raise RuntimeError("the webhook did not get the event again")
    first, second = ((event["rule"], event["version"], event["cursor"]) for event in received_events[:2])
    return first == second, f"expected the same rule, version and cursor twice, got {first} and {second}"


clients_support.run_test(check_cursor)
