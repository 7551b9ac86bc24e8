"""The topology of the recorded check. The label `kind` tells the clients and the checker what each depot is for."""

MIN_AMPS, MAX_AMPS, VOLTAGE = 6, 32, 230
LEASE_SECONDS, SETTLE_SECONDS, REPLY_TIMEOUT_SECONDS = 30, 2, 20
RESUME_ID_TAG = "DEPOT"
SITE_HOST_PREFIX = "127.1.9."
TOTAL_LABELS = {"feeder": "shared"}
PROBE_COUNT, PROBE_CHARGER_COUNT = 3, 3
RATING_AMPS = {"root": 130, "panel-1": 90, "panel-2": 90}
MAX_BASE_LOAD_AMPS = 70
SLOW_APPLY_SECONDS, SLOW_UPLINK_KBIT_PER_SECOND = 4, 512
# The rules with this prefix only fill the slow uplinks, and are not recorded.
FILLER_PREFIX = "filler-"


def make_charger(depot_id, index, is_ocpp):
    charger = {"id": f"{depot_id}-c{index}", "circuit": f"panel-{index % 2 + 1}", "max_amps": MAX_AMPS, "fallback_amps": MIN_AMPS * (index % 3 == 0),
               "phases": [index % 3 + 1] if index in (2, 5) and not is_ocpp else [1, 2, 3]}
    if is_ocpp:
        charger |= {"protocol": "ocpp", "settle_seconds": SETTLE_SECONDS, "min_pause_seconds": 0, "min_increase_interval_seconds": 0,
                    "ocpp": {"trust": "leased", "lease_seconds": LEASE_SECONDS, "reply_timeout_seconds": REPLY_TIMEOUT_SECONDS, "resume_id_tag": RESUME_ID_TAG}}
    return charger


def make_depot(depot_id, kind, native_count, ocpp_count=0, labels=None, **fields):
    circuits = [{"id": name, "rating_amps": amps, **({} if name == "root" else {"parent": "root"})} for name, amps in RATING_AMPS.items()]
    if kind == "metered":
        circuits[0]["max_base_load_amps"] = MAX_BASE_LOAD_AMPS
    chargers = [make_charger(depot_id, index, index >= native_count) for index in range(native_count + ocpp_count)]
    return {"id": depot_id, "labels": {"kind": kind, **(labels or {})}, "circuits": circuits, "chargers": chargers, **fields}


def make_uncontrolled_depot(depot_id):
    depot = make_depot(depot_id, "plain", 4, 2)
    depot["chargers"][-1]["ocpp"]["trust"] = "uncontrolled"
    return depot


def make_probe_depot(depot_id, kind="probe", labels=None, **fields):
    """Its vehicles never leave and its links never fail, so each charger's target is an equal share of the cap."""
    chargers = [{"id": f"{depot_id}-c{index}", "circuit": "root", "max_amps": MAX_AMPS, "fallback_amps": 0, "phases": [1, 2, 3]} for index in range(PROBE_CHARGER_COUNT)]
    return {"id": depot_id, "labels": {"kind": kind, **(labels or {})}, "circuits": [{"id": "root", "rating_amps": MAX_AMPS * PROBE_CHARGER_COUNT}], "chargers": chargers, **fields}


def make_fleet():
    return [
        make_depot("edited-1", "edited", 8), make_depot("edited-2", "edited", 8),
        make_depot("mixed", "plain", 4, 4), make_depot("offline", "plain", 4, 4, offline_percent=50),
        make_depot("metered", "metered", 6, 2), make_depot("planned", "planned", 8),
        make_depot("feeder-1", "plain", 6, labels=TOTAL_LABELS), make_depot("feeder-2", "plain", 4, 2, labels=TOTAL_LABELS),
        make_depot("remote-feeder", "plain", 4, 2, labels=TOTAL_LABELS, site_node=True, offline_percent=100),
        make_depot("remote-mixed", "plain", 4, 4, site_node=True, offline_percent=60),
        make_depot("remote-native", "plain", 8, site_node=True, offline_percent=60),
        make_depot("remote-metered", "metered", 6, site_node=True, offline_percent=100),
        make_depot("remote-planned", "planned", 8, site_node=True, offline_percent=100),
        *(make_probe_depot(f"probe-{index + 1}") for index in range(PROBE_COUNT)),
        make_uncontrolled_depot("uncontrolled"), make_depot("slow-firmware", "plain", 6, labels={"firmware": "slow"}),
        make_depot("remote-slow", "metered", 6, labels={"uplink": "slow"}, site_node=True, offline_percent=100),
        make_probe_depot("remote-probe", "uplink-probe", labels={"uplink": "slow"}, site_node=True, offline_percent=100),
    ]


def select_depots(depots, *kinds):
    return [depot for depot in depots if depot["labels"]["kind"] in kinds]


def compute_cap_amps(depot, rule):
    """Return the lowest of the rule's caps. Watts and percent are rounded down."""
    rating_amps = next(circuit["rating_amps"] for circuit in depot["circuits"] if circuit["id"] == rule["scope"].get("circuit", "root"))
    ratios = {"max_amps": (1, 1), "max_watts": (1, 3 * VOLTAGE), "max_percent": (rating_amps, 100)}
    return min(rule[name] * numerator // denominator for name, (numerator, denominator) in ratios.items() if name in rule)


def is_under_total(depot):
    return TOTAL_LABELS.items() <= depot["labels"].items()


def is_ocpp(charger):
    return charger.get("protocol") == "ocpp"


def is_uncontrolled(charger):
    return is_ocpp(charger) and charger["ocpp"]["trust"] == "uncontrolled"


def has_slow_firmware(depot, charger):
    return depot["labels"].get("firmware") == "slow" and charger["id"][-1] in "12"


def has_slow_uplink(depot):
    return depot["labels"].get("uplink") == "slow"


def is_movable(charger_id):
    """Such a charger may be removed or change its depot. It reports no energy, which would belong to no one depot."""
    return charger_id.startswith("edited-") and charger_id[-1] in "67"
