package operator

import (
	"regexp"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// flagPattern does not match a negative number.
var flagPattern = regexp.MustCompile(`^-[^\d.]`)

// allowNegativeArguments lets a bound command take positional arguments such as -9.5, which pflag would
// parse as shorthand flags. The first positional argument must not be negative, and only long flags may have a value.
func allowNegativeArguments(command *cobra.Command) *cobra.Command {
	// Cobra then parses only the flags before the first positional argument.
	command.Flags().SetInterspersed(false)
	validate, run := command.Args, command.RunE
	var positionalArguments []string
	command.Args = func(command *cobra.Command, arguments []string) error {
		var flagArguments []string
		flagArguments, positionalArguments = splitArguments(command.Flags(), arguments)
		if err := command.Flags().Parse(flagArguments); err != nil {
			return err
		}
		if command.Flags().Changed("help") {
			return pflag.ErrHelp
		}
		return validate(command, positionalArguments)
	}
	command.RunE = func(command *cobra.Command, _ []string) error { return run(command, positionalArguments) }
	return command
}

// splitArguments returns the flags with their values, and the other arguments.
func splitArguments(flags *pflag.FlagSet, arguments []string) (flagArguments, positionalArguments []string) {
	expectsValue := false
	for index, argument := range arguments {
		switch {
		case expectsValue:
			flagArguments, expectsValue = append(flagArguments, argument), false
		case argument == "--":
			return flagArguments, append(positionalArguments, arguments[index+1:]...)
		case flagPattern.MatchString(argument):
			flag := flags.Lookup(strings.TrimPrefix(argument, "--"))
			flagArguments, expectsValue = append(flagArguments, argument), flag != nil && flag.NoOptDefVal == ""
		default:
			positionalArguments = append(positionalArguments, argument)
		}
	}
	return flagArguments, positionalArguments
}
