package sim

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/testbed/history/historypb"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
	"github.com/veltra-depots/ampgrant/pkg/charger"
)

const (
	// vehicleLagPercent of settle_seconds is the time that a vehicle takes to follow a cut.
	vehicleLagPercent = 80
	// ocppMeterPeriod applies with churn, and ocppWorkloadMeterPeriod without.
	ocppMeterPeriod         = 10 * time.Second
	ocppWorkloadMeterPeriod = time.Minute
	// minRecordedClockStep leaves the corrections by ordinary Heartbeat replies out of the history.
	minRecordedClockStep = 200 * time.Millisecond
)

// ocppDevice is the hardware around one ocppcharger.Charger. Methods with the suffix
// Locked run inside update.
type ocppDevice struct {
	network *network
	fleet   *fleet
	config  topology.Charger
	ctx     context.Context
	cancel  context.CancelFunc

	mutex     sync.Mutex
	isStopped bool
	random    *rand.Rand
	record    *stateRecord
	logic     *ocppcharger.Charger
	demand    charger.Demand
	churn     *churn // nil if the demand changes through the control API only
	vehicle   vehicle
	// wattsPerAmp is what a vehicle gets for each ampere of the supply.
	wattsPerAmp float64
	driftPPM    int32
	// applyDelay passes before the charger processes a message.
	applyDelay time.Duration

	// connection is nil while the charger is disconnected.
	connection       *ocppConnection
	offlineUntil     time.Time
	uplink, downlink stream

	timer         *time.Timer
	timerDeadline time.Time

	recorded    ocppObservation
	clockOffset time.Duration
}

// ocppObservation is what the history and the control API show of an OCPP charger.
type ocppObservation struct {
	ocppcharger.State
	connectionID            uint64
	driftPPM                int32
	demand                  charger.Demand
	gatewayAddress          string
	isConnected, isImpaired bool
}

// addOCPPDeviceLocked needs the fleet's mutex.
func (f *fleet) addOCPPDeviceLocked(config topology.Charger) (simulatedCharger, error) {
	if len(f.getNetworkLocked(config.ID).ocppGateways) == 0 {
		return nil, fmt.Errorf("charger %q has protocol ocpp, which requires --ocpp-gateways", config.ID)
	}
	d := newOCPPDevice(f, config)
	// In a mixed fleet, the number of all devices would select every other gateway.
	firstGatewayIndex := f.config.Homes.selectGatewayIndex(config.ID, int(binary.LittleEndian.Uint16(d.record.idHash[1:])), len(d.network.ocppGateways))
	f.devices[config.ID] = d
	f.workers.Go(func() { (&ocppConnector{device: d}).run(firstGatewayIndex) })
	return d, nil
}

func newOCPPDevice(f *fleet, config topology.Charger) *ocppDevice {
	network := f.getNetworkLocked(config.ID)
	d := &ocppDevice{
		network:  network,
		fleet:    f,
		config:   config,
		random:   newRandom(f.config.Seed, "device/"+config.ID),
		record:   f.stateFile.getRecord(config.ID),
		uplink:   stream{profile: network.profile},
		downlink: stream{profile: network.profile},
	}
	d.ctx, d.cancel = context.WithCancel(f.ctx)
	if f.config.Churn {
		d.churn = newChurn(config)
	}
	d.mutex.Lock()
	d.timer = time.AfterFunc(maxTimerDelay, func() { d.update(func(time.Time) {}) })
	d.installLocked()
	d.mutex.Unlock()
	d.update(func(time.Time) {})
	return d
}

