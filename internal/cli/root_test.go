package cli

import (
	"bytes"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/cli/operator"
)

func TestErrorsHaveTheirExitCodeAndNameTheCause(t *testing.T) {
	t.Setenv("AMPGRANT_API_URL", "http://127.0.0.1:0")
	t.Setenv("AMPGRANT_TOKEN", "id.secret")
	const setRule = "rule set r --tier safety --depot north "
	const runController = "controller --credentials absent --stores 127.0.0.1:0 --listen 127.0.0.1:0 --advertise "
	for commandLine, expected := range map[string]struct {
		code    int
		message string
	}{
		"rules":           {operator.ExitUsage, `unknown command "rules"`},
		"rule remove":     {operator.ExitUsage, `unknown command "remove"`},
		"completion tcsh": {operator.ExitUsage, `unknown command "tcsh"`},
		"explain":         {operator.ExitUsage, "accepts 1 arg"},
		"bench --scale 0.01 --token-file id.secret": {operator.ExitFailure, "read the token file: no such file"},
		"topology apply":                           {operator.ExitUsage, `"file" not set`},
		"status --api-url ftp://127.0.0.1":         {operator.ExitUsage, "https://HOST:PORT"},
		"token create t --role viewer --depots=":   {operator.ExitUsage, "--depots is empty"},
		setRule + "--max-amps 0x10":                {operator.ExitUsage, "decimal"},
		setRule + "--max-amps 10 --circuit=":       {operator.ExitUsage, "--circuit"},
		setRule + "--max-amps -1":                  {operator.ExitRefused, `max_amps "-1"`},
		setRule + "--max-amps 1 --wait-timeout 1s": {operator.ExitUsage, "needs --wait"},
		runController + ":7420":                    {operator.ExitFailure, "set HOST_ADDRESS"},
		runController + "[::]:7420":                {operator.ExitFailure, "names no host"},
		runController + "controller-1:7420":        {operator.ExitFailure, "absent"},
		"topology isolate a":                       {operator.ExitRefused, "--confirm-disconnected"},
		"topology validate -f -":                   {operator.ExitRefused, "line 2"},
		"topology validate -f \x1b[2J":             {operator.ExitFailure, `\x1b[2J`},
		"status":                                   {operator.ExitUnavailable, "127.0.0.1:0"},
	} {
		var output bytes.Buffer
		root := newRootCommand()
		root.SetArgs(strings.Fields(commandLine))
		root.SetIn(strings.NewReader("depots:\n  - {id: north, colour: red}\n"))
		root.SetErr(&output)
		assert.Equal(t, expected.code, executeCommand(t.Context(), root), commandLine)
		assert.Contains(t, output.String(), expected.message, commandLine)
	}
}

func TestEveryCommandHasAnExample(t *testing.T) {
	visitCommands(newRootCommand(), func(command *cobra.Command) {
		if !strings.Contains(command.CommandPath(), "completion") {
			assert.Contains(t, command.Example, "ampgrant ", command.CommandPath())
		}
	})
}
