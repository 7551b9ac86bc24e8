package simulation

import (
	"cmp"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// An edit schedule changes one charger's description while that charger is in a given state, and then
// takes away what its owner knew. The seed selects the combination, and draws the site, the caps and the times.

// editScheduleDuration outlasts the longest lease and reply timeout that a schedule can have.
const editScheduleDuration = longEditedLease + 35*time.Second

// editCase is one combination.
type editCase struct {
	kind            *editKind
	isOCPP          bool
	state, followUp *editStep
}

type editStep struct {
	name    string
	perform func(*world, *slot)
}

var chargerStates = []editStep{
	{"connected", func(*world, *slot) {}},
	{"cut off", (*world).cutOffSlot},
	{"draining", (*world).startDrain},
}

var followUps = []editStep{
	{"takeover", (*world).expireOwner},
	{"restore of an earlier backup", func(w *world, _ *slot) { w.restoreAndRepeatEdits() }},
	{"restore of a later backup", func(w *world, _ *slot) {
		w.takeBackup()
		w.runRandomInterval()
		w.restoreAndRepeatEdits()
	}},
	{"restore with intact logs", func(w *world, _ *slot) {
		w.takeBackup()
		w.restoreBackup()
		w.saveRandomCap(0.3)
		w.runRandomInterval()
		w.store.confirmRestore()
	}},
}

var (
	editCases = listEditCases(editKinds)
	// lateEditCases has a further kind, which would change the schedule of each pinned seed among editCases.
	lateEditCases = slices.Concat(editCases, listEditCases([]editKind{{name: "raise a base load", perform: (*world).raiseBaseLoad, needsMeters: true}}))
)

func listEditCases(kinds []editKind) (cases []editCase) {
	for kind := range kinds {
		for _, isOCPP := range []bool{false, true} {
			for state := range chargerStates {
				for followUp := range followUps {
					if kinds[kind].appliesTo(isOCPP) {
						cases = append(cases, editCase{kind: &kinds[kind], isOCPP: isOCPP, state: &chargerStates[state], followUp: &followUps[followUp]})
					}
				}
			}
		}
	}
	return cases
}

// savedEdit is a change of the topology or of a device, and the installation that the topology then describes.
type savedEdit struct {
	write  *wire.Write
	wiring wiring
}

// editedSite is the part of a world that only an edit schedule uses.
type editedSite struct {
	editCase editCase
	// steps names what the schedule has done so far.
	steps []string
	// savedEdits has the accepted changes of topology and devices, in order.
	savedEdits []savedEdit
	// hasLostEdits is set from a restore until the administrator has repeated those that the backup lacks.
	hasLostEdits bool
	// repeatedWiring is nil, or that of the latest edit that has been repeated.
	repeatedWiring *wiring
	// hasCorrection is set once an edit has shown that the topology did not match the installation.
	hasCorrection   bool
	hasSlowClock    bool
	hasRaisedSettle bool
	// misdescribedUntil is when every vehicle has followed the cuts from a time in which the store had lost its settle time.
	misdescribedUntil time.Duration
}

// drawEditFeatures selects the combination, and features that allow it.
func (w *world) drawEditFeatures() Features {
	cases := editCases
	if w.options.HasLateEdits {
		cases = lateEditCases
	}
	if name := w.options.EditKind; name != "" {
		cases = slices.DeleteFunc(slices.Clone(cases), func(other editCase) bool { return other.kind.name != name })
	}
	w.editCase = cases[w.options.Seed%uint64(len(cases))]
	return Features{
		HasEdits: true, HasOCPP: w.editCase.isOCPP || w.drawBool(0.2), HasMeters: w.editCase.kind.needsMeters || w.drawBool(0.2),
		HasTotals: w.drawBool(0.3), HasSecondPath: w.drawBool(0.3), HasOverdraw: w.editCase.kind.needsMeasurements,
	}
}

func (w *world) runEditSchedule() {
	selected, target := w.editCase, w.drawDevice().slot
	if selected.isOCPP {
		target = w.stations[0].slot
	}
	w.recordStep(cmp.Or(target.lastConfig.Protocol, "native"))
	w.plugAllVehicles()
	w.saveRandomCap(0.7)
	w.runUntil(w.now + w.drawDuration(time.Second, 40*time.Second))
	w.takeBackup()
	if w.HasMeters && w.drawBool(0.3) {
		w.stopMeter(w.now + w.drawFaultDuration())
	}
	w.recordStep(selected.state.name)
	selected.state.perform(w, target)
	w.runRandomInterval()
	if w.drawBool(0.3) {
		w.takeBackup()
	}
	if w.options.HasSites && w.drawBool(0.7) {
		w.cutUplink(w.now + w.drawLogDuration(time.Second, 5*time.Minute))
	}
	w.performEdit(selected.kind, target)
	w.runRandomInterval()
	if second := &editKinds[w.random.IntN(len(editKinds))]; w.drawBool(0.2) && second.appliesTo(selected.isOCPP) && !second.isFault {
		w.performEdit(second, target)
		w.runRandomInterval()
	}
	w.saveRandomCap(0.3)
	if w.drawBool(0.3) {
		w.cutOffSlot(drawOne(w.scheduler, w.site.slots...))
	}
	w.recordStep(selected.followUp.name)
	selected.followUp.perform(w, target)
	for end := w.now + editScheduleDuration; w.now < end && w.oracle.violation == nil; {
		w.runUntil(min(w.now+w.drawLogDuration(100*time.Millisecond, editScheduleDuration), end))
		w.changeLoad()
	}
}

func (w *world) recordStep(name string) {
	w.logf(label("schedule"), "%s", name)
	w.steps = append(w.steps, name)
}

func (w *world) performEdit(kind *editKind, target *slot) {
	w.recordStep(kind.name)
	editCount := len(w.savedEdits)
	if w.options.HasLateEdits {
		defer w.changeLoadUntil(w.holdAllUpdates(w.drawLogDuration(100*time.Millisecond, 20*time.Second)))
	}
	if kind.perform(w, target); len(w.savedEdits) > editCount || kind.isFault {
		w.statistics.ActionCounts[kind.name]++
	}
}

// runRandomInterval mostly ends within a round trip or a lease, and sometimes after one.
func (w *world) runRandomInterval() {
	w.runUntil(w.now + drawOne(w.scheduler, w.drawLogDuration(time.Millisecond, 5*time.Second), w.drawLogDuration(time.Second, 70*time.Second)))
}

// changeLoad offers the current that an owner takes for free to others, or asks whether a new cap holds.
func (w *world) changeLoad() {
	switch w.random.IntN(4) {
	case 0:
		w.drawDevice().setPlugged(w.drawBool(0.7))
	case 1:
		w.expireOwner(drawOne(w.scheduler, w.site.slots...))
	default:
		w.saveRandomCap(0.5)
	}
}

// saveRandomCap saves, with a probability, a cap or a total that is below the present exposures.
func (w *world) saveRandomCap(probability float64) {
	if !w.drawBool(probability) {
		return
	}
	id, amps, delay := drawOne(w.scheduler, "binding", "other-binding"), w.drawBindingAmps(), time.Duration(0)
	for _, s := range w.stations {
		amps += w.random.Int32N(s.observation.exposureAmps + 1)
	}
	if w.drawBool(0.2) && !w.hasSlowClock {
		id, delay = "scheduled", w.drawDuration(time.Second, 90*time.Second)
	}
	if rule := w.drawRule(); rule.MaxAmps != nil && w.drawBool(0.4) {
		w.saveRule(rule)
	} else {
		w.saveBindingCap(id, amps, delay)
	}
}

// cutOffSlot cuts off all devices of an id, often until the end of the schedule.
func (w *world) cutOffSlot(target *slot) {
	until := w.now + drawOne(w.scheduler, time.Hour, time.Hour, w.drawDuration(time.Second, 2*time.Minute))
	for _, d := range w.devices {
		if d.slot == target {
			d.cutOff(until)
		}
	}
	for _, s := range w.listStations(target) {
		switch w.logf(s, "is cut off until %v", until); w.random.IntN(4) {
		case 0:
			s.uplink = impairment{until: until, delayProbability: 1}
		case 1:
			s.downlink = impairment{until: until, delayProbability: 1}
		default:
			s.cutOff(w.now, until)
		}
	}
}

// startDrain cuts a charger off, so that the drain of the edit that follows lasts.
func (w *world) startDrain(target *slot) {
	w.cutOffSlot(target)
	w.runUntil(w.now + w.drawLogDuration(time.Millisecond, 10*time.Second))
	kinds := slices.DeleteFunc(slices.Clone(editKinds), func(kind editKind) bool { return !kind.startsDrain })
	kind := drawOne(w.scheduler, kinds...)
	w.recordStep(kind.name)
	kind.perform(w, target)
}

func (w *world) expireOwner(target *slot) {
	if target.owner != nil {
		w.deposeOwner(target.owner)
	}
}

// restoreAndRepeatEdits follows the documented steps: restore, repeat the lost changes of topology and devices, and confirm.
// The admin may also attest the depots, unless the restore has lost a fact that would make this false.
func (w *world) restoreAndRepeatEdits() {
	lostEdits := slices.Clone(w.savedEdits[w.backup.editCount:])
	w.hasLostEdits = len(lostEdits) > 0
	stepCount := len(w.steps)
	for index, m := range w.meters { // The load is still there, whether or not the backup has its reading.
		amps, maxAmps := m.getLatestRun().amps, w.site.depots[m.depotIndex].Circuits[m.circuitIndex].MaxBaseLoadAmps
		if amps != w.backup.readings[index] && slices.Max(amps[:]) > maxAmps {
			w.recordStep("lost high reading")
		}
		w.backup.readings[index] = amps
	}
	if w.restoreIncompleteBackup(); w.hasLostEdits && w.hasCorrection {
		w.oracle.withdrawAllReports()
	}
	for _, d := range w.listAllDevices() {
		if d.fault != nil && d.fault.isStored && !d.slot.record.GetIsOverdrawing() {
			w.recordStep("lost fault")
			d.fault.isStored = false
		}
		if wires, exists := w.backup.placements[d]; exists && wires != d.observation.placement {
			w.recordStep("lost rewiring")
		}
	}
	hasLostFact := len(w.steps) > stepCount
	for _, edit := range lostEdits {
		w.runRandomInterval()
		w.logf(label("admin"), "repeats a lost edit")
		if w.repeatedWiring = &edit.wiring; w.store.commitWrite(edit.write) == 0 && edit.write.GetTopology() != nil {
			panic("the store refused the repetition of an edit")
		}
	}
	if w.hasLostEdits {
		w.oracle.observeRepeatedEdits()
		w.hasLostEdits = false
		w.store.publishState()
		w.followUnsettledDrains()
	}
	w.saveRandomCap(0.3)
	w.runRandomInterval()
	if w.store.confirmTopology(); !hasLostFact && w.drawBool(0.5) {
		w.store.confirmRestore()
	}
}
