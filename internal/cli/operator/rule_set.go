package operator

import (
	"cmp"
	"context"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// ruleWriteOptions are the flags that set and delete share.
type ruleWriteOptions struct {
	isDryRun, allowsLoosening bool
}

func (o *ruleWriteOptions) addFlags(flags *pflag.FlagSet) {
	flags.BoolVar(&o.isDryRun, "dry-run", false, "show the targets that would change, and save nothing")
	flags.BoolVar(&o.allowsLoosening, "loosen-safety", false, "allow this to loosen or delete a safety rule")
}

// authorizeChange returns options under which the write fails if the rule is no
// longer the one that change was computed from.
func (o *ruleWriteOptions) authorizeChange(change ruleChange) (client.WriteOptions, error) {
	if change.Loosening != "" && !o.allowsLoosening {
		return client.WriteOptions{}, newExitError(ExitRefused, "%q is a safety rule, and this %s; to confirm, add --loosen-safety", change.ID, change.Loosening)
	}
	return client.WriteOptions{IfVersion: &change.OldVersion, DryRun: o.isDryRun}, nil
}

func newRuleSetCommand() *cobra.Command {
	s := new(session)
	var rule client.Rule
	var options ruleWriteOptions
	command := &cobra.Command{
		Use:   "set RULE --tier TIER SCOPE EFFECT... [SCHEDULE]",
		Short: "Create or replace a rule",
		Long: `Create a rule, or replace all of it.

SCOPE is --fleet, --labels, --depot, --depot with --circuit, or --charger.
EFFECT is --max-amps, --max-percent, --charger-max-amps, --priority or --floor-amps.
SCHEDULE is --daily, or one or both of --start-time and --end-time.`,
		Example: `  ampgrant rule set hot-panel --tier safety --depot north --circuit panel-1 --max-amps 120 --wait
  ampgrant rule set day-tariff --tier utility --fleet --max-percent 40 --daily 06:00-22:00 --dry-run
  ampgrant rule set early-bus --tier operator --charger north-001 --priority 10 --end-time +2h`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: s.completeIDs(listRuleIDs),
	}
	s.addRuleFlags(command, &rule)
	options.addFlags(command.Flags())
	s.addWaitFlags(command)
	command.MarkFlagsMutuallyExclusive("wait", "dry-run")
	return s.bindCommand(command, func(ctx context.Context, arguments []string) error {
		return s.setRule(ctx, arguments[0], rule, options)
	})
}

func (s *session) setRule(ctx context.Context, id string, rule client.Rule, options ruleWriteOptions) error {
	if err := cmp.Or(topology.ValidateID("id", id), rule.Validate()); err != nil {
		return err
	}
	stored, err := s.api.GetRule(ctx, id)
	if err != nil && !client.HasStatus(err, http.StatusNotFound) {
		return err
	}
	writeOptions, err := options.authorizeChange(newRuleChange(id, stored, &rule))
	if err != nil {
		return err
	}
	writeOptions.WaitTimeout = s.getWaitTimeout()
	result, err := s.api.PutRule(ctx, id, rule, writeOptions)
	if err != nil {
		return err
	}
	return cmp.Or(s.printResult(result, func(r *report) { r.addRuleWriteResult(result) }), s.checkEnforced(id, result.Status))
}

func (s *session) addRuleFlags(command *cobra.Command, rule *client.Rule) {
	flags := command.Flags()
	flags.SortFlags = false
	addTierFlag(command, &rule.Tier, "`tier` of the rule: safety, utility or operator")
	cobra.CheckErr(command.MarkFlagRequired("tier"))
	flags.BoolVar(&rule.Scope.Fleet, "fleet", false, "apply in each depot")
	flags.StringToStringVar(&rule.Scope.Labels, "labels", nil, "apply in each depot that has all these `key=value` labels")
	flags.Func("depot", "apply in the depot with this `id`", newIDSetter(&rule.Scope.Depot))
	flags.Func("circuit", "apply to the circuit of --depot with this `id`", newIDSetter(&rule.Scope.Circuit))
	flags.Func("charger", "apply to the charger with this `id`", newIDSetter(&rule.Scope.Charger))
	flags.Func("max-amps", "cap the sum in the scope at these `amps` on each phase", newEffectSetter(&rule.MaxAmps))
	flags.Func("max-percent", "cap the sum in the scope at this `percentage` of the rating", newEffectSetter(&rule.MaxPercent))
	flags.Func("charger-max-amps", "cap each charger at these `amps`", newEffectSetter(&rule.ChargerMaxAmps))
	flags.Func("priority", "`priority` from -100 to 100; the highest is served first", newEffectSetter(&rule.Priority))
	flags.Func("floor-amps", "give each charger these `amps` before any is filled", newEffectSetter(&rule.FloorAmps))
	flags.Func("start-time", "start at this RFC 3339 `time`, or after a duration such as +30m", newTimeSetter(&rule.StartTime))
	flags.Func("end-time", "end at this RFC 3339 `time`, or after a duration such as +2h", newTimeSetter(&rule.EndTime))
	flags.Func("daily", "apply during `HH:MM-HH:MM` in each depot's time zone", func(text string) error {
		start, end, ok := strings.Cut(text, "-")
		if !ok {
			return errors.New("must have the form HH:MM-HH:MM")
		}
		rule.Daily = &client.DailyWindow{Start: start, End: end}
		return nil
	})
	setFlagCompletion(command, "depot", s.completeIDs(listDepotIDs))
	setFlagCompletion(command, "charger", s.completeIDs(listChargerIDs))
}

// newIDSetter refuses an empty id, which as a circuit would widen the scope to the depot.
func newIDSetter(target *string) func(string) error {
	return func(text string) error {
		*target = text
		return topology.ValidateID("id", text)
	}
}

// newEffectSetter parses base 10, unlike pflag's integers, which read 032 as 26.
func newEffectSetter(target **int32) func(string) error {
	return func(text string) error {
		value, err := strconv.ParseInt(text, 10, 32)
		if err != nil {
			return errors.New("must be a decimal 32-bit integer")
		}
		*target = new(int32(value))
		return nil
	}
}

func newTimeSetter(target **time.Time) func(string) error {
	return func(text string) error {
		if duration, err := time.ParseDuration(text); err == nil && strings.HasPrefix(text, "+") {
			*target = new(time.Now().Add(duration).Round(time.Second))
			return nil
		}
		instant, err := time.Parse(time.RFC3339, text)
		if err != nil {
			return errors.New("must be a time with an offset, such as 2027-03-01T22:00:00+01:00, or a duration such as +2h")
		}
		*target = &instant
		return nil
	}
}

func newRuleDeleteCommand() *cobra.Command {
	s := new(session)
	var options ruleWriteOptions
	command := &cobra.Command{
		Use:               "delete RULE",
		Short:             "Delete a rule",
		Example:           "  ampgrant rule delete early-bus\n  ampgrant rule delete hot-panel --loosen-safety",
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: s.completeIDs(listRuleIDs),
	}
	options.addFlags(command.Flags())
	return s.bindCommand(command, func(ctx context.Context, arguments []string) error {
		stored, err := s.api.GetRule(ctx, arguments[0])
		if err != nil {
			return err
		}
		writeOptions, err := options.authorizeChange(newRuleChange(stored.ID, stored, nil))
		if err != nil {
			return err
		}
		result, err := s.api.DeleteRule(ctx, stored.ID, writeOptions)
		if err != nil {
			return err
		}
		if result.DryRun {
			return s.printResult(result, func(r *report) { r.addRuleWriteResult(result) })
		}
		return s.printMessage(result, "Deleted rule %s at version %d.", stored.ID, result.Version)
	})
}
