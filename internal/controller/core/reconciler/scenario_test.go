package reconciler_test

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
)

var rewritesScenarios = flag.Bool("rewrite", false, "replace the output in the scenario files")

// outputPrefix starts the lines of a scenario file that the commands produce.
const outputPrefix = "  > "

// TestScenarios runs the files in testdata. testdata/README.md lists the commands.
func TestScenarios(t *testing.T) {
	paths, err := filepath.Glob("testdata/*.txt")
	require.NoError(t, err)
	require.NotEmpty(t, paths)
	for _, path := range paths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			expected, err := os.ReadFile(path)
			require.NoError(t, err)
			runScenario := func(hasFleetScope bool) string {
				s := &scenario{t: t, hasFleetScope: hasFleetScope}
				for line := range strings.Lines(string(expected)) {
					s.runLine(line)
				}
				return s.output.String()
			}
			if *rewritesScenarios {
				require.NoError(t, os.WriteFile(path, []byte(runScenario(false)), 0o600))
				return
			}
			require.Equal(t, string(expected), runScenario(false))
			require.Equal(t, string(expected), runScenario(true), "with caps that all depots share")
		})
	}
}

type scenario struct {
	*fixture
	t             *testing.T
	output        strings.Builder
	hasFleetScope bool
}

// command is one line: a name, plain arguments, and options of the form key=value.
type command struct {
	name      string
	arguments []string
	options   map[string]string
}

func (s *scenario) runLine(line string) {
	if strings.HasPrefix(line, outputPrefix) {
		return
	}
	s.output.WriteString(line)
	fields := strings.Fields(line)
	if len(fields) == 0 || fields[0] == "#" {
		return
	}
	c := command{name: fields[0], options: map[string]string{}}
	for _, field := range fields[1:] {
		if key, value, isOption := strings.Cut(field, "="); isOption {
			c.options[key] = value
		} else {
			c.arguments = append(c.arguments, field)
		}
	}
	s.runCommand(c)
}

func (s *scenario) printf(format string, arguments ...any) {
	fmt.Fprintf(&s.output, outputPrefix+format+"\n", arguments...)
}

func (s *scenario) parseAmps(text string) int32 {
	amps, err := strconv.ParseInt(text, 10, 32)
	require.NoError(s.t, err)
	return int32(amps)
}

func (s *scenario) parseDuration(text string) time.Duration {
	duration, err := time.ParseDuration(cmp.Or(text, "0"))
	require.NoError(s.t, err)
	return duration
}

func (s *scenario) runCommand(c command) {
	switch c.name {
	case "fuse":
		s.fixture = newEmptyFixture(s.t, reconciler.DefaultConfig, s.parseAmps(c.arguments[0]))
		s.usesFleetRules = s.hasFleetScope
		s.depot.Circuits[0].MaxBaseLoadAmps = s.parseAmps(cmp.Or(c.options["base"], "0"))
	case "circuit":
		s.depot.Circuits = append(s.depot.Circuits, &wire.Circuit{
			Id: c.arguments[0], Parent: "main", RatingAmps: s.parseAmps(c.arguments[1]), MaxBaseLoadAmps: s.parseAmps(cmp.Or(c.options["base"], "0")),
		})
	case "chargers":
		s.addChargers(c)
	case "start":
		s.takeOver()
		s.run(2 * time.Second)
	case "takeover":
		s.takeOver()
	case "meter":
		s.runMeter(c)
	case "restart":
		s.timeline, s.isOwnerDead = meter.Timeline{}, false
		s.takeOver()
	case "kill-owner":
		s.isOwnerDead = true
	case "rating":
		s.depot.Circuits[0].RatingAmps = s.parseAmps(c.arguments[0])
		s.putTopology()
	case "jump":
		s.storeClockError += s.parseDuration(c.arguments[0])
	case "stall":
		s.stallDuration += s.parseDuration(c.arguments[0])
	case "restore":
		s.restore()
	case "confirm":
		s.saveWrite(&wire.Write{Change: &wire.Write_ConfirmRecovery{ConfirmRecovery: true}})
	case "edit":
		s.putTopology()
	case "cap":
		s.putRule(s.parseCap(c))
	case "preview":
		s.printPreview(&wire.DepotPreview{PutRules: []*wire.Rule{s.parseCap(c)}})
	case "preview-delete":
		s.printPreview(&wire.DepotPreview{DeletedRuleIds: c.arguments})
	case "preview-meter":
		// The revision is that of a dry run which the meter's next reading has overtaken.
		amps := s.parseAmps(c.arguments[0])
		s.printPreview(&wire.DepotPreview{Reading: &wire.Reading{CircuitId: "main", Amps: []int32{amps, amps, amps}, Revision: 1}})
	case "delete":
		s.deleteRule(c.arguments[0])
	case "wait":
		s.wait(c)
	case "status":
		s.printStatus(c.arguments[0])
	case "history":
		s.printHistory(c.arguments[0])
	case "summary":
		summary := s.owner.Summarize(s.now)
		s.printf("%d of %d A, %d over cap, %d unsecured, %d stale high readings",
			summary.ExposureAmps, summary.CapAmps, summary.OverCapCount, summary.UnsecuredRuleCount, summary.StaleHighReadingCount)
	default:
		for _, id := range c.arguments {
			s.runChargerCommand(c, id, s.devices[id])
		}
	}
}