// installLocked builds the charger that the topology describes, with the profiles in its record.
// A record's BootID is 1 once the charger has been commissioned.
func (d *ocppDevice) installLocked() {
	model, fleetConfig := d.config.GetOCPPModel(), &d.fleet.config
	voltage := cmp.Or(fleetConfig.VoltagesByCharger[d.config.ID], topology.DefaultVoltage)
	config := ocppcharger.Config{
		Version:             cmp.Or(fleetConfig.OCPPVersion, []codec.Version{codec.Version16, codec.Version201}[d.record.idHash[0]%2]),
		HardwareMaxAmps:     d.config.GetHardwareMaxAmps(),
		ConnectorCount:      int(model.Connectors),
		LimitsEachConnector: model.LimitMode == topology.LimitPerConnector,
		WattsPerAmp:         float64(model.GetMilliwattsPerAmp(len(d.config.GetPhaseMask().List()), voltage)) / 1000,
		VehicleLag:          time.Duration(d.config.GetSettleSeconds()) * time.Second * vehicleLagPercent / 100,
		ReplyTimeout:        time.Duration(model.ReplyTimeoutSeconds) * time.Second,
		FirmwareVersion:     cmp.Or(model.FirmwareVersion, "1.0"),
		AwaitsFirstProfile:  true,
		MeterPeriod:         ocppWorkloadMeterPeriod,
	}
	if fleetConfig.Churn {
		config.MeterPeriod = ocppMeterPeriod
	}
	d.logic, d.wattsPerAmp = ocppcharger.New(config), cmp.Or(config.WattsPerAmp, float64(len(d.config.GetPhaseMask().List()))*float64(voltage))
	d.logic.Config.OutputWattsPerAmp = d.wattsPerAmp
	d.logic.RestoreMemory(ocppcharger.Memory{IsCommissioned: d.record.BootID > 0, FallbackAmps: d.record.FallbackAmps},
		model.LimitMode == topology.LimitTransactionDefault)
	d.setDemandLocked(d.demand)
}

// update runs change under the mutex, unless the device is stopped, and then
// processes whatever is due.
func (d *ocppDevice) update(change func(now time.Time)) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isStopped {
		return
	}
	now := time.Now()
	change(now)
	if d.churn != nil && !now.Before(d.churn.deadline) {
		demand := d.churn.step(now, d.recorded.LimitAmps, d.random)
		d.vehicle = d.churn.vehicle
		d.setDemandLocked(demand)
	}
	if d.vehicle.isChargeDue(now) {
		d.setDemandLocked(d.vehicle.charge(now, float64(d.logic.GetDrawAmps())*d.wattsPerAmp/float64(d.logic.Config.ConnectorCount), d.demand))
	}
	deadline := d.vehicle.limitDeadline(d.exchangeMessagesLocked(now))
	if d.churn != nil {
		deadline = getEarlier(deadline, d.churn.deadline)
	}
	if !d.isStopped && (deadline.Before(d.timerDeadline) || !d.timerDeadline.After(now)) {
		d.timerDeadline = deadline
		d.timer.Reset(time.Until(deadline))
	}
}

// exchangeMessagesLocked persists and records a change before a message reports it.
func (d *ocppDevice) exchangeMessagesLocked(now time.Time) (deadline time.Time) {
	for message := d.downlink.receive(now); message != nil; message = d.downlink.receive(now) {
		d.connection.lastMessageAt = now
		if err := d.logic.HandleMessage(now, message); err != nil {
			d.fleet.reportFailure(fmt.Errorf("charger %q received %.200s: %w", d.config.ID, message, err))
		}
	}
	if d.connection != nil && !now.Before(d.getSilenceDeadline()) {
		d.disconnectLocked(errSilence)
	}
	messages, deadline := d.logic.Step(now)
	d.recordStateLocked(now)
	for _, message := range messages {
		d.uplink.send(now, message, 0, d.random)
	}
	for message := d.uplink.receive(now); message != nil; message = d.uplink.receive(now) {
		if err := d.connection.write(message); err != nil {
			d.disconnectLocked(err)
			d.recordStateLocked(now)
		}
	}
	if d.connection != nil {
		deadline = getEarlier(deadline, d.getSilenceDeadline())
	}
	return d.uplink.limitDeadline(d.downlink.limitDeadline(deadline))
}

// getSilenceDeadline stands for a real charger's WebSocket pings.
func (d *ocppDevice) getSilenceDeadline() time.Time {
	model := d.config.GetOCPPModel()
	return d.connection.lastMessageAt.Add(time.Duration(model.GetReadingPeriodSeconds())*time.Second + ocppSilenceMargin + d.applyDelay)
}

