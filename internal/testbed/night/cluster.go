package night

import (
	"errors"
	"fmt"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/delivery"
	"github.com/veltra-depots/ampgrant/internal/controller/core/meter"
	"github.com/veltra-depots/ampgrant/internal/controller/core/policy"
	"github.com/veltra-depots/ampgrant/internal/controller/core/reconciler"
	"github.com/veltra-depots/ampgrant/internal/controller/core/roster"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/pkg/charger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// roundDuration is the time that each exchange of messages takes.
	roundDuration = 2 * time.Millisecond
	// maxRoundCount bounds the exchanges that one event may cause.
	maxRoundCount = 200
	adminTokenID  = "admin"
)

// cluster runs the store's state machine, one depot's reconciler with its planner, and the reference
// chargers on a simulated clock. It loses only the messages of what is cut off.
type cluster struct {
	startTime time.Time
	now       unit.Instant
	store     *state.State
	owner     *reconciler.Reconciler
	ownerID   state.ControllerID
	depot     *wire.Depot
	wide      *policy.WideRules
	timeline  meter.Timeline
	planner   roster.Planner
	devices   []*device
	byID      map[string]*device
	// planDurations has the wall time of each plan.
	planDurations []time.Duration
	// With hasSite, the owner is a site node. isCutOff then separates it from the store, and otherwise from the chargers.
	hasSite, isCutOff bool
}

type device struct {
	*charger.Charger
	handle reconciler.Handle
	route  delivery.Route
	// isCutOff drops the messages in both directions.
	isCutOff bool
	// deadline is when Advance is due.
	deadline int64
	// measuredAmps, unless it is nil, goes with the next Status.
	measuredAmps *int32
	// fallbackAmps is the fallback in the charger's flash, which has changed writeCount times.
	fallbackAmps           int32
	writeCount, raiseCount int
}

func newCluster(startTime time.Time, depot *wire.Depot) (*cluster, error) {
	c := &cluster{
		startTime: startTime, store: state.New([]*wire.Token{{Id: adminTokenID, Role: token.RoleAdmin}}), byID: map[string]*device{},
		ownerID: state.ControllerID{Name: "owner"}, depot: depot, hasSite: depot.HasSite,
	}
	if err := c.saveWrite(&wire.Write{Change: &wire.Write_Topology{Topology: &wire.TopologyChange{PutDepots: []*wire.Depot{depot}}}}); err != nil {
		return nil, err
	}
	for _, config := range depot.Chargers {
		d := &device{Charger: charger.Boot(charger.Persistent{})}
		c.devices, c.byID[config.Id] = append(c.devices, d), d
	}
	return c, c.startOwner()
}

// startOwner replaces any earlier owner with one that has only the stored state, and connects the chargers to it.
func (c *cluster) startOwner() error {
	c.owner, c.wide, c.timeline = nil, nil, meter.Timeline{}
	c.ownerID.Incarnation++
	register := &wire.ControllerCommand{Action: wire.ControllerCommand_ACTION_REGISTER, Name: c.ownerID.Name, Incarnation: c.ownerID.Incarnation}
	if c.hasSite {
		register.Site = &wire.Site{DepotId: c.depot.Id, LockId: []byte(c.ownerID.Name)}
	}
	if _, err := c.commitEntry(&wire.Entry{ControllerCommands: []*wire.ControllerCommand{register}}); err != nil {
		return err
	}
	if c.owner == nil {
		return errors.New("the store has assigned the depot to no controller")
	}
	for index, config := range c.depot.Chargers {
		d := c.devices[index]
		if d.isCutOff {
			continue
		}
		var err error
		if d.handle, err = c.owner.Attach(config.Id, []byte(config.Id)); err != nil {
			return fmt.Errorf("charger %q: %w", config.Id, err)
		}
		d.route.ConnectionID = uint64(index + 1)
		c.owner.HandleHello(d.handle, charger.NewHello(config.Id, false).Capabilities)
		c.performActions(d, d.HandleConnect(c.readChargerClock()))
	}
	return nil
}

// readChargerClock starts at 1, since 0 means an unknown time in a Status.
func (c *cluster) readChargerClock() int64 {
	return time.Duration(c.now).Microseconds() + 1
}

func (c *cluster) readStoreClock() int64 {
	return c.startTime.Add(time.Duration(c.now)).UnixMicro()
}

