package simulation

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

// injectFaultsAroundBoundary fills the site with vehicles, and aims a few faults at the start of a binding cap or
// at the end of the readings. Random schedules rarely have all three: a tight cap, its boundary, and a fault that lasts across it.
func (w *world) injectFaultsAroundBoundary() {
	for _, d := range w.devices {
		d.setPlugged(w.drawBool(0.8))
	}
	w.runUntil(w.now + w.drawDuration(2*time.Second, 8*time.Second))
	delay, capAmps := drawOne(w.scheduler, w.drawDuration(4*time.Second, 25*time.Second), w.drawDuration(25*time.Second, 70*time.Second)), w.drawBindingAmps()
	endsReadings := w.HasMeters && w.drawBool(0.75)
	if endsReadings {
		delay = maxReadingAge + w.drawDuration(0, 5*time.Second)
	}
	boundaryAt := w.now + delay
	end := boundaryAt + drawOne(w.scheduler, 3*time.Second, 3*time.Second, 35*time.Second)
	if endsReadings {
		for index, m := range w.meters {
			if index == 0 || w.drawBool(0.5) {
				w.schedule(boundaryAt-maxReadingAge, nil, func() { m.stoppedUntil = end })
			}
		}
	} else if w.drawBool(0.8) {
		w.saveBindingCap("boundary", capAmps, delay)
	}
	faults := w.listBoundaryFaults(capAmps, boundaryAt)
	for remainingCount := 3 + w.random.IntN(8); remainingCount > 0 && w.oracle.violation == nil; remainingCount-- {
		evenGap := 2 * max(boundaryAt-w.now, time.Second) / time.Duration(remainingCount+1)
		w.runUntil(min(w.now+drawOne(w.scheduler, w.drawLogDuration(time.Millisecond, time.Second), w.drawDuration(0, evenGap)), end))
		w.performAction(drawOne(w.scheduler, faults...), drawOne(w.scheduler, end, end, w.drawDuration(w.now, end)))
	}
	w.runUntil(end)
}

// listBoundaryFaults repeats an action to make it more frequent. Each schedule gets only some of the optional ones.
func (w *world) listBoundaryFaults(capAmps int32, boundaryAt time.Duration) (faults []action) {
	optional := []action{
		{"take over", 2, newAdminAction((*world).forceTakeover)},
		{"change binding cap", 3, func(w *world, _ time.Duration) {
			w.saveBindingCap("binding", w.drawBindingAmps()+drawOne[int32](w.scheduler, 0, 16), 0)
		}},
		{"schedule earlier cap", 1, func(w *world, _ time.Duration) {
			w.saveBindingCap("earlier", w.random.Int32N(capAmps+1), w.drawDuration(time.Second, max(boundaryAt-w.now, 2*time.Second)))
		}},
		{"lower rating to the cap", 1, newAdminAction(func(w *world) {
			w.editTopology(func(edited *wiring) { edited.depots[0].Circuits[0].RatingAmps = max(capAmps-w.random.Int32N(4), 1) })
		})},
	}
	for _, a := range w.listActions() {
		if slices.Contains(boundaryActionNames, a.name) {
			optional = append(optional, action{a.name, 2, a.perform})
		}
	}
	enabled := slices.DeleteFunc(optional, func(action) bool { return w.drawBool(0.6) })
	for _, a := range append(enabled, action{"cut charger off", 3, (*world).cutOffDevice}, action{"plug or unplug", 3, (*world).plugOrUnplug}) {
		faults = append(faults, slices.Repeat([]action{a}, a.weight)...)
	}
	return faults
}

var boundaryActionNames = []string{
	"reboot charger", "lose or delay depot writes", "freeze controller clock", "set store clock",
	"ignore limits", "change base load", "move demand between depots",
}

func (w *world) cutOffDevice(until time.Duration) {
	w.drawDevice().cutOff(until)
}

func (w *world) plugOrUnplug(time.Duration) {
	d := w.drawDevice()
	d.setPlugged(d.demand.MaxAmps == 0)
}

func (d *device) setPlugged(isPlugged bool) {
	demand := charger.Demand{SessionEnergyWh: d.demand.SessionEnergyWh}
	if isPlugged {
		demand.MaxAmps = 32
	}
	d.setDemand(demand)
}

// drawBindingAmps returns a cap below what the native chargers draw now.
func (w *world) drawBindingAmps() int32 {
	var drawAmps, baseLoadAmps int32
	for _, d := range w.devices {
		drawAmps += d.commandAmps
	}
	for index := range w.site.depots {
		if index == 0 || w.HasTotals {
			baseLoadAmps += w.drawBaseLoadAllowance(index, 0)
		}
	}
	return baseLoadAmps + w.random.Int32N(drawAmps+1)
}

// saveBindingCap saves a fleet cap or a total. It is scheduled unless delay is 0.
func (w *world) saveBindingCap(id string, amps int32, delay time.Duration) {
	rule := &wire.Rule{Id: id, Tier: "utility", Scope: &wire.Scope{Fleet: true}, MaxAmps: &amps}
	if w.HasTotals {
		rule.MaxAmps, rule.TotalMaxAmps = nil, &amps
	}
	if delay > 0 {
		rule.StartUnixMicros = new(w.store.readWallClock() + delay.Microseconds())
	}
	w.saveRule(rule)
}
