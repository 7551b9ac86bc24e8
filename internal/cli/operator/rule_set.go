package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net/http"
	"regexp"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// ruleWriteOptions are the flags that set and delete share.
type ruleWriteOptions struct {
	isDryRun, allowsLoosening, allowsRetargeting bool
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
	if change.needsReplaceFlag() && !o.allowsRetargeting {
		return client.WriteOptions{}, newExitError(ExitRefused, "nothing was saved: rule %q exists (%s), and this %s; to add a second rule, give it "+
			"another id; to replace this one, add --replace", change.ID, formatRule(change.Old), change.Retargeting)
	}
	return client.WriteOptions{IfVersion: &change.OldVersion, DryRun: o.isDryRun}, nil
}

func newRuleSetCommand() *cobra.Command {
	s := &session{rewritesDocuments: true}
	var rule client.Rule
	var options ruleWriteOptions
	command := &cobra.Command{
		Use:   "set RULE --tier TIER SCOPE EFFECT... [SCHEDULE]",
		Short: "Create or replace a rule",
		Long: `Create a rule, or replace all of it and print what it was. Replacing a rule with
one of another scope or tier needs --replace, or --loosen-safety for a safety rule.

SCOPE is --fleet, --labels, --depot, --depot with --circuit, or --charger.
EFFECT is --max-amps, --max-percent, --max-watts, --charger-max-amps, --priority or --floor-amps.
With --fleet or --labels these apply in each depot; --total-max-amps and --total-max-watts
cap the sum over the depots.
SCHEDULE is any of --daily, --weekdays, --start-time and --end-time.`,
		Example: `  ampgrant rule set hot-panel --tier safety --depot north --circuit panel-1 --max-amps 120 --wait
  ampgrant rule set day-tariff --tier utility --fleet --max-percent 40 --daily 06:00-22:00 --weekdays mon-fri --dry-run
  ampgrant rule set curtailment --tier utility --labels feeder=f7 --total-max-watts 500kW --wait
  ampgrant rule set early-bus --tier operator --charger north-001 --priority 10 --end-time +2h`,
		Args:              cobra.ExactArgs(1),
		ValidArgsFunction: s.completeIDs(listRuleIDs),
	}
	var times ruleTimeFlags
	s.addRuleFlags(command, &rule, &times)
	options.addFlags(command.Flags())
	command.Flags().BoolVar(&options.allowsRetargeting, "replace", false, "allow this to replace a rule that has another scope or tier")
	s.addWaitFlags(command)
	command.MarkFlagsMutuallyExclusive("wait", "dry-run")
	return s.bindCommand(command, func(ctx context.Context, arguments []string) error {
		if err := s.resolveRuleTimes(ctx, &rule, &times); err != nil {
			return err
		}
		return s.setRule(ctx, arguments[0], rule, options)
	})
}

// setResult is the JSON output of 'rule set'.
type setResult struct {
	*client.WriteResult
	Replaced *client.RuleEntry `json:"replaced,omitempty"`
}

func (s *session) setRule(ctx context.Context, id string, rule client.Rule, options ruleWriteOptions) error {
	if err := invalid.Join(topology.ValidateID("id", id), rule.Validate()); err != nil {
		return err
	}
	stored, err := s.api.GetRule(ctx, id)
	if err != nil && !client.HasStatus(err, http.StatusNotFound) {
		return err
	}
	changes := []ruleChange{newRuleChange(id, stored, &rule)}
	s.markDisplacements(ctx, changes)
	writeOptions, err := options.authorizeChange(changes[0])
	if err != nil {
		return err
	}
	writeOptions.WaitTimeout = s.getWaitTimeout()
	startTime := time.Now()
	result, err := s.api.PutRule(ctx, id, rule, writeOptions)
	if err != nil {
		return err
	}
	status := &client.RuleStatus{
		ID: id, Version: result.Version, Status: result.Status, PendingDepots: result.PendingDepots, Secured: result.Secured, BaseLoadExcesses: result.BaseLoadExcesses,
	}
	if status, err = s.continueWait(ctx, status, startTime); err != nil {
		return err
	}
	result.Status, result.PendingDepots, result.Secured, result.BaseLoadExcesses = status.Status, status.PendingDepots, status.Secured, status.BaseLoadExcesses
	if changes[0].DisplacesOld {
		printNotices(s.command, "the "+string(stored.Tier)+" rule with this id stays in force under an id that ends with .displaced-NUMBER")
		stored = nil
	}
	err = s.printResult(setResult{result, stored}, func(r *report) {
		if stored != nil && result.DryRun {
			r.addLine("Would replace version %d: %s.", stored.Version, formatRule(&stored.Rule))
		} else if stored != nil {
			r.addLine("Replaced version %d: %s.", stored.Version, formatRule(&stored.Rule))
		}
		r.addRuleWriteResult(result)
		r.addSecured(status)
		r.addEachDepotNote(&rule)
	})
	return cmp.Or(err, s.checkWaitResult(status))
}