func (c *cluster) saveWrite(write *wire.Write) error {
	if c.isCutOff {
		return nil
	}
	write.TokenId = adminTokenID
	prepared, refusal := state.PrepareWrite(write)
	if refusal == nil {
		effects, err := c.commitEntry(&wire.Entry{Writes: []*wire.ClientWrite{prepared}})
		if err != nil {
			return err
		}
		refusal = effects.Results[0].Refusal
	}
	if refusal != nil {
		return fmt.Errorf("the store refused a write: %s", refusal.Message)
	}
	return nil
}

// commitEntry gives the owner its update at once.
func (c *cluster) commitEntry(entry *wire.Entry) (*state.Effects, error) {
	entry.FormatVersion, entry.UnixMicros = state.FormatVersion, c.readStoreClock()
	effects, err := c.store.Apply(entry)
	if err != nil {
		return nil, err
	}
	if update := effects.GetSessionUpdate(c.ownerID); update != nil {
		c.wide = c.wide.ApplySession(update, func(change *wire.DepotUpdate, wide *policy.WideRules) {
			if c.owner == nil {
				c.owner = reconciler.New(reconciler.DefaultConfig, c.now, change, wide)
			} else {
				c.owner.HandleUpdate(c.now, change, wide)
			}
			c.owner.HandleReadings(c.now, c.timeline.DateReadings(change.Readings))
		})
	}
	return effects, nil
}

func (c *cluster) confirmOwner() error {
	if c.isCutOff {
		return nil
	}
	if c.store.IsScheduleDue(c.readStoreClock()) {
		if _, err := c.commitEntry(&wire.Entry{}); err != nil {
			return err
		}
	}
	c.timeline.RecordConfirmation(c.now, unit.Revision(c.store.GetRevision()))
	reading := c.store.ReadClock(c.readStoreClock())
	c.owner.HandleConfirmation(c.now, c.now, reading, time.Duration(c.store.MeasurePendingMicros(reading, reading.UnixMicros))*time.Microsecond)
	return nil
}

func (c *cluster) performActions(d *device, actions charger.Actions) {
	if actions.Persist != nil {
		d.recordFallback(actions.Persist.FallbackAmps)
	}
	if d.deadline = actions.Deadline; actions.Status != nil && c.reachesChargers() && !d.isCutOff {
		actions.Status.MeasuredAmps, d.measuredAmps = d.measuredAmps, nil
		c.owner.HandleStatus(c.now, d.handle, d.route, actions.Status)
	}
}

func (c *cluster) deliverFrame(d *device, frame *chargerpb.Downlink) {
	switch {
	case d.isCutOff:
	case frame.Grant != nil:
		c.performActions(d, d.HandleGrant(c.readChargerClock(), frame.Grant))
	default:
		c.performActions(d, d.HandleFence(c.readChargerClock(), frame.Fence))
	}
}

// exchangeMessages serves the timers, and then runs until nothing more is to be sent.
func (c *cluster) exchangeMessages() error {
	for _, d := range c.devices {
		if d.deadline <= c.readChargerClock() {
			c.performActions(d, d.Advance(c.readChargerClock()))
		}
	}
	if !c.reachesChargers() {
		return nil
	}
	for range maxRoundCount {
		if err := c.confirmOwner(); err != nil {
			return err
		}
		output := c.owner.Step(c.now)
		if output.Failure != nil {
			return fmt.Errorf("an assertion failed: %s\n%s", output.Failure.Message, output.Failure.Stack)
		}
		c.now = c.now.Add(roundDuration)
		for _, sent := range output.Deliveries {
			c.deliverFrame(c.byID[sent.ChargerID], sent.Frame)
		}
		if output.Write != nil && !c.isCutOff {
			if _, err := c.commitEntry(&wire.Entry{DepotWrites: []*wire.DepotWrite{output.Write}}); err != nil {
				return err
			}
		}
		if output.PlanInput != nil {
			if err := c.computePlan(output.PlanInput); err != nil {
				return err
			}
		}
		if len(output.Deliveries) == 0 && output.PlanInput == nil && (c.isCutOff || output.Write == nil && !output.NeedsConfirmation) {
			break
		}
	}
	return nil
}

func (c *cluster) computePlan(input *roster.Input) error {
	startTime := time.Now()
	result := c.planner.ComputeResult(input)
	if c.planDurations = append(c.planDurations, time.Since(startTime)); result.Failure != "" {
		return fmt.Errorf("the planner failed: %s", result.Failure)
	}
	c.owner.HandlePlan(input, result)
	return nil
}
