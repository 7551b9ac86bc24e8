package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/schema"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// schema1ClientKey has the form of the keys that the first release's Go client generates.
const schema1ClientKey = "Idempotency-Key: N5XW6ZDFMFRGGZDFMZTWQ2LKNM"

func (r rawResponse) decodeNotices(t *testing.T) string {
	require.Equal(t, http.StatusOK, r.status, r.body)
	var result client.WriteResult
	require.NoError(t, json.Unmarshal([]byte(r.body), &result))
	return strings.Join(result.Notices, "\n")
}

func (f *fixture) putCapInWatts() (version uint64) {
	inWatts := northCap
	inWatts.MaxAmps, inWatts.MaxWatts = new(int32(50)), new(int32(11_000))
	return f.putRule("cut", inWatts)
}

func (f *fixture) readBody(path string) string {
	return f.send("admin", "GET "+path, "").body
}

func TestClientsDeclareTheLatestSchema(t *testing.T) {
	assert.Equal(t, schema.Latest, uint32(client.Schema))
	script, err := os.ReadFile("dashboard/static/rule_writes.js")
	require.NoError(t, err)
	assert.Contains(t, string(script), fmt.Sprintf(`const schema = "%d";`, schema.Latest))

	f := newFixture(t)
	f.putCapInWatts()
	f.putRule("cut", northCap)
	assert.NotContains(t, f.readBody("/v1/rules/cut"), "max_watts")
}

func TestEarlierClientWithItsOwnUserAgentDropsNoCapInWatts(t *testing.T) {
	f := newFixture(t)
	response := f.send("safety", "PUT /v1/rules/cut", northCapJSON, "User-Agent: dispatcher/1.0", "Idempotency-Key: set", "If-Match: "+formatETag(f.putCapInWatts()))

	assert.Contains(t, response.decodeNotices(t), "kept the stored max_watts of rule cut")
	assert.Contains(t, f.readBody("/v1/rules/cut"), `"max_amps":40,"max_watts":11000`)
}

func TestEarlierClientWithoutAVersionDropsNoCapInWatts(t *testing.T) {
	f := newFixture(t)
	f.startController("controller-1")
	f.putCapInWatts()
	assert.Contains(t, f.send("safety", "PUT /v1/rules/cut?dry_run=true", northCapJSON).decodeNotices(t), "kept the stored max_watts")
	assert.Contains(t, f.readBody("/v1/rules/cut"), `"max_amps":50,"max_watts":11000`)

	assert.Contains(t, f.send("safety", "PUT /v1/rules/cut", northCapJSON, schema1ClientKey).decodeNotices(t), "send the header Ampgrant-Schema: 3")
	assert.Contains(t, f.readBody("/v1/rules/cut"), `"max_amps":40,"max_watts":11000`)
}

func TestRepeatIsRecognizedAfterTheRuleHasGainedAField(t *testing.T) {
	f := newFixture(t)
	first := f.send("safety", "PUT /v1/rules/cut", northCapJSON, schema1ClientKey)
	require.Equal(t, http.StatusOK, first.status)
	f.putCapInWatts()

	assert.Equal(t, first.body, f.send("safety", "PUT /v1/rules/cut", northCapJSON, schema1ClientKey).body)
	assert.Contains(t, f.readBody("/v1/rules/cut"), `"max_amps":50`)
}

func TestRequestThatShowsSchema2RemovesACapInWatts(t *testing.T) {
	f := newFixture(t)
	for _, test := range []struct{ query, field, header string }{
		{header: "Ampgrant-Schema: 2"}, {header: "Ampgrant-Schema: 99"}, {header: "Ampgrant-Call-Time: 1"},
		{query: "?allow_loosening=true", header: "Accept: */*"}, {field: `"reason": "no longer in watts", `, header: "Accept: */*"},
	} {
		f.putCapInWatts()
		assert.Empty(t, f.send("safety", "PUT /v1/rules/cut"+test.query, "{"+test.field+northCapJSON[1:], test.header).decodeNotices(t), test)
		assert.NotContains(t, f.readBody("/v1/rules/cut"), "max_watts", test)
	}
	f.putCapInWatts()
	assert.Contains(t, f.send("safety", "PUT /v1/rules/cut", northCapJSON, "Ampgrant-Schema: 1", "Ampgrant-Call-Time: 1").decodeNotices(t), "kept")
	assert.Equal(t, "Ampgrant-Schema", f.send("safety", "PUT /v1/rules/cut", northCapJSON, "Ampgrant-Schema: 0").decodeProblem(t).Field)
}

