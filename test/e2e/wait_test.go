package e2e

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/cli/operator"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

func TestWaitOutlastsTheSettleTimeAndAcceptsASecuredStart(t *testing.T) {
	t.Parallel()
	depot := newDepot("north", 64, "bus")
	depot.Chargers[0].Protocol, depot.Chargers[0].OCPP = topology.ProtocolOCPP, &topology.OCPPModel{Trust: topology.TrustLeased}
	depot.Chargers[0].MinIncreaseIntervalSeconds = new(int32(0))
	c := startUnverifiedCluster(t, depot)
	c.plug("bus")
	c.waitForLimits(limits{"bus": 32})

	const setTariff = "rule set tariff --tier utility --depot north --max-amps 8 --wait "
	assert.Contains(t, c.runCLI(setTariff+"--start-time +24h --wait-timeout 2m"), "The next start is secured")
	for _, schedule := range []string{"--start-time +72h", "--weekdays " + time.Now().UTC().AddDate(0, 0, 3).Format("Mon")} {
		startTime := time.Now()
		output, _ := c.runCLIExpecting(operator.ExitNotEnforced, setTariff+schedule+" --wait-timeout 30s")
		assert.Contains(t, output, "from 25 h before its start")
		assert.Less(t, time.Since(startTime), 30*time.Second, "the wait must end before its timeout")
	}

	assert.Contains(t, c.runCLI("rule set cut --tier safety --depot north --max-amps 10 --wait"), "enforced")
	c.runCLIExpecting(operator.ExitNotEnforced, "rule set cut --tier safety --depot north --max-amps 6 --wait --wait-timeout 1s")
}