// setDemandLocked puts an equal vehicle at each connector. One without a demand leaves, unless its battery is full.
func (d *ocppDevice) setDemandLocked(demand charger.Demand) {
	d.demand = demand
	connectorCount := d.logic.Config.ConnectorCount
	for index := range connectorCount {
		vehicle := ocppcharger.Vehicle{MaxAmps: demand.MaxAmps}
		// A workload's vehicle draws its whole limit, so that no sample lowers its target.
		if demand.MaxAmps > 0 && !d.fleet.config.Churn && d.vehicle.capacityWh == 0 {
			vehicle.MaxAmps = d.logic.Config.HardwareMaxAmps
		}
		if index == 0 || d.vehicle.capacityWh > 0 {
			vehicle.SessionEnergyWh = demand.SessionEnergyWh
		}
		if vehicle.IDTag = d.vehicle.id; index > 0 && vehicle.IDTag != "" {
			vehicle.IDTag = fmt.Sprintf("%.17s-%d", vehicle.IDTag, index+1)
		}
		vehicle.IsFull, vehicle.StateOfChargePercent = d.vehicle.isFull(demand.SessionEnergyWh), d.vehicle.getPercent(demand.SessionEnergyWh)
		vehicle.DepartureAt, vehicle.NeededWh = d.vehicle.departureAt, d.vehicle.getMissingWh()
		d.logic.SetVehicle(index, vehicle)
	}
}

func (d *ocppDevice) recordStateLocked(now time.Time) {
	observed := ocppObservation{
		State:        d.logic.GetState(),
		connectionID: d.logic.GetConnectionID(),
		driftPPM:     d.driftPPM,
		isConnected:  d.connection != nil,
		isImpaired: d.applyDelay > 0 || d.uplink.impairment != impairment{} || d.downlink.impairment != impairment{} ||
			d.logic.Fault != ocppcharger.NoFault || !d.logic.CanBeTrusted(),
	}
	if d.connection != nil {
		observed.gatewayAddress = d.connection.address
	}
	// OCPP tells only whether a vehicle wants current, and not how much.
	if d.demand.MaxAmps > 0 {
		observed.demand = charger.Demand{MaxAmps: d.config.MaxAmps, SessionEnergyWh: d.demand.SessionEnergyWh}
	}
	clock := d.logic.ReadClock(now)
	previous, offset := d.recorded, clock.Sub(now.Round(0))
	hasClockStepped := clock.Unix() != 0 && (offset-d.clockOffset).Abs() >= minRecordedClockStep
	if observed == previous && !hasClockStepped && !d.timerDeadline.IsZero() {
		return
	}
	d.recorded, d.clockOffset = observed, offset
	d.persistLocked()
	isSameGrant := observed.Epoch == previous.Epoch && observed.Sequence == previous.Sequence
	hasExpired := isSameGrant && previous.ExpiresAt != 0 && observed.ExpiresAt == 0 && clock.UnixMicro() >= previous.ExpiresAt
	if hasExpired {
		d.fleet.metrics.leaseExpiries.Inc()
	} else if !isSameGrant {
		d.fleet.metrics.grants.Inc()
	}
	d.fleet.history.Record(&historypb.Event{UnixNanos: now.UnixNano(), ChargerId: d.config.ID, ChargerState: &historypb.ChargerState{
		BootId:          max(observed.connectionID, 1),
		Clock:           clock.UnixMicro(),
		ClockDriftPpm:   observed.driftPPM,
		Epoch:           observed.Epoch,
		Sequence:        observed.Sequence,
		RuleVersion:     observed.RuleVersion,
		ActiveAmps:      observed.LimitAmps,
		FallbackAmps:    observed.FallbackAmps,
		ExpiresAt:       observed.ExpiresAt,
		DemandMaxAmps:   observed.demand.MaxAmps,
		SessionEnergyWh: observed.demand.SessionEnergyWh,
		Connected:       observed.isConnected,
		Impaired:        observed.isImpaired,
		OcppGateway:     observed.gatewayAddress,
		LeaseExpired:    hasExpired,
	}})
}