func TestBatchOfSchema1LosesNoFieldSilently(t *testing.T) {
	const fleet, depot, daily = `"scope": {"fleet": true}`, `"scope": {"depot": "north"}`, `, "daily": {"start": "06:00", "end": "22:00"`
	for _, test := range []struct{ field, stored, requested, safetyOutcome, utilityOutcome string }{
		{"max_watts", fleet + `, "max_watts": 9000`, fleet, "kept", "kept"},
		{"total_max_amps", fleet + `, "total_max_amps": 50`, fleet, "kept", "kept"},
		{"total_max_watts", fleet + `, "total_max_watts": 9000`, fleet, "kept", "kept"},
		{"total_max_amps", fleet + `, "total_max_amps": 50`, depot, "removed", "refused"},
		{"weekdays", fleet + daily + `, "weekdays": ["sat"]}`, fleet + daily + "}", "removed", "refused"},
		{"reason", fleet + `, "reason": "drill"`, fleet, "removed", "removed"},
	} {
		f := newFixture(t)
		for tier, outcome := range map[string]string{"safety": test.safetyOutcome, "utility": test.utilityOutcome} {
			sendBatch := func(fields string) rawResponse {
				return f.send(tier, "POST /v1/rules:batch", fmt.Sprintf(`{"put": [{"id": %q, "tier": %q, "max_amps": 40, %s}]}`, tier, tier, fields))
			}
			require.Empty(t, sendBatch(test.stored).decodeNotices(t))

			if response := sendBatch(test.requested); outcome == "refused" {
				assert.Regexp(t, `put\[0\].id .* would lose its \S*`+test.field, response.decodeProblem(t).Detail)
			} else {
				assert.Regexp(t, outcome+` the stored \S*`+test.field, response.decodeNotices(t))
			}
			assert.Equal(t, outcome != "removed", strings.Contains(f.readBody("/v1/rules/"+tier), test.field), "%s %v", tier, test)
		}
	}
}

func TestRuleThatTakesAnIDKeepsNoFieldOfTheDisplacedRule(t *testing.T) {
	f := newFixture(t)
	f.send("operator", "PUT /v1/rules/cut", `{"tier": "operator", "scope": {"depot": "south"}, "max_watts": 9000}`).decodeNotices(t)

	assert.Empty(t, f.send("safety", "PUT /v1/rules/cut", northCapJSON).decodeNotices(t))
	assert.NotContains(t, f.readBody("/v1/rules/cut"), "max_watts")
}

// formatWestDepot puts its arguments into the depot, its circuit and the model of its charger.
func formatWestDepot(ratingAmps int, depotFields, circuitFields, modelFields string) string {
	return fmt.Sprintf(`{"id": "west", %s "circuits": [{%s "id": "main", "rating_amps": %d, "max_base_load_amps": 5}],
		"chargers": [{"id": "w1", "circuit": "main", "max_amps": 16, "protocol": "ocpp", "ocpp": {%s "trust": "leased"}}]}`, depotFields, circuitFields, ratingAmps, modelFields)
}

func TestTopologyWriteOfSchema2KeepsTheFieldsOfSchema3(t *testing.T) {
	complete := func(ratingAmps int) string {
		return formatWestDepot(ratingAmps, `"resume_id_tag": "DEPOT", "offline_percent": 50,`, `"max_overload_percent": 10, "offline_amps": 40,`,
			`"resume_id_tag": "VAN", "keeps_transaction_at_zero": true,`)
	}
	for route, format := range map[string]string{
		"PUT /v1/depots/west?allow_loosening=true": "%s", "PATCH /v1/topology": `{"depots": [%s]}`, "PUT /v1/topology?allow_removal=true": `{"depots": [%s]}`,
	} {
		f := newFixture(t)
		send := func(depot string, headers ...string) string {
			return f.send("admin", route, fmt.Sprintf(format, depot), append(headers, "Ampgrant-Call-Time: 1")...).decodeNotices(t)
		}
		require.Empty(t, send(complete(100)))

		notices := send(formatWestDepot(90, "", "", ""))
		for _, kept := range []string{"offline_percent of depot west", "offline_amps of circuit west/main", "resume_id_tag of depot west", "max_overload_percent of circuit west/main", "ocpp.resume_id_tag of charger w1", "ocpp.keeps_transaction_at_zero of charger w1"} {
			assert.Contains(t, notices, "kept the stored "+kept, route)
		}
		assert.JSONEq(t, complete(90), f.readBody("/v1/depots/west"), route)

		reduced := formatWestDepot(90, "", `"max_overload_percent": 10,`, "")
		assert.Empty(t, send(reduced, "Ampgrant-Schema: 3"), route)
		assert.JSONEq(t, reduced, f.readBody("/v1/depots/west"), route)
	}
}

func TestStatedDefaultIsNoOmission(t *testing.T) {
	f := newFixture(t)
	f.send("admin", "PUT /v1/depots/west", formatWestDepot(100, "", "", `"keeps_transaction_at_zero": true,`)).decodeNotices(t)

	assert.Empty(t, f.send("admin", "PUT /v1/depots/west?allow_loosening=true", formatWestDepot(100, "", "", `"keeps_transaction_at_zero": false,`)).decodeNotices(t))
	assert.NotContains(t, f.readBody("/v1/depots/west"), "keeps_transaction_at_zero")
}

func TestChargerKeepsItsFieldsInARenamedDepot(t *testing.T) {
	f := newFixture(t)
	f.send("admin", "PUT /v1/depots/west", formatWestDepot(100, "", "", `"resume_id_tag": "VAN",`)).decodeNotices(t)
	renamed := strings.Replace(formatWestDepot(100, "", "", ""), "west", "east", 1)

	f.send("admin", "PATCH /v1/topology", `{"depots": [`+renamed+`], "removed_depots": ["west"]}`).decodeNotices(t)

	assert.Contains(t, f.readBody("/v1/depots/east"), `"resume_id_tag":"VAN"`)
}
