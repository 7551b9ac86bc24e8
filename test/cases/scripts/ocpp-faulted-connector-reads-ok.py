"""A connector that reports Faulted shows as a fault of its charger and of its depot, until it recovers."""

from ocpp_support import Station, make_charger, measure_until, run_check, start_cluster, wait_until


class FaultyStation(Station):
    is_faulted = False

    def get_status(self, connector):
        return "Faulted" if self.is_faulted else super().get_status(connector)


def check_status():
    with start_cluster() as cluster:
        cluster.add_depot("yard", 200, [make_charger("a")])
        station = FaultyStation(cluster, "a")

        def get_condition():
            return cluster.send_request("GET", "/v1/depots/yard/status")[1]["condition"]

        wait_until(lambda: get_condition() == "ok", 30, "a connected charger")
        station.is_faulted = True
        measure_until(lambda: get_condition() != "ok", 10)
        condition, fault = get_condition(), cluster.get_explanation("a").get("fault", "")
        station.is_faulted = False
        wait_until(lambda: get_condition() == "ok", 10, "the end of the fault")
        return condition == "faulty" and "Faulted" in fault, f"the depot reads {condition}; fault: {fault}"


run_check(check_status)