func (d *ocppDevice) persistLocked() {
	var stored charger.Persistent
	if memory := d.logic.GetMemory(); memory.IsCommissioned {
		stored = charger.Persistent{BootID: 1, FallbackAmps: memory.FallbackAmps}
	}
	if stored != d.record.Persistent {
		d.record.Persistent = stored
		d.writeRecordLocked()
	}
}

func (d *ocppDevice) writeRecordLocked() {
	if err := d.fleet.stateFile.writeRecord(d.record); err != nil {
		d.fleet.reportFailure(fmt.Errorf("store state of charger %q: %w", d.config.ID, err))
	}
}

func (d *ocppDevice) getView() (view ChargerView) {
	d.update(func(time.Time) {
		state := &d.recorded
		view = ChargerView{
			ID:              d.config.ID,
			ActiveAmps:      state.LimitAmps,
			FallbackAmps:    state.FallbackAmps,
			RuleVersion:     state.RuleVersion,
			Connected:       state.isConnected,
			Epoch:           state.Epoch,
			Sequence:        state.Sequence,
			HasLease:        state.ExpiresAt != 0,
			DemandMinAmps:   d.demand.MinAmps,
			DemandMaxAmps:   d.demand.MaxAmps,
			SessionEnergyWh: d.demand.SessionEnergyWh,
			DrawAmps:        new(d.logic.GetDrawAmps()),
			OCPPVersion:     string(d.logic.Config.Version),
		}
		if d.connection != nil {
			view.Gateway = d.connection.address
		}
	})
	return view
}

func (d *ocppDevice) applyPatch(patch *ChargerPatch) {
	d.update(func(now time.Time) {
		patch.applyToLinks(&d.uplink.impairment, &d.downlink.impairment)
		patchDuration(&d.applyDelay, patch.ApplyDelayMs)
		patchValue(&d.driftPPM, patch.ClockDriftPPM)
		d.logic.SetDrift(now, d.driftPPM)
		patchValue(&d.logic.Fault, patch.ProfileFault)
		patchDuration(&d.logic.Config.MeterPeriod, patch.MeterPeriodMs)
		patchValue(&d.logic.Config.FirmwareVersion, patch.FirmwareVersion)
		var step time.Duration
		patchDuration(&step, patch.ClockStepMs)
		d.logic.StepClock(step)
		demand, isChanged := patch.applyToDemand(d.demand)
		if patch.applyToVehicle(now, &d.vehicle, &demand) {
			for index := range d.logic.Config.ConnectorCount {
				d.logic.SetVehicle(index, ocppcharger.Vehicle{})
			}
			isChanged = true
		}
		if patch.ConnectorFault != nil {
			d.logic.SetConnectorFault(0, *patch.ConnectorFault)
		}
		if d.setDemandLocked(demand); isChanged {
			d.churn = nil
		}
	})
}

func (d *ocppDevice) reboot(downtime time.Duration) {
	d.update(func(now time.Time) {
		d.offlineUntil = now.Add(downtime)
		d.disconnectLocked(errRebooted)
		d.logic.Reboot()
	})
}

func (d *ocppDevice) replace() {
	d.update(func(time.Time) {
		d.record.generation++
		d.eraseLocked()
	})
}

func (d *ocppDevice) decommission() {
	d.update(func(time.Time) {
		d.demand, d.vehicle = charger.Demand{}, vehicle{}
		d.eraseLocked()
	})
	d.stop()
}

func (d *ocppDevice) eraseLocked() {
	d.disconnectLocked(errRebooted)
	d.record.Persistent = charger.Persistent{}
	d.writeRecordLocked()
	d.installLocked()
}

func (d *ocppDevice) stop() {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.isStopped = true
	d.timer.Stop()
	d.cancel()
	d.disconnectLocked(context.Canceled)
}

// disconnectLocked loses the messages in both directions: a charger executes nothing
// from a connection that it has given up.
func (d *ocppDevice) disconnectLocked(cause error) {
	if c := d.connection; c != nil {
		c.close(cause)
		d.logic.Disconnect()
		d.connection, d.uplink.inFlight, d.downlink.inFlight = nil, nil, nil
		d.fleet.metrics.connectedChargers.Dec()
	}
}

func getEarlier(a, b time.Time) time.Time {
	if b.Before(a) {
		return b
	}
	return a
}
