package topology_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

func TestResumeIDTagMustSuitBothOCPPVersions(t *testing.T) {
	parse := func(depotTag, chargerTag string) error {
		_, err := topology.Parse(fmt.Appendf(nil, `{"depots": [{"id": "north", "resume_id_tag": %q, "circuits": [{"id": "main", "rating_amps": 63}],
			"chargers": [{"id": "a", "circuit": "main", "max_amps": 32, "protocol": "ocpp", "ocpp": {"resume_id_tag": %q}}]}]}`, depotTag, chargerTag))
		return err
	}
	require.NoError(t, parse("DEPOT-north", "01234567890123456789"))
	require.ErrorContains(t, parse("two words", "A"), "resume_id_tag")
	require.ErrorContains(t, parse("A", "012345678901234567890"), "ocpp.resume_id_tag")
}
