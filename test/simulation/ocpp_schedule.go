package simulation

import (
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/profile"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	ocppStationCount       = 2
	ocppMaxAmps      int32 = 16
	ocppFallbackAmps int32 = 6
	// maxGatewayClockError is that of A4.
	maxGatewayClockError = time.Second
	// ocppConvergenceTimeout adds a silence that a station has yet to notice, and the longest delay of a retry.
	ocppConvergenceTimeout = convergenceTimeout + 130*time.Second
)

// ocppSite is the part of a world that only a schedule with OCPP chargers uses.
type ocppSite struct {
	stations           []*station
	hasCSMS            bool
	gatewayClockErrors [gatewayCount]time.Duration
	longestOCPPLease   time.Duration
	// hasLostHandovers is set by a restore.
	hasLostHandovers bool
	// mustKeepQuirkCap is set while checkQuirkDraw applies.
	mustKeepQuirkCap bool
}

// ocppActions are added to the actions that change no wiring and no device.
var ocppActions = []action{
	{"change OCPP demand", 6, func(w *world, _ time.Duration) { w.drawStation().changeDemand() }},
	{"change OCPP model", 2, newAdminAction((*world).changeOCPPModel)},
	{"add spare OCPP device", 1, (*world).addSpareStation},
	{"stall OCPP link", 5, (*world).stallStationLink},
	{"disconnect OCPP charger", 3, (*world).disconnectStation},
	{"reboot OCPP charger", 2, (*world).rebootStation},
	{"refuse profiles", 3, (*world).refuseProfiles},
	{"step OCPP clock", 2, (*world).stepStationClock},
	{"delay heartbeat reply", 3, (*world).delayHeartbeatReply},
	{"call from the CSMS", 3, (*world).callFromCSMS},
}

// addStations gives each circuit room for the chargers' hardware maximums, which they draw before their setup.
func (w *world) addStations() {
	w.hasCSMS = w.drawBool(0.3)
	for index := range w.gatewayClockErrors {
		w.gatewayClockErrors[index] = drawOne(w.scheduler, 0, -maxGatewayClockError, maxGatewayClockError)
	}
	stationCount := ocppStationCount / len(w.site.depots)
	for _, depot := range w.site.depots {
		ratingAmps := int32(stationCount)*ocppMaxAmps + w.random.Int32N(4)
		for _, circuit := range depot.Circuits {
			circuit.RatingAmps = ratingAmps
		}
		for range stationCount {
			added := w.addSlot(min(w.maxSettle, 5*time.Second))
			config := w.drawOCPPCharger(added)
			depot.Chargers = append(depot.Chargers, config)
			w.addStation(added, config, false)
		}
	}
}

func (w *world) drawOCPPCharger(target *slot) *wire.Charger {
	depot := topology.Depot{Chargers: []topology.Charger{{
		ID: target.id, Circuit: drawOne(w.scheduler, circuitIDs[:]...), MaxAmps: ocppMaxAmps, FallbackAmps: drawOne(w.scheduler, 0, ocppFallbackAmps),
		Protocol: topology.ProtocolOCPP, SettleSeconds: new(int32(target.settle / time.Second)), MinPauseSeconds: new(int32(target.minPause / time.Second)),
		OCPP: &topology.OCPPModel{
			Trust:               drawOne(w.scheduler, w.drawTrust(), w.drawTrust(), w.drawTrust(), w.drawTrust(), w.drawTrust(), topology.TrustUncontrolled),
			LeaseSeconds:        w.drawOCPPLease(),
			ReplyTimeoutSeconds: drawOne[int32](w.scheduler, 5, 20),
			Unit:                drawOne(w.scheduler, topology.UnitAmps, topology.UnitWatts),
		},
	}}}
	if model := depot.Chargers[0].OCPP; model.Unit == topology.UnitWatts {
		model.Output = topology.OutputDC
	}
	if model := depot.Chargers[0].OCPP; w.HasQuirks {
		model.Trust, model.FirmwareVersion = w.drawTrust(), "1.0"
	}
	if w.hasCSMS {
		depot.Chargers[0].OCPP.ResumeIDTag = "depot"
	}
	target.lastConfig = wire.EncodeDepot(&depot).Chargers[0]
	if w.HasEdits {
		w.prepareStation(target.lastConfig)
	}
	return target.lastConfig
}

func (w *world) drawTrust() topology.Trust {
	return drawOne(w.scheduler, topology.TrustLeased, topology.TrustLeased, topology.TrustLeased, w.getLowestTrust())
}

func (w *world) drawOCPPLease() int32 {
	seconds := drawOne[int32](w.scheduler, 30, 30, 30, 60)
	w.longestOCPPLease = max(w.longestOCPPLease, time.Duration(seconds)*time.Second)
	return seconds
}

func (w *world) drawStation() *station {
	return drawOne(w.scheduler, w.stations...)
}

func (s *station) getConfig() *wire.Charger {
	return s.slot.lastConfig
}

func (s *station) isUncontrolled() bool {
	return s.getConfig().Ocpp.Trust == string(topology.TrustUncontrolled)
}

