"""Adding one empty depot in a new time zone starts and ends no rule, and must not delay a safety cut.

Usage: new-time-zone-with-daily-rules [RULE_COUNT [ZONE_COUNT]]
"""

from stress_probe import *

import zoneinfo

rule_count, zone_count = parse_arguments(360_000, 1)
with start_cluster([{**depot, "time_zone": "UTC"} for depot in make_fleet(40, 50)]) as cluster:
    cluster.plug_vehicles()
    charger_ids, start_hour = iterate_charger_ids(40, 50), (time.gmtime().tm_hour + 6) % 24
    for offset in range(0, rule_count, 60_000):
        put_rules(cluster, [{"id": f"r{index}", "tier": "operator", "scope": {"charger": f"d{index % 40}-{index // 40 % 50}"}, "priority": 1,
                             "daily": {"start": f"{start_hour:02}:{index % 59:02}", "end": f"{start_hour:02}:59"}} for index in range(offset, offset + 60_000)],
                  cluster.create_token(f"operator-{offset}", "operator"))
    time.sleep(5)
    baseline = probe_cuts(cluster, charger_ids, "undisturbed", 3, 0.1)
    results = []
    for label, zones in (("known zone", ["UTC"] * zone_count), ("new zone", sorted(name for name in zoneinfo.available_timezones() if name.startswith("Europe/")))):
        def add_depots():
            time.sleep(0.5)
            for index in range(zone_count):
                depot = {"time_zone": zones[index], "circuits": [{"id": "root", "rating_amps": 40}]}
                log_message(zones[index], cluster.send_request("PUT", f"/v1/depots/{label[0]}{index}", depot)[0])

        threading.Thread(target=add_depots, daemon=True).start()
        results.append(probe_cuts(cluster, charger_ids, label, 5, 0.1))
    exit_with_verdict(baseline, *results)
