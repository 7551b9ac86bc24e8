package topology

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestBaseLoadOfChildrenCountsOnParent(t *testing.T) {
	fleet := Fleet{Depots: []Depot{{
		ID: "north",
		Circuits: []Circuit{
			{ID: "root", RatingAmps: 26},
			{ID: "office", Parent: "root", RatingAmps: 16, MaxBaseLoadAmps: 10},
			{ID: "workshop", Parent: "root", RatingAmps: 16, MaxBaseLoadAmps: 10},
		},
		Chargers: []Charger{{ID: "a", Circuit: "root", MaxAmps: 32, FallbackAmps: 6}},
	}}}
	require.NoError(t, fleet.Validate())
	fleet.Depots[0].Circuits[0].RatingAmps = 25
	require.ErrorContains(t, fleet.Validate(), "is below the 20 A of max_base_load_amps and 6 A of fallback_amps under circuit root")
}
