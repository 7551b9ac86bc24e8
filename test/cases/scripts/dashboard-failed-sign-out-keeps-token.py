"""After Sign out, the person's token must end, or the page must say that it has not. It needs chromium.

The api node restarts while the person signs out. With --control, it keeps running.
"""

import itertools
import json
import os
import subprocess
import tempfile
import time

import operator_sign_on
from ocpp_harness import start_thread
from ocpp_support import IS_CONTROL, measure_until, run_check, start_cluster, wait_until


class Browser:
    """One tab of a headless chromium, over the DevTools pipe."""

    def __init__(self, profile_directory):
        (command_reader, self.command_writer), (self.reply_reader, reply_writer) = os.pipe(), os.pipe()
        command = f"exec chromium --headless --no-sandbox --remote-debugging-pipe --user-data-dir={profile_directory} 3<&{command_reader} 4>&{reply_writer}"
        self.process = subprocess.Popen(["bash", "-c", command], pass_fds=(command_reader, reply_writer), stderr=subprocess.DEVNULL)
        self.buffer, self.ids, self.session = b"", itertools.count(1), {}
        target_id = self.call_method("Target.createTarget", url="about:blank")["targetId"]
        self.session = self.call_method("Target.attachToTarget", targetId=target_id, flatten=True)

    def call_method(self, method, **parameters):
        call_id = next(self.ids)
        os.write(self.command_writer, json.dumps({"id": call_id, "method": method, "params": parameters, **self.session}).encode() + b"\0")
        while True:
            while b"\0" not in self.buffer:
                self.buffer += os.read(self.reply_reader, 65536)
            text, self.buffer = self.buffer.split(b"\0", 1)
            if (reply := json.loads(text)).get("id") == call_id:
                return reply["result"]

    def evaluate_script(self, expression):
        return self.call_method("Runtime.evaluate", expression=expression, returnByValue=True)["result"].get("value")

    def read_text(self):
        return " ".join((self.evaluate_script("document.body.innerText") or "").split())


def check():
    provider = operator_sign_on.http.server.ThreadingHTTPServer(("127.0.0.1", operator_sign_on.PROVIDER_PORT), operator_sign_on.ProviderHandler)
    start_thread(provider.serve_forever)
    with start_cluster() as cluster, tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as profile_directory:
        api_node = cluster.get_nodes("api")[0]
        api_node["command"] += ["--oidc-issuer", operator_sign_on.ISSUER, "--oidc-client-id", operator_sign_on.CLIENT_ID]
        cluster.kill_node(api_node)
        cluster.restart_node(api_node)
        time.sleep(4)
        cluster.send_request("POST", "/v1/tokens", {"id": "platform", "group": "platform", "role": "admin"})
        created = cluster.send_request("POST", "/v1/sign-on", {"id_token": operator_sign_on.create_id_token("ada@example.com", ["platform"])})[1]
        browser = Browser(profile_directory)
        cluster.children.append(browser.process)
        browser.call_method("Page.navigate", url=cluster.description["api_url"])
        wait_until(lambda: "Use single sign-on" in browser.read_text(), 20, "the sign-in page")
        plain_words = set(browser.read_text().split())
        browser.evaluate_script(f"document.querySelector('[name=token]').value = {json.dumps(created['token'])}; document.querySelector('#sign-in').requestSubmit()")
        wait_until(lambda: "Depots" in browser.read_text(), 20, "the fleet's page")
        if not IS_CONTROL:
            cluster.kill_node(api_node)
        browser.evaluate_script("document.querySelector('#sign-out').click()")
        time.sleep(1)
        if not IS_CONTROL:
            cluster.restart_node(api_node)
        time.sleep(4)
        is_revoked = measure_until(lambda: created["id"] not in str(cluster.send_request("GET", "/v1/tokens")[1]), 20) is not None
        text = browser.read_text()
    return is_revoked or not set(text.split()) <= plain_words, f"expected a revoked token or a warning; revoked: {is_revoked}, and the page says {text!r}"


run_check(check)