func (s *session) addRuleFlags(command *cobra.Command, rule *client.Rule, times *ruleTimeFlags) {
	flags := command.Flags()
	flags.SortFlags = false
	addTierFlag(command, &rule.Tier, "`tier` of the rule: safety, utility or operator")
	cobra.CheckErr(command.MarkFlagRequired("tier"))
	flags.BoolVar(&rule.Scope.Fleet, "fleet", false, "apply in each depot")
	flags.StringToStringVar(&rule.Scope.Labels, "labels", nil, "apply in each depot that has all these `key=value` labels")
	flags.Func("depot", "apply in the depot with this `id`", newIDSetter(&rule.Scope.Depot))
	flags.Func("circuit", "apply to the circuit of --depot with this `id`", newIDSetter(&rule.Scope.Circuit))
	flags.Func("charger", "apply to the charger with this `id`", newChargerIDSetter(&rule.Scope.Charger))
	addEffectFlag(command, &rule.MaxAmps, document.RoundDown, "max-amps", "cap the sum in the scope at these `amps` on each phase")
	addEffectFlag(command, &rule.MaxPercent, document.RoundDown, "max-percent", "cap the sum in the scope at this `percentage` of the rating")
	addEffectFlag(command, &rule.MaxWatts, document.RoundDown, "max-watts", "cap the sum in the scope at this `power` over three phases, in watts or such as 500kW")
	addEffectFlag(command, &rule.TotalMaxAmps, document.RoundDown, "total-max-amps", "cap the sum over all depots of --fleet or --labels at these `amps`")
	addEffectFlag(command, &rule.TotalMaxWatts, document.RoundDown, "total-max-watts", "cap the sum over all depots of --fleet or --labels at this `power`")
	addEffectFlag(command, &rule.ChargerMaxAmps, document.RoundDown, "charger-max-amps", "cap each charger at these `amps`")
	addEffectFlag(command, &rule.Priority, document.RoundNever, "priority", "`priority` from -100 to 100; the highest is served first")
	addEffectFlag(command, &rule.FloorAmps, document.RoundDown, "floor-amps", "give each charger these `amps` before any is filled")
	times.start.addTo(command, "start-time", "start at this `time`, such as 22:00 or \"2027-03-01 22:00\" in the depot's zone, one with a UTC offset, or +30m")
	times.end.addTo(command, "end-time", "end at this `time`, written as for --start-time")
	addDailyFlags(flags, rule)
	flags.StringVar(&rule.Reason, "reason", "", "`text` for the audit trail")
	cobra.CheckErr(flags.SetAnnotation("reason", AllowsEmptyAnnotation, nil))
	setFlagCompletion(command, "depot", s.completeIDs(listDepotIDs))
	setFlagCompletion(command, "charger", s.completeIDs(listChargerIDs))
}

func newChargerIDSetter(target *string) func(string) error {
	return func(text string) error {
		*target = text
		return topology.ValidateChargerID("id", text)
	}
}

// newIDSetter refuses an empty id, which as a circuit would widen the scope to the depot.
func newIDSetter(target *string) func(string) error {
	return func(text string) error {
		*target = text
		return topology.ValidateID("id", text)
	}
}

// addEffectFlag parses as a file does, unlike pflag's integers, which read 032 as 26.
func addEffectFlag(command *cobra.Command, target **int32, rounding document.Rounding, name, usage string) {
	command.Flags().Func(name, usage, func(text string) error {
		if watts, isPower, err := document.ParseWatts(text); isPower && strings.HasSuffix(name, "-watts") {
			// The rule's validation refuses the highest int32.
			*target = new(int32(min(watts, math.MaxInt32)))
			return err
		} else if isPower {
			return errors.New("is a power, which needs --max-watts or --total-max-watts")
		}
		value, notice, err := document.ParseInteger(text, 32, rounding)
		if notice != "" {
			printNotices(command, fmt.Sprintf("--%s %s: %s", name, text, notice))
		}
		*target = new(int32(value))
		return err
	})
}

// printNotices uses standard error, so that JSON output stays valid.
func printNotices(command *cobra.Command, notices ...string) {
	for _, notice := range notices {
		command.PrintErrln("ampgrant: note:", EscapeText(notice))
	}
}

var timeRangeSeparator = regexp.MustCompile(`[-–—]| to `)

func addDailyFlags(flags *pflag.FlagSet, rule *client.Rule) {
	// --weekdays alone means whole days.
	daily := &client.DailyWindow{Start: "00:00", End: "24:00"}
	flags.Func("daily", "apply during `HH:MM-HH:MM` in each depot's time zone", func(text string) error {
		times := timeRangeSeparator.Split(text, -1)
		if len(times) != 2 {
			return errors.New("must have the form HH:MM-HH:MM")
		}
		daily.Start, daily.End, rule.Daily = times[0], times[1], daily
		return nil
	})
	flags.Func("weekdays", "`days` on which --daily starts, such as mon-fri or sat,sun; without it, whole days", func(text string) error {
		daily.Weekdays, rule.Daily = append(daily.Weekdays, strings.Split(text, ",")...), daily
		return nil
	})
	cobra.CheckErr(flags.SetAnnotation("weekdays", RepeatableAnnotation, nil))
}

// ruleTimeFlags are --start-time and --end-time.
type ruleTimeFlags struct {
	start, end timeFlag
}

// resolveRuleTimes sets the rule's times. It prints each local one, since 22:00 may be today or tomorrow.
func (s *session) resolveRuleTimes(ctx context.Context, rule *client.Rule, flags *ruleTimeFlags) error {
	location, err := s.findFlagLocation(ctx, rule.Scope, &flags.start, &flags.end)
	if err != nil {
		return err
	}
	now := time.Now()
	if rule.StartTime, err = flags.start.resolveUnambiguously(now, location); err != nil {
		return err
	}
	// With --start-time 22:00, --end-time 06:00 is the morning after that.
	if rule.StartTime != nil && flags.end.typed != nil && !flags.end.typed.HasDate() && rule.StartTime.After(now) {
		now = *rule.StartTime
	}
	rule.EndTime, err = flags.end.resolveUnambiguously(now, location)
	return err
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
