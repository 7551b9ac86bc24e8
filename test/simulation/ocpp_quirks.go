package simulation

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
)

// A charger that breaks its assumptions exceeds its limit until that is noticed, so the oracle of
// the other schedules does not apply. These check what the vehicles of two stations draw under one cap.

// quirkCapAmps has room for one hardware maximum and a limited neighbour.
const quirkCapAmps int32 = 24

// quirkCase describes two stations.
type quirkCase struct {
	name          string
	first, second []ocppcharger.Quirk
	// isLate is set if the cap may be exceeded until the faults have ended: from the call of during, or else from their start.
	isLate bool
	// These change the first station before the faults, amid them, and once all has settled. Each may be nil.
	before, during, after func(*station)
}

func listQuirks(quirks ...ocppcharger.Quirk) []ocppcharger.Quirk {
	return quirks
}

var quirkCases = []quirkCase{
	{name: "one stack level", first: listQuirks(ocppcharger.SingleStackLevel), second: listQuirks(ocppcharger.SingleStackLevel)},
	{name: "no setup", first: listQuirks(ocppcharger.MalformedSettings), second: listQuirks(ocppcharger.LacksMaximumProfile)},
	{name: "no limit", first: listQuirks(ocppcharger.AcceptsNoProfile), second: listQuirks(ocppcharger.AcceptsNoProfile), isLate: true},
	{
		name: "no limit beside one stack level", second: listQuirks(ocppcharger.SingleStackLevel), isLate: true,
		during: func(s *station) {
			s.charger.Quirks = listQuirks(ocppcharger.AcceptsNoProfile, ocppcharger.VolatileProfiles)
			s.updateFirmware()
		},
	},
	{name: "undeclared connector", first: listQuirks(ocppcharger.ExtraConnector, ocppcharger.LacksTrigger)},
	{name: "new firmware", isLate: true, during: (*station).updateFirmware, after: (*station).liftLimit},
	{name: "lost profiles", first: listQuirks(ocppcharger.VolatileProfiles), before: func(s *station) { s.reboot(0) }},
	{name: "no reading", first: listQuirks(ocppcharger.IgnoresScheduleCall), second: listQuirks(ocppcharger.IgnoresScheduleCall)},
	{
		name: "hidden clock error", first: listQuirks(ocppcharger.ShortScheduleError, ocppcharger.StuckClock),
		before: func(s *station) { s.charger.StepClock(-100 * time.Second) },
	},
	{
		name: "hidden clock error in an outage", first: listQuirks(ocppcharger.ShortScheduleError, ocppcharger.StuckClock),
		// The outage begins before the wrong timestamps of its samples cost the station its trust.
		after: func(s *station) {
			end := s.now + 2*time.Minute
			s.charger.StepClock(-100 * time.Second)
			s.cutOff(s.now+20*time.Second, end)
			s.runUntil(end)
		},
	},
}

// These actions change the cap, make chargers fail in a second way, or lose what the store knew.
var nonQuirkActionNames = []string{"change rule", "schedule rule", "change rating", "take or restore backup", "refuse profiles", "add spare OCPP device"}

func (s *station) updateFirmware() {
	s.charger.Config.FirmwareVersion = "2.0"
	s.reboot(0)
}

// liftLimit is what untested firmware may do at any time.
func (s *station) liftLimit() {
	s.charger.AddForeignProfile(1, 9, s.getMaximumPurpose(), 1e6)
}

func (w *world) runQuirkSchedule() {
	selected, first := drawOne(w.scheduler, quirkCases...), w.stations[0]
	w.statistics.ActionCounts[selected.name]++
	w.logf(label("schedule"), "%s", selected.name)
	change := func(apply func(*station)) {
		if apply != nil {
			apply(first)
			first.step()
		}
	}
	first.charger.Quirks, w.stations[1].charger.Quirks = selected.first, selected.second
	w.saveRule(&wire.Rule{Id: "quirks", Tier: "safety", Scope: &wire.Scope{Fleet: true}, MaxAmps: new(quirkCapAmps)})
	for _, d := range w.devices {
		w.saveRule(&wire.Rule{Id: d.slot.id, Tier: "safety", Scope: &wire.Scope{Charger: d.slot.id}, MaxAmps: new(int32(0))})
	}
	w.settleQuirks()
	change(selected.before)
	w.settleQuirks()

	w.mustKeepQuirkCap = true
	w.oracle.checkQuirkDraw()
	w.mustKeepQuirkCap = !selected.isLate || selected.during != nil
	end := w.now + drawOne(w.scheduler, 20*time.Second, 90*time.Second, 180*time.Second)
	w.schedule(w.drawDuration(w.now, end), nil, func() {
		w.mustKeepQuirkCap = !selected.isLate
		change(selected.during)
	})
	w.injectFaults(end)
	w.endFaults()
	w.settleQuirks()

	w.mustKeepQuirkCap = true
	change(selected.after)
	w.runUntil(w.now + steadyDuration)
	// With lease overloads the base load often fills the cap, so that no vehicle may charge.
	if w.sumQuirkDraw() == 0 && !w.options.HasLeaseOverload {
		w.oracle.recordViolation(PropertyConvergence, "no vehicle charges in the case %q", selected.name)
	}
}

// settleQuirks plugs both vehicles in, and waits for as long as any schedule may take to converge.
func (w *world) settleQuirks() {
	for _, s := range w.stations {
		s.setDemand(ocppMaxAmps)
	}
	w.runUntil(w.now + w.getConvergenceTimeout())
}

func (w *world) sumQuirkDraw() (amps int32) {
	for _, s := range w.stations {
		amps += s.charger.GetDrawAmps()
	}
	return amps
}

func (o *oracle) checkQuirkDraw() {
	if amps := o.sumQuirkDraw(); o.mustKeepQuirkCap && amps > quirkCapAmps {
		o.recordViolation(PropertyCaps, "stations with the quirks %v and %v draw %d A under a cap of %d A", o.stations[0].charger.Quirks, o.stations[1].charger.Quirks, amps, quirkCapAmps)
	}
}

func removeNonQuirkActions(available []action) []action {
	return slices.DeleteFunc(available, func(a action) bool { return slices.Contains(nonQuirkActionNames, a.name) })
}
