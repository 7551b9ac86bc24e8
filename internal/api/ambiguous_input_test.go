package api

import (
	"encoding/json"
	"fmt"
	"net/http"
	"path"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

type openAPISchema struct {
	Reference  string                    `json:"$ref"`
	Items      *openAPISchema            `json:"items"`
	Properties map[string]*openAPISchema `json:"properties"`
}

type openAPIOperation struct {
	Parameters  []struct{ Name, In string } `json:"parameters"`
	RequestBody struct {
		Content map[string]struct{ Schema *openAPISchema }
	} `json:"requestBody"`
}

// readOpenAPI returns the operations by route, with "x" as the id, and the schemas by name.
func (f *fixture) readOpenAPI() (map[string]openAPIOperation, map[string]*openAPISchema) {
	var document struct {
		Paths      map[string]map[string]openAPIOperation
		Components struct{ Schemas map[string]*openAPISchema }
	}
	require.NoError(f.t, json.Unmarshal([]byte(f.send("", "GET /openapi.json", "").body), &document))
	operations := map[string]openAPIOperation{}
	for pattern, byMethod := range document.Paths {
		for method, operation := range byMethod {
			operations[strings.ToUpper(method)+" "+strings.ReplaceAll(pattern, "{id}", "x")] = operation
		}
	}
	return operations, document.Components.Schemas
}

func TestEveryQueryParameterRefusesAnEmptyOrRepeatedValue(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	operations, _ := f.readOpenAPI()
	require.NotEmpty(t, operations["GET /v1/rules"].Parameters)
	for route, operation := range operations {
		for _, parameter := range operation.Parameters {
			for _, query := range []string{"?NAME=1&NAME=0", "?NAME=", "?NAME"} {
				if parameter.In == "query" && (parameter.Name != "after" || strings.Contains(query, "&")) {
					response := f.send("admin", route+strings.ReplaceAll(query, "NAME", parameter.Name), "")
					require.Equal(t, http.StatusBadRequest, response.status, "%s%s of %s", route, query, parameter.Name)
					assert.Equal(t, parameter.Name, response.decodeProblem(t).Field, route)
				}
			}
		}
	}
	assert.Equal(t, http.StatusOK, f.send("admin", "GET /v1/rules?after=", "").status)
	assert.Equal(t, http.StatusBadRequest, f.send("admin", "PUT /v1/rules/cut", northCapJSON, "Idempotency-Key: ").status)
}

// listNullBodies returns, by the path of each field below schema, a document in which that field is null.
func listNullBodies(schema *openAPISchema, schemas map[string]*openAPISchema) map[string]string {
	bodies := map[string]string{}
	if schema == nil {
		return bodies
	}
	if schema.Reference != "" {
		schema = schemas[path.Base(schema.Reference)]
	}
	for field, body := range listNullBodies(schema.Items, schemas) {
		bodies["[0]"+field] = "[" + body + "]"
	}
	for name, property := range schema.Properties {
		bodies["."+name] = fmt.Sprintf("{%q: null}", name)
		for field, body := range listNullBodies(property, schemas) {
			bodies["."+name+field] = fmt.Sprintf("{%q: %s}", name, body)
		}
	}
	return bodies
}

func TestEveryFieldButParentAndReasonRefusesNull(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	operations, schemas := f.readOpenAPI()
	var fields []string
	for route, operation := range operations {
		for field, body := range listNullBodies(operation.RequestBody.Content["application/json"].Schema, schemas) {
			fields = append(fields, field[1:])
			// For these two, null can only mean the empty value.
			isNullable := strings.HasSuffix(field, "].parent") || strings.HasSuffix(field, ".reason") && strings.Contains(route, "/v1/rules")
			var detail string
			if response := f.send("admin", route, body); route == bulkRoute {
				field, detail = strings.TrimPrefix(field, "[0]"), response.decodeBulkResults(t)[0].Problem.Detail
			} else {
				detail = response.decodeProblem(t).Detail
			}
			assert.Equal(t, !isNullable, strings.Contains(detail, field[1:]+` "null"`), "%s: %s", route, detail)
		}
	}
	assert.Subset(t, fields, []string{"expires_at", "if_versions", "put[0].daily.weekdays", "depots[0].chargers[0].ocpp.trust"})
}

func TestEmptyFieldWidensNothing(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for _, spec := range []client.TokenSpec{{Depots: []string{}}, {Labels: map[string]string{}}, {Depots: []string{""}}} {
		spec.ID, spec.Role = "panel", "safety"
		_, err := f.admin.CreateToken(t.Context(), spec)
		requireStatus(t, http.StatusUnprocessableEntity, err)
	}
	const depot = `{"time_zone": "", "chargers": [{"protocol": "", "ocpp": {"firmware_version": ""}}]}`
	detail := f.send("admin", "PUT /v1/depots/west", depot).decodeProblem(t).Detail
	for _, field := range []string{"time_zone", "protocol", "firmware_version"} {
		assert.Contains(t, detail, field+": must not be empty")
	}
}

func TestDailyWindowThatIsLongForLackOfAPeriodIsRefused(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for window, isAmbiguous := range map[string]bool{
		"4-9pm": true, "4:30-8:30 P.M.": true, "12-6am": true, "9am-5": true, "04:00-09:00 PM": true,
		"noon-6": true, "9-midnight": true, "Noon-6:30": true, "9-5": true, "10:30-6": true, "9.30-5.30": true,
		"noon-6pm": false, "6-noon": false, "midnight-6": false, "noon-06:00": false, "22:00-noon": false,
		"11:00-10:00": false, "9:00-05:00": false, "10h-6h": false, "22-6": false, "6-22": false,
		"4pm-9pm": false, "16:00-9pm": false, "0:30-6am": false, "noon-5pm": false, "4-9": false, "10pm-6:30": false, "9-5pm": false, "06:00-10pm": false,
	} {
		start, end, _ := strings.Cut(window, "-")
		rule := northCap
		rule.Daily = &client.DailyWindow{Start: start, End: end}
		if _, err := f.admin.PutRule(t.Context(), "peak", rule, client.WriteOptions{}); isAmbiguous {
			assert.ErrorContains(t, err, "is ambiguous without am or pm", window)
		} else {
			assert.NoError(t, err, window)
		}
	}
}
