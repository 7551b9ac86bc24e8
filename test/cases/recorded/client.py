"""A REST client that records each attempt, and repeats a write until its outcome is known."""

import asyncio
import http.client
import itertools
import json
import random
import time
from contextlib import closing, suppress
from urllib.parse import urlsplit

from fleet import FILLER_PREFIX
from stress_cluster import send_http_request

REQUEST_TIMEOUT_SECONDS, RETRY_SECONDS, EVENT_SILENCE_SECONDS = 6, 0.2, 15
UNKNOWN_OUTCOME_CODES = (0, 504)
# A restore disables the tokens until an admin enables them.
RETRYABLE_CODES = (*UNKNOWN_OUTCOME_CODES, 401, 403, 429, 503)


class Client:
    def __init__(self, cluster, record):
        self.cluster, self.record, self.write_numbers, self.saved_writes = cluster, record, itertools.count(1), {}

    def send_blocking_request(self, role, method, path, body, headers, api_index):
        send_time = self.record.get_time()
        code, response = send_http_request(self.cluster.api_urls[api_index], method, path, body, self.cluster.tokens[role], REQUEST_TIMEOUT_SECONDS, headers)
        return {"time": self.record.get_time(), "send_time": send_time, "role": role, "api": f"api-{api_index + 1}", "code": code,
                "body": response if isinstance(response, dict) else {"detail": response}}

    async def send_request(self, role, method, path, body=None, headers=None, api_index=None):
        api_index = random.randrange(len(self.cluster.api_urls)) if api_index is None else api_index
        return await asyncio.to_thread(self.send_blocking_request, role, method, path, body, headers, api_index)

    async def read(self, kind, path, trim_body=dict, **fields):
        """Return the body, or None unless the status is 200 or 202."""
        result = await self.send_request("admin", "GET", path)
        body = trim_body(result["body"]) if result["code"] in (200, 202) else None
        self.record.add_event(kind, **result | {"body": body or result["body"]}, **fields)
        return body

    async def call(self, method, path, body=None, role="admin", timeout_seconds=90):
        """Return the body of a 2xx response to a request that can be repeated."""
        deadline = time.monotonic() + timeout_seconds
        while (result := await self.send_request(role, method, path, body))["code"] in RETRYABLE_CODES and time.monotonic() < deadline:
            await asyncio.sleep(RETRY_SECONDS)
        if not 200 <= result["code"] < 300:
            raise RuntimeError(f"{method} {path} returned {result['code']}: {result['body']}")
        return result["body"]

    async def read_pages(self, path, field):
        items, query = [], ""
        while True:
            page = await self.call("GET", path + query)
            items += page[field]
            if not page.get("has_more", page.get("next_after")):
                return items
            query = f"&after={page['next_after']}"

    def create_write(self, collection, item_id, value):
        """value is None for a deletion."""
        return {"key": f"write-{next(self.write_numbers)}", "collection": collection, "id": item_id, "value": value}

    def record_attempt(self, result, write, code, version):
        detail = {} if version else {"detail": str(result["body"].get("detail", ""))[:200]}
        self.record.add_event("write", **{name: result[name] for name in ("time", "send_time", "role", "api")}, **write, code=code, version=version, **detail)
        if version:
            self.saved_writes[write["collection"], write["id"]] = write | {"version": version}

    async def write(self, role, collection, item_id, value, query="", is_hedged=False):
        """Return the version, or None after a refusal. Some writes end at their first refusal, which must have saved nothing.

        A hedged write is also sent to the other api node after 0.2 s, as the Go client would.
        """
        write, is_outcome_unknown = self.create_write(collection, item_id, value), False
        path = f"/v1/{collection}/{item_id}".rstrip("/") + query
        headers = {"Idempotency-Key": write["key"], "Ampgrant-Call-Time": str(time.time_ns() // 1000), "Ampgrant-Schema": "3"}

        async def send_attempt(api_index):
            result = await self.send_request(role, "DELETE" if value is None else "PUT", path, value, headers, api_index)
            self.record_attempt(result, write, result["code"], result["body"].get("version"))
            return result

        while True:
            api_indexes = random.sample(range(2), 2)
            attempts = [asyncio.create_task(send_attempt(api_indexes[0]))]
            if is_hedged and (not (await asyncio.wait(attempts, timeout=0.2))[0] or attempts[0].result()["code"] != 200):
                attempts.append(asyncio.create_task(send_attempt(api_indexes[1])))
            for attempt in asyncio.as_completed(attempts):
                result = await attempt
                is_outcome_unknown |= result["code"] in UNKNOWN_OUTCOME_CODES
                if result["code"] == 200:
                    return result["body"].get("version")
            if result["code"] not in RETRYABLE_CODES or not (is_outcome_unknown or is_hedged or role == "recovery") and random.random() < 0.3:
                return None
            await asyncio.sleep(0.02 if is_hedged and result["code"] == 504 else RETRY_SECONDS)

    async def write_bulk(self, role, rules_by_id):
        writes, call_time = [self.create_write("rules", rule_id, rule) for rule_id, rule in rules_by_id.items()], time.time_ns() // 1000
        while writes:
            body = [{"id": write["id"], "rule": write["value"], "idempotency_key": write["key"], "call_time": call_time} for write in writes]
            result = await self.send_request(role, "POST", "/v1/rules:bulk", body)
            outcomes = result["body"].get("results") or [{"problem": {"status": result["code"]}}] * len(writes)
            codes = [outcome.get("problem", {}).get("status", 200) for outcome in outcomes]
            for write, outcome, code in zip(writes, outcomes, codes):
                self.record_attempt(result | {"body": outcome.get("problem", {})}, write, code, outcome.get("version"))
            writes = [write for write, code in zip(writes, codes) if code in RETRYABLE_CODES]
            await asyncio.sleep(1 if writes else 0)

    def follow_events(self):
        """Record the event stream for ever. It resumes at a random api node."""
        cursor = None
        while True:
            address = urlsplit(random.choice(self.cluster.api_urls))
            with closing(http.client.HTTPConnection(address.hostname, address.port, EVENT_SILENCE_SECONDS)) as connection, suppress(OSError, http.client.HTTPException):
                connection.request("GET", "/v1/events", headers={"Authorization": f"Bearer {self.cluster.token}", **({"Last-Event-ID": cursor} if cursor else {})})
                fields = {}
                for line in connection.getresponse():
                    name, _, value = line.decode().rstrip("\n").partition(": ")
                    fields[name] = value
                    if line == b"\n" and "data" in fields:
                        event = {name: value for name, value in json.loads(fields["data"]).items() if name != "definition"}
                        if not event.get("rule", "").startswith(FILLER_PREFIX):
                            self.record.add_event("stream", event=event | {"type": fields["event"]})
                        cursor, fields = fields["id"], {}
            time.sleep(RETRY_SECONDS)
