package api

import (
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestInvalidReadingsAreRefusedWithTheirCause(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	for body, expected := range map[string]string{
		`{"amps": [1, -100001, 1]}`:                          "must be from -100000 to 100000",
		`{"watts": [1, -2147483647, 1]}`:                     "must be from -100000000 to 100000000",
		`{"watts": [9000]}`:                                  "must have 3 values",
		`{"watts": []}`:                                      "must have 3 values",
		`{"watts": [1, null, 1]}`:                            "watts",
		`{"watts": [1, 1, 1], "amps": [1, 1, 1]}`:            "together with amps",
		`{"watts": [1, 1, 1], "power_factor_percent": 0.95}`: "must be from 1 to 100",
		`{"watts": [1, 1, 1], "power_factor_percent": 101}`:  "must be from 1 to 100",
		`{"amps": [1, 1, 1], "power_factor_percent": 95}`:    "only to a reading in watts",
	} {
		response := f.send("admin", "PUT /v1/depots/north/circuits/main/base-load", body)
		assert.Equal(t, http.StatusUnprocessableEntity, response.status, body)
		assert.Contains(t, response.body, expected, body)
	}
	assert.Equal(t, http.StatusNotFound, f.send("admin", "PUT /v1/depots/west/circuits/main/base-load", `{"watts": [1, 1, 1]}`).status)
}
