package operator

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

func TestNoCommandSilentlyDropsAFieldOfALaterServer(t *testing.T) {
	const rule = `{"id": "cap", "version": 7, "tier": "utility", "scope": {"fleet": true}, "max_amps": 40, "daily": {"start": "06:00", "end": "22:00"LATER}}`
	const fleet = `{"depots": [{"id": "north", "circuits": [{"id": "main", "rating_amps": 63LATER}]}]}`
	responses := map[string]string{"/v1/rules/cap": rule, "/v1/rules": `{"rules": [` + rule + `]}`, "/v1/topology": fleet}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		assert.Equal(t, http.MethodGet, request.Method)
		w.Header().Set("ETag", `"7"`)
		_, err := io.WriteString(w, strings.ReplaceAll(responses[request.URL.Path], "LATER", `, "later_field": 1`))
		assert.NoError(t, err)
	}))
	defer server.Close()
	t.Setenv("AMPGRANT_API_URL", server.URL)
	t.Setenv("AMPGRANT_TOKEN", "admin.secret")
	runCommand := func(commandLine, input string) (stdout, stderr string, err error) {
		var output, errorOutput bytes.Buffer
		root := &cobra.Command{SilenceUsage: true}
		root.AddCommand(NewCommands()...)
		root.SetArgs(strings.Fields(commandLine))
		root.SetIn(strings.NewReader(strings.ReplaceAll(input, "LATER", "")))
		root.SetOut(&output)
		root.SetErr(&errorOutput)
		err = root.Execute()
		return output.String(), errorOutput.String(), err
	}

	for commandLine, input := range map[string]string{
		"topology export": "", "topology diff -f -": fleet, "topology apply -f -": fleet,
		"rule export": "", "rule apply -f -": responses["/v1/rules"], "rule set cap --tier utility --fleet --max-amps 30": "",
	} {
		stdout, stderr, err := runCommand(commandLine, input)
		assert.ErrorIs(t, err, client.ErrUnknownField, commandLine)
		assert.Contains(t, stderr, "later_field", commandLine)
		assert.Empty(t, stdout, commandLine)
	}
	for _, commandLine := range []string{"rule list", "rule get cap --json"} {
		stdout, stderr, err := runCommand(commandLine, "")
		assert.NoError(t, err, commandLine)
		assert.Contains(t, stdout, "40", commandLine)
		assert.Contains(t, stderr, "later_field", commandLine)
	}
}
