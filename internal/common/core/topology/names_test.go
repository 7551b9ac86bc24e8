package topology_test

import (
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

func TestOnlyAChargerIDMayHaveAllCharactersOfOCPP(t *testing.T) {
	for _, id := range []string{"RDAM 123", "a@b", "a=b", "a|b"} {
		assert.NoError(t, topology.ValidateChargerID("id", id))
		assert.Error(t, topology.ValidateID("id", id))
	}
	for _, id := range []string{"", " a", "a ", "a  b", "a\u00a0b", "a/b", `"a"`, "a,b"} {
		assert.Error(t, topology.ValidateChargerID("id", id), id)
	}
}
