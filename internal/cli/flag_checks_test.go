package cli

import (
	"bytes"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/cli/operator"
)

// parseCommandLine executes a command that does nothing, and takes any number of arguments.
func parseCommandLine(t *testing.T, arguments ...string) (command *cobra.Command, exitCode int, output string) {
	root := newRootCommand()
	visitCommands(root, func(command *cobra.Command) {
		command.Args, command.PreRunE, command.RunE = cobra.ArbitraryArgs, nil, func(*cobra.Command, []string) error { return nil }
	})
	var buffer bytes.Buffer
	root.SetArgs(arguments)
	root.SetOut(&buffer)
	root.SetErr(&buffer)
	exitCode = executeCommand(t.Context(), root)
	command, _, err := root.Find(arguments)
	require.NoError(t, err)
	return command, exitCode, buffer.String()
}

// visitFlags passes each flag of each command to visit, with a function that parses values of it.
func visitFlags(t *testing.T, visit func(command *cobra.Command, flag *pflag.Flag, parse func(values ...string) (parsed, output string))) {
	visitCommands(newRootCommand(), func(command *cobra.Command) {
		command.LocalFlags().VisitAll(func(flag *pflag.Flag) {
			visit(command, flag, func(values ...string) (string, string) {
				arguments := strings.Fields(command.CommandPath())[1:]
				for _, value := range values {
					arguments = append(arguments, "--"+flag.Name+"="+value)
				}
				executed, _, output := parseCommandLine(t, arguments...)
				return executed.Flag(flag.Name).Value.String(), output
			})
		})
	})
}

func TestEveryFlagRefusesAnEmptyValue(t *testing.T) {
	var accepting []string
	visitFlags(t, func(command *cobra.Command, flag *pflag.Flag, parse func(...string) (string, string)) {
		if _, output := parse(""); !strings.Contains(output, "--"+flag.Name+" is empty") && !strings.Contains(output, `invalid argument ""`) {
			accepting = append(accepting, command.Name()+" --"+flag.Name)
		}
	})
	assert.ElementsMatch(t, []string{"set --reason", "init --controllers", "init --gateways", "init --apis"}, accepting)
}

func TestNoFlagDropsAValue(t *testing.T) {
	samples := [][]string{
		{"true", "false"}, {"11", "22"}, {"11s", "22s"}, {"+1h", "+2h"}, {"-1h", "-2h"}, {"key=a", "key=b"}, {"07:00-09:00", "17:00-20:00"}, {"native", "ocpp1.6"},
	}
	visitFlags(t, func(command *cobra.Command, flag *pflag.Flag, parse func(...string) (string, string)) {
		isOverridable := command.GroupID == nodeGroupTitle || slices.Contains([]string{"dev", "sim", "bench", "chaos", "verify"}, command.Name())
		if isOverridable || slices.Contains([]string{"api-url", "weekdays", "window"}, flag.Name) {
			return
		}
		index := slices.IndexFunc(samples, func(values []string) bool {
			_, output := parse(values...)
			return !strings.Contains(output, "invalid argument")
		})
		require.GreaterOrEqual(t, index, 0, "no sample is valid for --%s", flag.Name)
		if parsed, output := parse(samples[index]...); !strings.Contains(parsed, strings.Join(samples[index], ",")) {
			assert.Contains(t, output, "--"+flag.Name+" takes one value", command.CommandPath())
		}
	})
}

func TestEveryIntegerFlagIsDecimal(t *testing.T) {
	visitFlags(t, func(_ *cobra.Command, flag *pflag.Flag, parse func(...string) (string, string)) {
		if strings.Contains(flag.Value.Type(), "int") {
			for text, expected := range map[string]string{"0010": "10", "0009": "9", "000": "0"} {
				parsed, _ := parse(text)
				assert.Equal(t, expected, parsed, flag.Name)
			}
		}
	})
}

func TestOnlyAmbiguousArgumentsAreRefused(t *testing.T) {
	const setRule = "rule set cut --tier safety "
	for commandLine, expected := range map[string]int{
		setRule + "--labels feeder=a,feeder=b":          operator.ExitUsage,
		setRule + "--labels feeder=a --labels region=b": 0,
		setRule + "--weekdays mon --weekdays fri":       0,
		setRule + "--depot north --depot north":         0,
		"status --api-url a --api-url b":                0,
		"status --api-url ,":                            operator.ExitUsage,
		setRule + "--labels region=east\ntenant=acme":   operator.ExitUsage,
		"topology export --depot north\nsouth":          operator.ExitUsage,
		"rule audit ":                                   operator.ExitUsage,
	} {
		_, exitCode, output := parseCommandLine(t, strings.Split(commandLine, " ")...)
		assert.Equal(t, expected, exitCode, "%s: %s", commandLine, output)
	}
	_, _, output := parseCommandLine(t, "__complete", "rule", "set", "cut", "--depot", "north", "--tier", "")
	assert.Contains(t, output, "safety")
	_, _, output = parseCommandLine(t, "token", "create", "--help")
	assert.NotRegexp(t, `default (\[\]|0s)`, output)
}
