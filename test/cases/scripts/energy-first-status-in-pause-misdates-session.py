"""The only controller is paused for 15 s. A charger reboots at its start, so the owner has no earlier Status of that boot. A vehicle then stays for 10 s.

The firmware reports both times on its own clock, so the session must last 10 s, and must not end before it starts. --control leaves the pause out.
"""

import asyncio
import signal
import struct
import sys
from datetime import datetime

import testbed
from testbed import decode_message, encode_message, make_depot, run_scenario, wait_until

AVAILABLE, CHARGING, STAY_SECONDS, PAUSE_SECONDS = 1, 6, 10, 15


class ConnectorCharger(testbed.Charger):
    """Reports one connector with at most one session. Its clocks are positive, so their zigzag encoding is twice their value."""

    start_clock = end_clock = 0

    def transmit_frame(self, loss, callback, *arguments):
        if len(arguments) == 1:
            (_, status), = decode_message(arguments[0])
            connector = {1: 1, 2: CHARGING if self.start_clock and not self.end_clock else AVAILABLE}
            if self.start_clock:
                connector[9 if self.end_clock else 8] = b"\x09" + struct.pack("<Q", 1) + encode_message({
                    2: 2 * self.start_clock, 3: 2 * self.end_clock, 4: 50 * bool(self.end_clock), 5: 2 * (self.end_clock or self.status_clock)})
            arguments = [encode_message({2: status + encode_message({16: encode_message(connector)})})]
        super().transmit_frame(loss, callback, *arguments)


async def check_session(cluster):
    testbed.Charger = ConnectorCharger
    await cluster.install_depots([make_depot("north", 100, ["c1"])], requests_standby=False)
    charger, controller = cluster.chargers["c1"], cluster.get_nodes("controller")[0]
    controller.process.send_signal(signal.SIGCONT if "--control" in sys.argv else signal.SIGSTOP)
    charger.reboot_device()
    charger.start_clock = charger.read_clock()
    charger.set_demand(32)
    await asyncio.sleep(STAY_SECONDS)
    charger.end_clock = charger.read_clock()
    charger.set_demand(0)
    await asyncio.sleep(PAUSE_SECONDS - STAY_SECONDS)
    controller.process.send_signal(signal.SIGCONT)

    async def list_finished_sessions():
        return [session for session in (await cluster.call_api("GET", "/v1/sessions"))["sessions"] if session["state"] == "finished"]

    await wait_until(list_finished_sessions, 30, "the session is finished")
    session, = await list_finished_sessions()
    seconds = (datetime.fromisoformat(session["end"]) - datetime.fromisoformat(session["start"])).total_seconds()
    print(f"{session}\nseconds from the session's start to its end: expected {STAY_SECONDS}, actual {seconds:.1f}")
    return abs(seconds - STAY_SECONDS) > 1.5


run_scenario(check_session, controller_count=1, gateway_count=1)
