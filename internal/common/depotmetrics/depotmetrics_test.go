package depotmetrics

import (
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func TestOnlyDepotsWithAProblemHaveASeries(t *testing.T) {
	summaries := []*wire.DepotSummary{
		{DepotId: "busy", ChargerCount: 2, BoundCount: 2, ConnectedCount: 1, UnresponsiveCount: 1, OverCapMs: 999},
		{DepotId: "planned", ChargerCount: 2, UnresponsiveCount: 2},
		{DepotId: "disconnected", ChargerCount: 2, BoundCount: 1},
		{DepotId: "silent", ChargerCount: 2, BoundCount: 2, ConnectedCount: 2, UnresponsiveCount: 2, OverCapMs: 61_000, UnsecuredRuleCount: 3},
		{DepotId: "stopped", AssertionFailure: "exposure exceeds the rating"},
	}
	collector := prometheus.CollectorFunc(func(output chan<- prometheus.Metric) { CollectProblems(summaries, output) })
	assert.NoError(t, testutil.CollectAndCompare(collector, strings.NewReader(`
# HELP ampgrant_controller_depot_assertion_failed 1 if a failed check has stopped the grants.
# TYPE ampgrant_controller_depot_assertion_failed gauge
ampgrant_controller_depot_assertion_failed{depot="stopped"} 1
# HELP ampgrant_controller_depot_offline 1 if no charger answers.
# TYPE ampgrant_controller_depot_offline gauge
ampgrant_controller_depot_offline{depot="disconnected"} 1
ampgrant_controller_depot_offline{depot="silent"} 1
# HELP ampgrant_controller_depot_over_cap_seconds Whole seconds for which one cap has been exceeded.
# TYPE ampgrant_controller_depot_over_cap_seconds gauge
ampgrant_controller_depot_over_cap_seconds{depot="silent"} 61
# HELP ampgrant_controller_depot_unsecured_rules Scheduled caps that a charger has not confirmed.
# TYPE ampgrant_controller_depot_unsecured_rules gauge
ampgrant_controller_depot_unsecured_rules{depot="silent"} 3
`)))
}
