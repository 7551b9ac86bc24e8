"""A total must not read enforced after the acknowledged addition of an OCPP charger whose hardware maximum exceeds it.

Each depot has its own total of 20 A, and gets a charger of 32 A that never connects. With --control, the edit adds a base load of 32 A instead.
"""

from record_cluster import IS_CONTROL, run_scenario

DEPOT_IDS = [f"depot-{index}" for index in range(30)]


def build_depot(depot_id, is_edited):
    depot = {"id": depot_id, "labels": {"feeder": depot_id}, "circuits": [{"id": "main", "rating_amps": 100}], "chargers": []}
    if is_edited and IS_CONTROL:
        depot["circuits"][0]["max_base_load_amps"] = 32
    elif is_edited:
        depot["chargers"].append({"id": f"{depot_id}-1", "circuit": "main", "max_amps": 32, "protocol": "ocpp", "ocpp": {"trust": "leased"}})
    return depot


async def add_chargers(cluster):
    await cluster.call_api("PUT", "/v1/topology", {"depots": [build_depot(depot_id, False) for depot_id in DEPOT_IDS]})
    wrong_count = 0
    for depot_id in DEPOT_IDS:
        rule = {"tier": "utility", "scope": {"labels": {"feeder": depot_id}}, "total_max_amps": 20}
        saved = await cluster.call_api("PUT", f"/v1/rules/{depot_id}?wait=enforced&timeout=5s", rule)
        if saved["status"] != "enforced":
            raise RuntimeError(f"the total of {depot_id} is not enforced before the edit: {saved}")
        await cluster.call_api("PUT", f"/v1/depots/{depot_id}", build_depot(depot_id, True))
        first_status = (await cluster.call_api("GET", f"/v1/rules/{depot_id}/status?wait=enforced&timeout=300ms"))["status"]
        depot_status = await cluster.call_api("GET", f"/v1/depots/{depot_id}/status")
        print(depot_id, "total after the edit:", first_status, "; depot:", depot_status["condition"])
        wrong_count += first_status == "enforced"
    return wrong_count == 0, f"expected no enforced total of 20 A above a load of 32 A, got {wrong_count} of {len(DEPOT_IDS)}"


run_scenario(add_chargers)
