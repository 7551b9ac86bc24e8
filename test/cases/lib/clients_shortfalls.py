"""Support for the cases on shortfalls. The depot gets a time zone in which it is about 22:00, so a night is in progress."""

from datetime import datetime, timedelta, timezone

from ocpp_support import SetupError

UTC_OFFSET_HOURS = (22 - datetime.now(timezone.utc).hour + 12) % 24 - 12
NIGHT = (datetime.now(timezone.utc) + timedelta(hours=UTC_OFFSET_HOURS)).date().isoformat()


def build_night_depot(depot_id, rating_amps, chargers):
    return {"id": depot_id, "time_zone": f"Etc/GMT{-UTC_OFFSET_HOURS:+d}", "circuits": [{"id": "main", "rating_amps": rating_amps}], "chargers": chargers}


def send_checked(cluster, method, path, body=None):
    status, response = cluster.send_request(method, path, body)
    if status != 200:
        raise SetupError(f"{method} {path} returned {status}: {response}")
    return response


def add_night_depot(cluster, depot_id, rating_amps, chargers):
    cluster.add_depot(depot_id, rating_amps, chargers)
    send_checked(cluster, "PUT", f"/v1/depots/{depot_id}?allow_loosening=true", build_night_depot(depot_id, rating_amps, chargers))


def get_shortfall(cluster, charger_id):
    """Return the charger's paused_seconds and limited_seconds of the present night, summed over all depots."""
    rows = [row for row in send_checked(cluster, "GET", f"/v1/shortfalls?night={NIGHT}")["shortfalls"] if row["charger"] == charger_id]
    return sum(row["paused_seconds"] for row in rows), sum(row["limited_seconds"] for row in rows)


def get_missing_seconds(cluster, depot_id):
    return send_checked(cluster, "GET", f"/v1/shortfalls?night={NIGHT}&depot={depot_id}")["nights"][0]["missing_seconds"]
