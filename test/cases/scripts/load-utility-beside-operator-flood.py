"""P6: operators that saturate three controllers on one core must get no utility write refused, and delay no safety cut past 1 s.

Usage: utility-beside-operator-flood [OPERATOR_CHANGES_PER_SECOND [UTILITY_CHANGES_PER_SECOND]]
"""

from stress_probe import *

operator_rate, utility_rate = parse_arguments(60_000, 3_000)
DEPOT_COUNT, CHARGER_COUNT, BATCH_SIZE = 100, 150, 100
with start_cluster(make_fleet(DEPOT_COUNT, CHARGER_COUNT), "--controllers", "3") as cluster:
    first_cpu, last_cpu = map(int, CPU_LIST.split("-"))
    os.sched_setaffinity(0, range(first_cpu + 1, last_cpu + 1))
    for node in cluster.description["nodes"]:
        cpus = str(first_cpu) if node["role"] == "controller" else f"{first_cpu + 1}-{last_cpu}"
        subprocess.run(["taskset", "-apc", cpus, str(node["pid"])], stdout=subprocess.DEVNULL, check=True)
    cluster.plug_vehicles()
    charger_ids = iterate_charger_ids(DEPOT_COUNT, CHARGER_COUNT)

    def generate_batches(tier, rate):
        def make_batch(index):
            numbers = range(index * BATCH_SIZE, (index + 1) * BATCH_SIZE)
            targets = ((number, f"d{number % DEPOT_COUNT}-{number // DEPOT_COUNT % CHARGER_COUNT}") for number in numbers)
            return json.dumps({"put": [{"id": f"{tier}-{charger_id}", "tier": tier, "scope": {"charger": charger_id}, "max_amps": 8 + number * 7919 % 23}
                                       for number, charger_id in targets]}).encode()

        tokens = [cluster.create_token(f"{tier}-{index}", tier) for index in range(16)]
        bodies = [make_batch(index) for index in range(DEPOT_COUNT * 15)]
        return generate_load(cluster, lambda index: ("POST", "/v1/rules:batch", bodies[index % len(bodies)], tokens[index % len(tokens)]), rate / BATCH_SIZE, 64)

    baseline = probe_cuts(cluster, charger_ids, "undisturbed", 1, 0.25)
    with generate_batches("operator", operator_rate), generate_batches("utility", utility_rate) as utility_statuses:
        result = probe_cuts(cluster, charger_ids, "with both loads", 20, 0.25)
    if set(utility_statuses) != {200}:
        log_message("utility batches got the statuses", dict(utility_statuses))
        sys.exit(1)
    exit_with_verdict(baseline, result)
