package e2e

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func TestSafetyCutNeedsNoFlagForTheIDOfAnOperatorRule(t *testing.T) {
	t.Parallel()
	c := startUnverifiedCluster(t, newDepot("north", 64, "a"), newDepot("south", 64, "b"))
	c.plug("a")
	c.plug("b")
	c.runCLI("rule set set-stop --tier operator --depot south --max-amps 10")
	c.runCLI("rule set apply-stop --tier operator --depot south --max-amps 20")
	c.runCLI("rule set prune-stop --tier operator --depot south --max-amps 30")
	const setCut = "rule set set-stop --tier safety --depot north --max-amps 8"
	assert.Contains(t, c.runRefusedCLI(setCut), "--replace", "an admin would lift the operator's rule")

	tokenFile := writeFile(t, "safety.token", c.Tokens[token.RoleSafety])
	c.runCLI(setCut+" --token-file", tokenFile)
	file := writeFile(t, "rules.yaml", "rules: [{id: apply-stop, tier: safety, scope: {depot: north}, max_amps: 7}]")
	c.runCLI("rule apply -f", file, "--token-file", tokenFile)
	file = writeFile(t, "rules.yaml", "rules: [{id: prune-stop, tier: safety, scope: {depot: north}, max_amps: 9}]")
	c.runCLI("rule apply --tier safety --prefix prune- --prune -f", file, "--token-file", tokenFile)

	c.waitForLimits(limits{"a": 7, "b": 10})
	assert.Equal(t, client.TierSafety, c.readRule("set-stop").Tier)
}
