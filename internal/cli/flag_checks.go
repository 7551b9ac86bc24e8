package cli

import (
	"encoding/csv"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/veltra-depots/ampgrant/internal/cli/operator"
)

var (
	integerTypePattern = regexp.MustCompile(`^u?int\d*$`)
	// decimalPattern has groups for a minus sign and for the digits after any leading zeros.
	decimalPattern = regexp.MustCompile(`^(?:\+|(-))?0*(\d+)$`)
)

// checkedValue keeps the texts of a flag for checkArguments. Set cannot refuse a
// repetition itself, because shell completion parses each flag twice.
type checkedValue struct {
	pflag.Value
	texts []string
}

// Set makes integers decimal. pflag infers their base, and reads 010 as 8.
func (v *checkedValue) Set(text string) error {
	v.texts = append(v.texts, text)
	if integerTypePattern.MatchString(v.Type()) {
		groups := decimalPattern.FindStringSubmatch(text)
		if groups == nil {
			return errors.New("must be a decimal integer")
		}
		text = groups[1] + groups[2]
	}
	return v.Value.Set(text)
}

func wrapFlagValues(command *cobra.Command) {
	wrap := func(flag *pflag.Flag) {
		if _, isWrapped := flag.Value.(*checkedValue); isWrapped {
			return
		}
		flag.Value = &checkedValue{Value: flag.Value}
		// The help omits these zero values only for pflag's own types.
		if flag.DefValue == "[]" || flag.DefValue == "0s" {
			flag.DefValue = ""
		}
	}
	command.Flags().VisitAll(wrap)
	command.PersistentFlags().VisitAll(wrap)
}

// checkArguments refuses what would silently widen or drop a scope: an empty value, as
// from an unset shell variable, and a value that a later one would replace.
func checkArguments(command *cobra.Command, arguments []string) error {
	if command.DisableFlagParsing {
		return nil // It is the hidden command of shell completion.
	}
	var errs []error
	if index := slices.Index(arguments, ""); index >= 0 {
		errs = append(errs, fmt.Errorf("argument %d is empty", index+1))
	}
	command.Flags().Visit(func(flag *pflag.Flag) {
		if value, isChecked := flag.Value.(*checkedValue); isChecked {
			errs = append(errs, checkFlag(flag, value.texts, allowsOverrides(command)))
		}
	})
	return errors.Join(errs...)
}

// allowsOverrides is true for the commands that start processes and select no scope. Their last
// flag wins, so that a node's environment file can override the flags of its systemd unit.
func allowsOverrides(command *cobra.Command) bool {
	return command.GroupID == nodeGroupTitle || command.GroupID == testGroupTitle || command.Name() == "dev"
}

func checkFlag(flag *pflag.Flag, texts []string, allowsOverride bool) error {
	_, allowsEmpty := flag.Annotations[operator.AllowsEmptyAnnotation]
	_, isRepeatable := flag.Annotations[operator.RepeatableAnnotation]
	switch {
	case !allowsEmpty && slices.ContainsFunc(texts, func(text string) bool { return strings.Trim(text, ", \t\r\n") == "" }):
		return fmt.Errorf("--%s is empty; give it a value, or omit it", flag.Name)
	case (flag.Value.Type() == "stringSlice" || flag.Value.Type() == "stringToString") && slices.ContainsFunc(texts, hasSeveralLines):
		return fmt.Errorf("--%s has a line break; separate its values with commas", flag.Name)
	case isRepeatable || allowsOverride || flag.Value.Type() == "stringSlice" || flag.Value.Type() == "stringArray":
		return nil
	case flag.Value.Type() == "stringToString":
		return checkPairs(flag.Name, texts)
	case slices.Min(texts) != slices.Max(texts):
		return fmt.Errorf("--%s takes one value, but was given %q", flag.Name, texts)
	}
	return nil
}

// hasSeveralLines matters because pflag reads only the first CSV record of a list.
func hasSeveralLines(text string) bool {
	return strings.ContainsAny(strings.TrimSpace(text), "\r\n")
}

// checkPairs splits the texts of a key=value flag as pflag does, which has accepted them.
func checkPairs(flagName string, texts []string) error {
	values := map[string]string{}
	for _, text := range texts {
		pairs := []string{strings.Trim(text, `"`)}
		if strings.Count(text, "=") > 1 {
			pairs, _ = csv.NewReader(strings.NewReader(text)).Read()
		}
		for _, pair := range pairs {
			key, value, _ := strings.Cut(pair, "=")
			if earlier, exists := values[key]; exists && earlier != value {
				return fmt.Errorf("--%s takes one value for the key %q, but was given %q", flagName, key, []string{earlier, value})
			}
			values[key] = value
		}
	}
	return nil
}