func (s *scenario) runChargerCommand(c command, id string, d *device) {
	switch c.name {
	case "plug":
		d.demand.MinAmps = s.parseAmps(cmp.Or(c.options["min"], "0"))
		s.setDemand(id, s.parseAmps(cmp.Or(c.options["max"], "32")))
	case "bounce":
		s.setDemand(id, 32-d.demand.MaxAmps)
	case "unplug":
		s.setDemand(id, 0)
	case "cut-off":
		d.dropsDownlink, d.dropsUplink = true, true
	case "cut-downlink":
		d.dropsDownlink = true
	case "cut-uplink":
		d.dropsUplink = true
	case "floor":
		s.putRule(&wire.Rule{Id: "floor-" + id, Tier: "operator", Scope: &wire.Scope{Charger: id}, FloorAmps: new(s.parseAmps(c.options["amps"]))})
	case "prefer":
		s.putRule(&wire.Rule{Id: "prefer-" + id, Tier: "operator", Scope: &wire.Scope{Charger: id}, Priority: new(int32(1))})
	case "reconnect":
		d.dropsDownlink, d.dropsUplink = false, false
		d.route.StreamID++
		s.perform(d, d.HandleConnect(s.readClock()))
	case "reboot":
		s.reboot(id)
	case "slow":
		d.applyDelay, d.linkDelay = s.parseDuration(c.options["apply"]), s.parseDuration(c.options["link"])
		d.SetApplyDelay(d.applyDelay)
	case "measure":
		d.SetMeasurement(s.parseAmps(c.options["amps"]))
	case "reset":
		s.saveWrite(&wire.Write{Change: &wire.Write_ResetChargerId{ResetChargerId: id}})
	case "explain":
		report := s.getReport(id)
		s.printf("%s: limit %d A, fallback %d A, exposure %d A, responsive %t, limited by %s%s", id, report.LimitAmps, report.FallbackAmps,
			report.ExposureAmps, report.Responsive, report.Constraint.Kind, formatRemarks(report))
	default:
		s.t.Fatalf("unknown command %q", c.name)
	}
}

func formatRemarks(report *wire.ChargerReport) (text string) {
	if constraint := report.Constraint; constraint.RuleId != "" {
		text += fmt.Sprintf(" %v", append([]string{constraint.RuleId}, constraint.EqualRuleIds...))
	}
	if report.RebootAmps != nil {
		text += fmt.Sprintf(", reboots at %d A", *report.RebootAmps)
	}
	if report.PendingIncrease != nil {
		text += ", waiting for " + report.PendingIncrease.WaitingFor
	}
	return text
}

func (s *scenario) runMeter(c command) {
	switch circuitID := cmp.Or(c.options["circuit"], "main"); c.arguments[0] {
	case "off":
		delete(s.meterAmps, circuitID)
	case "reset":
		s.saveWrite(&wire.Write{Change: &wire.Write_Reading{Reading: &wire.Reading{DepotId: "north", CircuitId: circuitID, IsStale: true}}})
	default:
		s.saveReading(circuitID, s.parseAmps(c.arguments[0]), s.parseAmps(c.arguments[1]), s.parseAmps(c.arguments[2]))
	}
}

func (s *scenario) addChargers(c command) {
	for _, id := range c.arguments {
		config := s.addCharger(id)
		config.Circuit = cmp.Or(c.options["circuit"], "main")
		config.FallbackAmps = s.parseAmps(cmp.Or(c.options["fallback"], "6"))
		config.SettleSeconds = int32(s.parseDuration(c.options["settle"]).Seconds())
		config.PhaseMask = uint32(s.parseAmps(cmp.Or(c.options["phase-mask"], "7")))
		config.MinPauseSeconds = int32(s.parseDuration(c.options["pause"]).Seconds())
		config.MinIncreaseIntervalSeconds = int32(s.parseDuration(c.options["interval"]).Seconds())
		s.devices[id].lacksSteps = c.options["steps"] == "no"
	}
}

