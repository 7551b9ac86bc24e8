"""The testbed's native firmware with a metered connector. It records each grant that reaches its socket, and each Status."""

import asyncio
import random
import struct

import testbed
from fleet import MAX_AMPS, SLOW_APPLY_SECONDS, VOLTAGE, has_slow_firmware, is_movable
from testbed import decode_message, encode_message

AVAILABLE, CHARGING, SUSPENDED_BY_CHARGER = 1, 6, 8


def encode_zigzag(value):
    return 2 * value if value >= 0 else -2 * value - 1


class NativeCharger(testbed.Charger):
    max_backoff_seconds = 1.5

    def __init__(self, cluster, record, depot, charger, source_host, index):
        self.record, self.source_host, self.site, self.phase_count = record, source_host, cluster.sites.get(depot["id"]), len(charger["phases"])
        self.register_wh, self.metered_time, self.stay, self.ended_stay = 1_000_000.0, record.get_time(), None, None
        self.is_slow, self.unapplied_frames = has_slow_firmware(depot, charger), []
        is_probe = depot["labels"]["kind"] == "probe"
        self.lists_steps = index % (8 if self.site else 4) != 3
        super().__init__(cluster, charger["id"], home_index=0 if self.site else index, requests_standby=is_probe or index % 2 == 0)

    def list_hosts(self):
        return ([self.site.host] if self.site else []) + super().list_hosts()

    def get_server_name(self, host):
        return f"{self.site.name}.site.ampgrant" if self.site and host == self.site.host else super().get_server_name(host)

    def reboot_device(self):
        super().reboot_device()
        self.clock_rate = random.choice((0.991, 1, 1.009))
        self.record.add_event("boot", charger=self.id, boot_id=self.boot_id)

    def convert_to_time(self, clock):
        return round(self.boot_time - self.record.monotonic_origin + (clock - 10**6) / 1e6 / self.clock_rate, 6)

    def convert_to_clock(self, seconds):
        return 10**6 + int((seconds + self.record.monotonic_origin - self.boot_time) * self.clock_rate * 1e6)

    def handle_payload(self, path, payload):
        (kind, content), = decode_message(payload)
        if kind == 1:
            fields = decode_message(content)
            epoch, sequence, rule_version, limit_amps, fallback_amps, boot_id, expiry_clock, seen_clock = (dict(fields).get(number, 0) for number in range(1, 9))
            steps = [dict(decode_message(value)) for number, value in fields if number == 9]
            self.record.add_event("grant", charger=self.id, boot_id=boot_id, key=[epoch, sequence], rule_version=rule_version, limit_amps=limit_amps,
                                  fallback_amps=fallback_amps, seen_clock=seen_clock, expiry_clock=expiry_clock, expiry_time=self.convert_to_time(expiry_clock),
                                  steps=[[self.convert_to_time(step.get(1, 0)), step.get(2, 0)] for step in steps], host=path.host)
        super().handle_payload(path, payload)

    def handle_owner_frame(self, path, kind, fields, boot_id):
        """Slow firmware applies one limit at a time, and answers no frame meanwhile (S2, S11)."""
        if self.unapplied_frames:
            self.unapplied_frames.append((path, kind, fields, boot_id))
        elif self.is_slow and kind == 1 and dict(fields).get(4, 0) != self.get_amps():
            self.unapplied_frames.append((path, kind, fields, boot_id))
            asyncio.get_running_loop().call_later(SLOW_APPLY_SECONDS, self.finish_apply)
        else:
            super().handle_owner_frame(path, kind, fields, boot_id)

    def finish_apply(self):
        """Of the grants that have arrived meanwhile, only the highest is applied next."""
        (applied, *waiting), self.unapplied_frames = self.unapplied_frames, []
        super().handle_owner_frame(*applied)
        highest = max((frame for frame in waiting if frame[1] == 1), key=lambda frame: (frame[3], *(dict(frame[2]).get(number, 0) for number in (1, 2))), default=None)
        for frame in waiting:
            if frame[1] != 1 or frame is highest:
                self.handle_owner_frame(*frame)

    def encode_optional_status_fields(self):
        self.record.add_event("status", charger=self.id, boot_id=self.boot_id, clock=self.status_clock, key=self.grant_id)
        encoded = b""
        if self.lists_steps and self.grant_id[1] == 0:
            encoded += b"".join(encode_message({13: encode_message({1: clock, 2: amps})}) for clock, amps in self.steps if clock > self.status_clock)
            encoded += encode_message({14: True})
        return encoded if is_movable(self.id) else encoded + self.encode_connector()

    def encode_connector(self):
        state = AVAILABLE if not self.stay else CHARGING if self.get_amps() else SUSPENDED_BY_CHARGER
        fields = {1: 1, 2: state, 6: int(self.register_wh), 7: encode_zigzag(self.convert_to_clock(self.metered_time))}
        fields |= {number: self.encode_session(stay) for number, stay in ((8, self.stay), (9, self.ended_stay)) if stay}
        return encode_message({16: encode_message(fields), 10: self.get_stay_energy() if self.stay else 0})

    def encode_session(self, stay):
        end_clock = self.convert_to_clock(stay["end"]) if "end" in stay else 0
        return b"\x09" + struct.pack("<Q", stay["number"]) + encode_message({
            2: encode_zigzag(self.convert_to_clock(stay["start"])), 3: encode_zigzag(end_clock), 4: stay["energy_wh"] if "end" in stay else self.get_stay_energy(),
            5: encode_zigzag(end_clock or self.convert_to_clock(self.metered_time))})

    def get_stay_energy(self):
        return int(self.register_wh) - self.stay["start_wh"]

    def advance_meter(self):
        now = self.record.get_time()
        if self.stay and not is_movable(self.id):
            self.register_wh += self.get_amps() * VOLTAGE * self.phase_count * (now - self.metered_time) / 3600
        self.metered_time = now

    def plug_vehicle(self):
        self.advance_meter()
        self.stay = {"number": self.ended_stay["number"] + 1 if self.ended_stay else 1, "start": self.metered_time, "start_wh": int(self.register_wh)}
        self.set_demand(MAX_AMPS)

    def unplug_vehicle(self):
        self.advance_meter()
        self.ended_stay, self.stay = self.stay | {"end": self.metered_time, "energy_wh": self.get_stay_energy()}, None
        self.record.add_event("stay", charger=self.id, **self.ended_stay)
        self.set_demand(0)
