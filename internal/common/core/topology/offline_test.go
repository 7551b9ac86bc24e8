package topology_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// parseOfflineDepot puts its arguments into the depot, its root circuit and its panel.
func parseOfflineDepot(depotFields, rootFields, panelFields string) (*topology.Depot, error) {
	fleet, err := topology.Parse(fmt.Appendf(nil, `{"depots": [{%s "id": "north",
		"circuits": [{%s "id": "main", "rating_amps": 200, "max_base_load_amps": 20}, {%s "parent": "main", "rating_amps": 100}],
		"chargers": [{"id": "c1", "circuit": "main", "max_amps": 32, "fallback_amps": 6}]}]}`, depotFields, rootFields, panelFields))
	if err != nil {
		return nil, err
	}
	return &fleet.Depots[0], nil
}

const panelID = `"id": "panel",`

func TestOfflineLimitLiesBetweenTheFallbacksAndTheRating(t *testing.T) {
	for _, test := range []struct{ depotFields, rootFields, expectedError string }{
		{`"offline_percent": 13,`, `"offline_amps": 26,`, ""},
		{`"offline_percent": 100,`, `"offline_amps": 200,`, ""},
		{`"offline_percent": 101,`, "", "offline_percent"},
		{`"offline_percent": 12,`, "", "is 24 A, which is below the 26 A of max_base_load_amps and fallback_amps under circuit main"},
		{"", `"offline_amps": 25,`, "is below the 26 A of max_base_load_amps and fallback_amps under circuit main"},
		{"", `"offline_amps": 201,`, "offline_amps"},
		{"", `"offline_amps": -1,`, "offline_amps"},
		{`"site_node": true,`, `"offline_amps": 26,`, ""},
		{`"site_node": true,`, "", "needs offline_percent, or offline_amps on the root circuit"},
	} {
		if _, err := parseOfflineDepot(test.depotFields, test.rootFields, panelID); test.expectedError == "" {
			assert.NoError(t, err, "%+v", test)
		} else {
			assert.ErrorContains(t, err, test.expectedError, "%+v", test)
		}
	}
}

func TestOnlyAHigherOfflineLimitIsALoosening(t *testing.T) {
	const half, panelLimit = `"offline_percent": 50,`, panelID + `"offline_amps": 40,`
	for name, test := range map[string]struct {
		before, after [3]string
		expectedField string
	}{
		"first percent":           {[3]string{"", "", panelID}, [3]string{half, "", panelID}, "offline_percent"},
		"higher percent":          {[3]string{half, "", panelID}, [3]string{`"offline_percent": 51,`, "", panelID}, "offline_percent"},
		"lower percent":           {[3]string{half, "", panelID}, [3]string{`"offline_percent": 49,`, "", panelID}, ""},
		"all limits removed":      {[3]string{half, "", panelLimit}, [3]string{"", "", panelID}, ""},
		"outer limit removed":     {[3]string{half, "", panelLimit}, [3]string{"", "", panelLimit}, "offline_percent"},
		"inner limit removed":     {[3]string{half, "", panelLimit}, [3]string{half, "", panelID}, "offline_amps"},
		"first limit":             {[3]string{"", "", panelID}, [3]string{"", "", panelLimit}, "offline_amps"},
		"limit below another":     {[3]string{half, "", panelID}, [3]string{half, "", panelLimit}, ""},
		"limit above another":     {[3]string{"", "", panelLimit}, [3]string{"", `"offline_amps": 90,`, panelLimit}, "offline_amps"},
		"higher limit":            {[3]string{"", "", panelLimit}, [3]string{"", "", panelID + `"offline_amps": 41,`}, "offline_amps"},
		"renamed":                 {[3]string{"", "", panelLimit}, [3]string{"", "", `"id": "hall", "offline_amps": 40,`}, ""},
		"renamed and raised":      {[3]string{half, "", panelLimit}, [3]string{half, "", `"id": "hall", "offline_amps": 41,`}, "offline_amps"},
		"renamed without a limit": {[3]string{half, "", panelLimit}, [3]string{half, "", `"id": "hall",`}, "offline_amps"},
	} {
		before, err := parseOfflineDepot(test.before[0], test.before[1], test.before[2])
		require.NoError(t, err, name)
		after, err := parseOfflineDepot(test.after[0], test.after[1], test.after[2])
		require.NoError(t, err, name)

		fields := ""
		for _, loosening := range topology.CompareOfflineLimits(before, after, map[string]string{"main": "main", "panel": after.Circuits[1].ID}) {
			fields += loosening.Field
		}
		assert.Equal(t, test.expectedField, fields, name)
	}
}