func (w *world) changeOCPPModel() {
	if s := w.drawStation(); !s.isUncontrolled() {
		w.editTopology(func(edited *wiring) {
			_, config := findCharger(edited.depots, s.slot.id)
			config.Ocpp.Trust, config.Ocpp.LeaseSeconds = string(w.drawTrust()), w.drawOCPPLease()
		})
		w.oracle.markSitePending(s.slot.placement.depotIndex) // The edit voids the stored sum ceilings.
		// So it does a site's step ceilings, which the store lacks.
		if s.slot.owner.isSite() || s.slot.record.GetIsDelegated() {
			w.oracle.allowWithdrawal(w.now)
		}
	}
}

// addSpareStation connects a second device under an id that is bound.
func (w *world) addSpareStation(time.Duration) {
	if s := w.drawStation(); s.slot.boundKey != "" && len(w.stations) == ocppStationCount {
		w.addStation(s.slot, s.getConfig(), true)
	}
}

func (w *world) stallStationLink(until time.Duration) {
	s := w.drawStation()
	for _, direction := range []*impairment{&s.uplink, &s.downlink} {
		if w.drawBool(0.7) {
			*direction = w.drawImpairment(until)
		}
	}
}

func (w *world) disconnectStation(until time.Duration) {
	s := w.drawStation()
	s.disconnect(drawOne(w.scheduler, 0, until-w.now))
	s.step()
}

func (w *world) rebootStation(until time.Duration) {
	w.drawStation().reboot(drawOne(w.scheduler, 0, until-w.now))
}

func (s *station) reboot(downtime time.Duration) {
	s.disconnect(downtime)
	s.charger.Reboot()
	s.step()
}

func (w *world) refuseProfiles(until time.Duration) {
	if s := w.drawStation(); !s.isUncontrolled() {
		s.charger.Fault = drawOne(w.scheduler, ocppcharger.RejectsProfiles, ocppcharger.FailsWrites)
		w.logf(s, "has the fault %s", s.charger.Fault)
		w.schedule(until, nil, func() { s.charger.Fault = ocppcharger.NoFault })
	}
}

// stepStationClock moves a clock forward. The next Heartbeat reply moves it back.
func (w *world) stepStationClock(until time.Duration) {
	s, offset := w.drawStation(), w.drawLogDuration(time.Second, 200*time.Second)
	w.logf(s, "steps its clock by %v", offset)
	s.charger.StepClock(offset)
	s.step()
	if w.drawBool(0.5) {
		s.cutOff(w.drawDuration(w.now, min(w.now+15*time.Second, until)), until)
	}
}

// delayHeartbeatReply sets a clock back by nearly the reply timeout, and then cuts the charger off.
func (w *world) delayHeartbeatReply(until time.Duration) {
	s := w.drawStation()
	arrival := min(w.now+s.charger.Config.ReplyTimeout-w.drawLogDuration(100*time.Millisecond, 4*time.Second), until)
	s.downlink = impairment{until: arrival, delayProbability: 1}
	s.charger.RequestHeartbeat(w.getTimeOfDay())
	s.step()
	s.cutOff(min(arrival+2*w.maxChargerLatency, until), until)
}

func (s *station) cutOff(from, until time.Duration) {
	s.schedule(from, nil, func() {
		s.disconnect(until - from)
		s.step()
	})
}

// callFromCSMS tries to lift a limit.
func (w *world) callFromCSMS(time.Duration) {
	s := w.drawStation()
	if !w.hasCSMS || s.connection == nil {
		return
	}
	request := codec.Frame{Type: codec.TypeCall, ID: "csms", Action: "ClearChargingProfile", Payload: []byte("{}")}
	if w.drawBool(0.7) {
		written := profile.Profile{
			ID: drawOne(w.scheduler, 7, profile.GuardID, profile.LeaseID), Level: 2, Start: startOfDay, Periods: []profile.Period{{Amps: 100}},
		}
		encoding := &chargerpb.OcppEncoding{MilliwattsPerAmp: int64(s.charger.Config.WattsPerAmp * 1000), UsesTransactionDefault: w.drawBool(0.5)}
		request.Action, request.Payload = "SetChargingProfile", s.charger.Config.Version.NewProfileWrite(written.Convert(s.charger.Config.Version, encoding)).Payload
	}
	s.connection.ocpp.sendFromCSMS(request)
}

// listAllDevices returns the native devices, and those parts of the stations.
func (w *world) listAllDevices() []*device {
	if len(w.allDevices) != len(w.devices)+len(w.stations) {
		w.allDevices = slices.Clone(w.devices)
		for _, s := range w.stations {
			w.allDevices = append(w.allDevices, s.device)
		}
	}
	return w.allDevices
}

// getOCPPStepLead returns how much earlier than a native charger a station may be lowered for a scheduled cap (O4).
func (w *world) getOCPPStepLead() (lead time.Duration) {
	for _, s := range w.stations {
		lead = max(lead, s.charger.Config.ReplyTimeout+s.slot.settle+5*time.Second)
	}
	return lead
}
