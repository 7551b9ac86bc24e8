"""P7: the loss of one of three saturated controllers, which share one core, must delay no safety cut past 1 s and expire no lease.

Usage: controller-loss-under-load [FLEET_CHANGES_PER_SECOND [DEPOT_COUNT [DURATION_SECONDS [CONTROLLER_CORE_COUNT]]]]
"""

from stress_probe import *

change_rate, depot_count, duration_seconds, controller_core_count = parse_arguments(60_000, 100, 32, 1)
BATCH_SIZE = 100
with start_cluster(make_fleet(depot_count, 150), "--controllers", "3") as cluster:
    first_cpu, last_cpu = map(int, CPU_LIST.split("-"))
    os.sched_setaffinity(0, range(first_cpu + 3, last_cpu + 1))
    for node in cluster.description["nodes"]:
        cpus = str(first_cpu + (int(node["name"][-1]) - 1) % controller_core_count) if node["role"] == "controller" else f"{first_cpu + 3}-{last_cpu}"
        subprocess.run(["taskset", "-apc", cpus, str(node["pid"])], stdout=subprocess.DEVNULL, check=True)
    cluster.plug_vehicles()
    charger_ids = iterate_charger_ids(depot_count, 150)

    def make_batch(index):
        numbers = range(index * BATCH_SIZE, (index + 1) * BATCH_SIZE)
        charger_ids = ((number, f"d{number % depot_count}-{number // depot_count % 150}") for number in numbers)
        return json.dumps({"put": [{"id": f"r-{charger_id}", "tier": "operator", "scope": {"charger": charger_id}, "max_amps": 8 + number * 7919 % 23}
                                   for number, charger_id in charger_ids]}).encode()

    tokens = [cluster.create_token(f"operator-{index}", "operator") for index in range(16)]
    bodies = [make_batch(index) for index in range(depot_count * 15)]
    with generate_load(cluster, lambda index: ("POST", "/v1/rules:batch", bodies[index % len(bodies)], tokens[index % len(tokens)]), change_rate / BATCH_SIZE, 64):
        time.sleep(2)
        baseline = probe_cuts(cluster, charger_ids, "undisturbed by faults", 6, 0.25)
        threading.Timer(0.3, cluster.signal_node, (cluster.get_node("controller-1"), signal.SIGKILL)).start()
        result = probe_cuts(cluster, charger_ids, "controller-1 killed", duration_seconds, 0.5, 10)
    end_time, results = time.monotonic(), [result]
    while time.monotonic() - end_time < 60:
        recovery_seconds = time.monotonic() - end_time
        results.append(probe_cuts(cluster, charger_ids, "after the load", 4, 0.5, 3))
        if results[-1]["max_seconds"] <= 1 and results[-1]["expiry_count"] == 0:
            log_message("seconds from the end of the load to recovery", round(recovery_seconds))
            break
    exit_with_verdict(baseline, *results)
