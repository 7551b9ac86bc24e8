package operator

import (
	"context"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

func newMeterCommand() *cobra.Command {
	return newGroupCommand("meter", "Report the load on a circuit that is not chargers", newMeterReportCommand(), newMeterBridgeCommand(), newMeterResetCommand())
}

// readingKind has the flags that say what a meter measures.
type readingKind struct {
	usesWatts, includesChargers bool
	powerFactorPercent          int32
}

func (k *readingKind) addFlags(flags *pflag.FlagSet, wattsUsage string) {
	flags.BoolVar(&k.usesWatts, "watts", false, wattsUsage)
	flags.BoolVar(&k.includesChargers, "includes-chargers", false, "the meter measures the circuit's chargers too")
	flags.Int32Var(&k.powerFactorPercent, "power-factor-percent", client.DefaultPowerFactorPercent, "lowest power factor of a load in watts, in `percent`")
}

func (k *readingKind) completeReading(flags *pflag.FlagSet, reading *client.Reading) {
	if reading.IncludesChargers = k.includesChargers; flags.Changed("power-factor-percent") {
		reading.PowerFactorPercent = &k.powerFactorPercent
	}
}

func newMeterReportCommand() *cobra.Command {
	s := new(session)
	var options client.WriteOptions
	var sequence int64
	var kind readingKind
	command := &cobra.Command{
		Use:   "report DEPOT CIRCUIT L1 L2 L3",
		Short: "Save a reading in amperes or watts, which is valid for about 10 s",
		Example: `  ampgrant meter report north transformer 120 95.5 101
  ampgrant meter report north transformer -9.5 -10.2 3   # an export, which needs max_export_amps
  ampgrant meter report north transformer 24kW 19.5kW 21kW --power-factor-percent 95
  ampgrant meter report north transformer 300 300 300 --dry-run`,
		Args: cobra.ExactArgs(5),
	}
	kind.addFlags(command.Flags(), "values without a unit are watts")
	command.Flags().Int64Var(&sequence, "sequence", 0, "rising `number` by which the server discards a delayed reading")
	command.Flags().BoolVar(&options.DryRun, "dry-run", false, "show the targets that would change, and save nothing")
	s.bindCommand(command, func(ctx context.Context, arguments []string) error {
		reading, err := parseReading(arguments[2:], kind.usesWatts)
		if err != nil {
			return err
		}
		kind.completeReading(command.Flags(), &reading)
		if command.Flags().Changed("sequence") {
			reading.Sequence = &sequence
		}
		result, err := s.api.PutBaseLoad(ctx, arguments[0], arguments[1], reading, options)
		if err != nil {
			return err
		}
		return s.printResult(result, func(r *report) { r.addRuleWriteResult(result) })
	})
	return allowNegativeArguments(command)
}

// parseReading takes one text for each phase. A text without a unit is in watts if usesWatts is set, and otherwise in amperes.
func parseReading(texts []string, usesWatts bool) (reading client.Reading, err error) {
	for index, text := range texts {
		magnitude, isExport := strings.CutPrefix(text, "-")
		watts, isPower, err := document.ParseWatts(magnitude)
		if err != nil {
			return reading, newExitError(ExitUsage, "L%d %q %v", index+1, text, err)
		}
		value := float64(watts)
		if !isPower {
			if value, err = strconv.ParseFloat(text, 64); err != nil || math.IsNaN(value) || math.IsInf(value, 0) {
				return reading, newExitError(ExitUsage, "L%d %q must be a number without a unit, such as 12.5, or a power such as 2.9kW", index+1, text)
			}
		} else if isExport {
			value = -value
		}
		if isPower || usesWatts {
			reading.Watts = append(reading.Watts, value)
		} else {
			reading.Amps = append(reading.Amps, value)
		}
	}
	if len(reading.Amps) > 0 && len(reading.Watts) > 0 {
		return reading, newExitError(ExitUsage, "%q mixes amperes and watts; give each phase a unit, or use --watts", texts)
	}
	return reading, nil
}

func newMeterResetCommand() *cobra.Command {
	s := new(session)
	var options client.WriteOptions
	command := &cobra.Command{
		Use:     "reset DEPOT CIRCUIT",
		Short:   "Forget a load that was measured above max_base_load_amps",
		Example: "  ampgrant meter reset north transformer --dry-run",
		Args:    cobra.ExactArgs(2),
	}
	command.Flags().BoolVar(&options.DryRun, "dry-run", false, "show the targets that would change, and save nothing")
	return s.bindCommand(command, func(ctx context.Context, arguments []string) error {
		result, err := s.api.ResetBaseLoad(ctx, arguments[0], arguments[1], options)
		if err != nil {
			return err
		}
		return s.printResult(result, func(r *report) { r.addRuleWriteResult(result) })
	})
}

// addBaseLoadExcesses keeps the status enforced from passing for compliance where no cut can meet the cap.
func (r *report) addBaseLoadExcesses(excesses []client.BaseLoadExcess) {
	sources := map[string]string{"reading": "measured", "stale": "last measured", "maximum": "assumed"}
	for _, excess := range excesses {
		capName := "the cap"
		if excess.IsBudget {
			capName = "its depot's budget"
		}
		r.addLine("The %s base load of %d A on %s/%s exceeds %s of %d A even without any charging.",
			sources[excess.Source], excess.BaseLoadAmps, excess.Depot, excess.Circuit, capName, excess.CapAmps)
	}
}

// addBaseLoads adds a table of the circuits that have a base load, if there are any.
func (r *report) addBaseLoads(circuits []client.CircuitStatus) {
	hasTable := false
	for _, circuit := range circuits {
		load := circuit.BaseLoad
		if load == nil {
			continue
		}
		if !hasTable {
			hasTable = true
			r.startTable("BASE LOAD ON", "L1", "L2", "L3", "MAXIMUM", "READING")
		}
		r.addRow(circuit.ID, formatAmps(load.Amps[0]), formatAmps(load.Amps[1]), formatAmps(load.Amps[2]), formatAmps(load.MaxAmps), formatReading(load))
	}
	for _, circuit := range circuits {
		if load := circuit.BaseLoad; load != nil && load.NetWatts != nil {
			r.addLine("The base load on %s measures %.1f kW. The table has the currents that count against its limits.", circuit.ID, float64(*load.NetWatts)/1000)
		}
		if load := circuit.BaseLoad; load != nil && load.ObservedMaxAmps > 0 {
			r.addLine("The base load on %s has reached %d A. That counts as its maximum until ampgrant meter reset; if it can recur, raise max_base_load_amps.",
				circuit.ID, load.ObservedMaxAmps)
		}
		if load := circuit.BaseLoad; load != nil && load.OverloadBoundAmps != nil {
			r.addLine("max_overload_percent binds on %s: its chargers get %d A, although the readings leave more.", circuit.ID, *load.OverloadBoundAmps)
		}
	}
}

func formatReading(load *client.BaseLoad) string {
	switch {
	case load.Source == "reading":
		return fmt.Sprintf("%d s old", load.AgeMS/1000)
	case load.AboveMax && load.ObservedMaxAmps == 0:
		return fmt.Sprintf("stale, %d s old, and counts until a new one or ampgrant meter reset", load.AgeMS/1000)
	case load.Source == "stale":
		return fmt.Sprintf("stale, %d s old", load.AgeMS/1000)
	default:
		return "none"
	}
}