func (s *scenario) parseCap(c command) *wire.Rule {
	rule := &wire.Rule{Id: c.arguments[0], Tier: c.arguments[1], Scope: &wire.Scope{Depot: "north"}, MaxAmps: new(s.parseAmps(c.arguments[2]))}
	switch rule.Scope.Circuit = c.options["circuit"]; {
	case c.options["each"] == "yes":
		rule.MaxAmps, rule.ChargerMaxAmps = nil, rule.MaxAmps
	case c.options["total"] == "yes":
		rule.MaxAmps, rule.TotalMaxAmps, rule.Scope = nil, rule.MaxAmps, &wire.Scope{Fleet: true}
	case c.options["charger"] != "":
		rule.Scope = &wire.Scope{Charger: c.options["charger"]}
	}
	if delay := s.parseDuration(c.options["in"]); delay > 0 {
		rule.StartUnixMicros = new(int64(s.readStoreClock().Add(delay)))
	}
	return rule
}

func (s *scenario) printPreview(change *wire.DepotPreview) {
	changes := s.owner.Snapshot(s.now).Preview(change, nil)
	if len(changes) == 0 {
		s.printf("no change")
	}
	for _, c := range changes {
		s.printf("%s: %d to %d A, paused first %t", c.ChargerId, c.OldTargetAmps, c.NewTargetAmps, c.IsPausedFirst)
	}
}

// wait prints the limits in force whenever they change. Long waits take coarse steps.
func (s *scenario) wait(c command) {
	duration, period := s.parseDuration(c.arguments[0]), s.parseDuration(c.options["every"])
	step := max(stepDuration, duration/100_000)
	limits := s.formatLimits()
	s.printf("%7v  %s", time.Duration(0), limits)
	for elapsed, repeatAt := step, period; elapsed <= duration; elapsed += step {
		if period > 0 && elapsed >= repeatAt {
			s.runCommand(command{name: c.arguments[1], arguments: c.arguments[2:]})
			repeatAt += period
		}
		s.advance(step)
		if next := s.formatLimits(); next != limits {
			limits = next
			s.printf("%7v  %s", elapsed.Round(max(stepDuration, duration/1000).Truncate(stepDuration)), limits)
		}
	}
}

func (s *scenario) formatLimits() string {
	var limits []string
	for _, id := range s.listIDs() {
		limits = append(limits, fmt.Sprintf("%s=%d", id, s.devices[id].GetLimit().ActiveAmps))
	}
	return strings.Join(limits, " ")
}

func (s *scenario) printStatus(ruleID string) {
	read := s.read(&wire.Read{Query: &wire.Read_RuleId{RuleId: ruleID}})
	status := s.owner.Snapshot(s.now).GetEnforcement(read.Rules[0])
	switch total := read.Total; {
	case status.Secured && (total == nil || total.IsSecured):
		s.printf("secured")
	case status.Scheduled:
		s.printf("not secured, unconfirmed: %v", status.UnconfirmedChargerIds)
	case status.Enforced && (total == nil || total.IsEnforced):
		s.printf("enforced")
	case total != nil:
		s.printf("blocked, holding %d A", total.Budgets[0].HeldAmps)
	default:
		s.printf("blocked by %d A", status.ExcessAmps)
	}
	for _, blocker := range status.Blockers {
		s.printf("%s holds %d A too much: %s", blocker.ChargerId, blocker.ExcessAmps, blocker.Reason)
	}
	if excess := status.BaseLoadExcess; excess != nil {
		s.printf("the base load alone is %d A (%s)", excess.BaseLoadAmps, excess.Source)
	}
}

// printHistory counts the time from the rule's first interval.
func (s *scenario) printHistory(ruleID string) {
	intervals := s.readHistory(ruleID)
	for _, interval := range intervals {
		text := "enforced"
		if interval.Gap != nil {
			text = "gap: " + interval.Gap.Cause.String()
		} else if excess := interval.Excess; excess != nil {
			text = fmt.Sprintf("exceeded by %d A", int64(excess.ExcessAmps)+excess.Total.GetExcess())
			if excess.BaseLoadAmps > 0 {
				text += fmt.Sprintf(", base load %d A (%s)", excess.BaseLoadAmps, excess.BaseLoadSource)
			}
			for _, charger := range excess.Chargers {
				text += fmt.Sprintf(", %s %s", charger.Id, charger.Reason)
			}
		}
		s.printf("%7v  %s", time.Duration(interval.Start-intervals[0].Start)*time.Microsecond, text)
	}
}
