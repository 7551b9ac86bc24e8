package simulation

import (
	"context"
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/gateway/billingqueue"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/csms"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/routing"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient/recordtest"
	"github.com/veltra-depots/ampgrant/internal/testbed/ocppcharger"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

// startOfDay is the true time of day at which a schedule starts.
var startOfDay = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

// station is an OCPP charger. Of device it uses the identity, the demand, the
// impairments, the connection and the observation.
type station struct {
	*device
	isSwitchedOff bool
	charger       *ocppcharger.Charger
	// silenceTimeout is when it gives up a connection that brings nothing.
	silenceTimeout time.Duration
	lastMessageAt  time.Duration
	// stop is nil unless a gateway has ended the session of its vehicle.
	stop *sessionStop
	// outbox is nil until the first command of any of its connections.
	outbox *recordtest.Store
}

// ocppConnection is the gateway's end of a station's connection.
type ocppConnection struct {
	*connection
	station      *station
	session      *ocpp.Session
	connectionID uint64
	// queue is nil until the session's first command to the outbox.
	queue    *billingqueue.Queue
	isClosed bool
	timerAt  time.Duration
	// These are the arrivals of the latest messages. As in TCP, none is lost or overtaken.
	toGatewayAt, toStationAt time.Duration
}

func (w *world) getTimeOfDay() time.Time {
	return startOfDay.Add(w.now)
}

// addStation connects a charger of the model in config. A spare has no vehicle until it is commissioned.
func (w *world) addStation(target *slot, config *wire.Charger, isSpare bool) {
	model := config.Ocpp.Decode()
	s := &station{
		device:         &device{world: w, slot: target, key: fmt.Sprintf("%s/o%d", target.id, len(w.stations))},
		silenceTimeout: drawOne(w.scheduler, 22*time.Second, 22*time.Second, 100*time.Second),
		charger: ocppcharger.New(ocppcharger.Config{
			Version:            drawOne(w.scheduler, codec.Version16, codec.Version201),
			HardwareMaxAmps:    config.HardwareMaxAmps,
			ConnectorCount:     1,
			MeterPeriod:        time.Minute,
			WattsPerAmp:        float64(model.GetMilliwattsPerAmp(topology.PhaseCount, topology.DefaultVoltage)) / 1000,
			VehicleLag:         drawOne(w.scheduler, 0, target.settle*98/100),
			ReplyTimeout:       time.Duration(model.ReplyTimeoutSeconds) * time.Second,
			FirmwareVersion:    model.FirmwareVersion,
			AwaitsFirstProfile: isSpare,
		}),
	}
	s.charger.SetDrift(w.getTimeOfDay(), int32(w.newClock().driftPPM))
	// In an edit schedule, a spare has a vehicle before its setup has cleared a foreign profile.
	if w.drawBool(0.3) && !w.HasQuirks && (!isSpare || !w.HasEdits) {
		s.charger.AddForeignProfile(1, w.random.IntN(4), s.getMaximumPurpose(), 1e6)
	}
	if model.Trust == topology.TrustUncontrolled {
		s.charger.Fault = drawOne(w.scheduler, ocppcharger.NoFault, ocppcharger.IgnoresProfiles, ocppcharger.LacksSmartCharging)
	}
	w.stations = append(w.stations, s)
	s.changeDemand()
}

func (s *station) getMaximumPurpose() string {
	if s.charger.Config.Version == codec.Version16 {
		return "ChargePointMaxProfile"
	}
	return "ChargingStationMaxProfile"
}

func (s *station) changeDemand() {
	s.setDemand(drawOne(s.scheduler, 0, ocppMaxAmps, ocppMaxAmps, ocppMaxAmps))
}

func (s *station) setDemand(amps int32) {
	s.demand.MaxAmps = amps
	s.logf(s, "demands %d A", s.demand.MaxAmps)
	s.charger.SetVehicle(0, ocppcharger.Vehicle{MaxAmps: s.demand.MaxAmps})
	if s.step(); len(s.observation.states) > 0 {
		s.oracle.recordStationState(s) // The next vehicle may arrive within the same event.
	}
}

// step runs the charger after an event.
func (s *station) step() {
	switch {
	case s.connection == nil && s.now >= s.reconnectAt:
		s.connect()
	case s.connection != nil && s.now >= s.connection.lastFrameAt+s.silenceTimeout:
		s.disconnect(0)
	}
	previous := s.charger.GetState()
	messages, deadline := s.charger.Step(s.getTimeOfDay())
	if state := s.charger.GetState(); state != previous {
		s.logf(s, "has %+v in force", state)
		s.oracle.observeStationOrder(s, previous, state)
		if state.Epoch != previous.Epoch || state.Sequence != previous.Sequence {
			s.observation.acceptedOn = s.connection
			s.oracle.checkStationWithdrawal(s.device, state)
		}
	}
	next := min(deadline.Sub(startOfDay), s.reconnectAt)
	if s.connection != nil {
		c := s.connection.ocpp
		for _, message := range messages {
			if s.isTracing() {
				s.logf(s, "sends %s", message)
			}
			c.sendToGateway(func() { c.session.HandleMessage(c.readClock(), message) })
		}
		next = min(deadline.Sub(startOfDay), c.lastFrameAt+s.silenceTimeout)
	}
	if next < s.timerAt || s.timerAt <= s.now {
		s.timerAt = next
		s.schedule(next, nil, func() {
			if s.timerAt <= s.now {
				s.step()
			}
		})
	}
}

func (s *station) connect() {
	g := s.drawGateway()
	if !s.canReach(g) || s.isSwitchedOff {
		s.disconnect(maxReconnectDelay)
		return
	}
	c := &ocppConnection{station: s}
	c.connection = &connection{device: s.device, gateway: g, lastFrameAt: s.now, ocpp: c}
	c.connectionID = uint64(c.readClock().UnixMicro())
	config := ocpp.Config{Version: s.charger.Config.Version, ConnectionID: c.connectionID}
	if s.hasCSMS {
		config.Proxy = &csms.Policy{}
	}
	c.session, s.connection = ocpp.NewSession(config, c.readClock()), c.connection
	if s.hasCSMS {
		c.session.GetProxy().HandleLinkOpen(config.Version)
	}
	s.charger.Connect()
	g.register(c.connection)
	c.step()
}

// disconnect ends the connection at the charger, which executes nothing from it afterwards (A1).
func (s *station) disconnect(downtime time.Duration) {
	s.reconnectAt = s.now + downtime + s.drawLogDuration(time.Millisecond, maxReconnectDelay)
	if s.connection == nil {
		return
	}
	c := s.connection.ocpp
	s.logf(s, "disconnects from %v", c.gateway)
	s.connection = nil
	s.charger.Disconnect()
	if s.isHealed || s.drawBool(0.7) { // Otherwise the gateway never learns of it.
		c.sendToGateway(func() { c.close(routing.ReasonDisconnected) })
	}
}

// readClock returns the gateway's time of day.
func (c *ocppConnection) readClock() time.Time {
	return c.station.getTimeOfDay().Add(c.station.gatewayClockErrors[c.gateway.index%gatewayCount])
}

// drawArrival holds a message back while its direction is impaired.
func (c *ocppConnection) drawArrival(link impairment, previousArrival time.Duration) time.Duration {
	s := c.station
	departure := s.now
	if link.until > s.now && s.drawBool(max(link.lossProbability, link.delayProbability)) {
		departure = link.until
	}
	return max(previousArrival, departure+s.drawDuration(minLatency, s.maxChargerLatency))
}

func (c *ocppConnection) sendToGateway(receive func()) {
	c.toGatewayAt = c.drawArrival(c.station.uplink, c.toGatewayAt)
	c.station.schedule(c.toGatewayAt, &c.gateway.process, func() {
		if !c.isClosed {
			receive()
			c.step()
		}
	})
}

func (c *ocppConnection) sendToStation(receive func()) {
	s := c.station
	c.toStationAt = c.drawArrival(s.downlink, c.toStationAt)
	s.schedule(c.toStationAt, nil, func() {
		if s.connection == c.connection {
			receive()
			s.step()
		}
	})
}

// transmit passes a frame of the router to the session.
func (c *ocppConnection) transmit(frame *chargerpb.Downlink) {
	switch {
	case c.isClosed:
	case frame.Close != nil:
		c.notifyClose(frame.Close)
	default:
		// The router is being flushed, so the session's own Status must wait.
		c.station.schedule(c.station.now, &c.gateway.process, func() {
			c.session.HandleFrame(c.readClock(), frame)
			c.step()
		})
	}
}

func (c *ocppConnection) close(reason routing.CloseReason) {
	c.notifyClose(&chargerpb.Close{Reason: reason.String()})
	c.gateway.handleDisconnect(c.connection)
}

func (c *ocppConnection) notifyClose(message *chargerpb.Close) {
	if c.isClosed = true; c.queue != nil {
		c.queue.Release()
	}
	c.sendToStation(func() {
		c.station.logf(c.station, "connection closed: %s", message.Reason)
		if message.Refused {
			c.station.disconnect(refusedRetryDelay)
		} else {
			c.station.disconnect(0)
		}
	})
}

// step runs the session after an event.
func (c *ocppConnection) step() {
	if c.isClosed {
		return
	}
	s, now := c.station, c.readClock()
	output := c.session.Step(now)
	if output.Failure != nil {
		s.logf(c.gateway, "closes the connection of %v: %v", s, output.Failure)
		c.close(routing.ReasonReplyTimeout)
		return
	}
	for _, message := range output.ToCharger {
		c.sendToStation(func() { c.receive(message) })
	}
	if output.UpstreamFailure != nil { // A gateway then dials the CSMS again.
		s.schedule(s.now+time.Second, &c.gateway.process, func() {
			c.session.GetProxy().HandleLinkOpen(s.charger.Config.Version)
			c.step()
		})
	}
	if output.OutboxCommand != nil {
		c.executeOutboxCommand(output.OutboxCommand)
	}
	for _, message := range output.ToUpstream {
		c.answerAsCSMS(message)
	}
	if next := s.now + output.Deadline.Sub(now); next < c.timerAt || c.timerAt <= s.now {
		c.timerAt = next
		s.schedule(next, &c.gateway.process, func() {
			if c.timerAt <= s.now {
				c.step()
			}
		})
	}
	if output.Status != nil {
		if s.isTracing() {
			encoded, _ := json.Marshal(output.Status.Ocpp) // Unlike the text format of protobuf, this is deterministic.
			s.logf(c.gateway, "reports %s of %v", encoded, s)
		}
		c.gateway.handleStatus(c.connection, output.Status)
	}
}

func (c *ocppConnection) receive(message []byte) {
	s := c.station
	if s.isTracing() {
		s.logf(s, "receives %s", message)
	}
	c.lastFrameAt, s.lastMessageAt = s.now, s.now
	if err := s.charger.HandleMessage(s.getTimeOfDay(), message); err != nil {
		panic(err)
	}
}

// answerAsCSMS plays a CSMS whose clock is a minute behind.
func (c *ocppConnection) answerAsCSMS(message []byte) {
	if request, _ := codec.ParseFrame(message); request.Type == codec.TypeCall {
		payload := fmt.Appendf(nil, `{"status":"Accepted","interval":20,"currentTime":%q}`, codec.FormatTime(c.readClock().Add(-time.Minute)))
		if request.Action == codec.ActionStartTransaction {
			payload = fmt.Appendf(nil, `{"transactionId":%d}`, c.station.now.Microseconds()%math.MaxInt32)
		}
		c.sendFromCSMS(codec.NewResult(request.ID, payload))
	}
}

// executeOutboxCommand takes no random latency, so that billing leaves the draws of a schedule as they are.
func (c *ocppConnection) executeOutboxCommand(command *wire.BillingCommand) {
	s := c.station
	if s.outbox == nil {
		s.outbox = recordtest.NewStore()
	}
	if c.queue == nil {
		c.queue = billingqueue.New(s.outbox.NewClient(), s.slot.id)
	}
	s.schedule(s.now+minLatency, &c.gateway.process, func() {
		result, err := c.queue.Execute(context.Background(), command)
		c.session.GetProxy().HandleCommandResult(c.readClock(), result, err)
		if c.step(); c.isClosed {
			c.queue.Release()
		}
	})
}

func (c *ocppConnection) sendFromCSMS(frame codec.Frame) {
	c.station.schedule(c.station.now+c.station.drawNodeLatency(), &c.gateway.process, func() {
		c.session.HandleUpstreamMessage(c.readClock(), frame.Encode())
		c.step()
	})
}

// observeStationOrder checks P3.
func (o *oracle) observeStationOrder(s *station, previous, current ocppcharger.State) {
	hasLostProfiles := s.charger.HasQuirk(ocppcharger.VolatileProfiles) && current.RuleVersion == 0
	if current.RuleVersion < previous.RuleVersion && !hasLostProfiles {
		o.reportViolation(PropertyOrder, "%v applied rule version %d after %d", s, current.RuleVersion, previous.RuleVersion)
	}
}

// checkStation sets the station's exposure: its limit in force, or a grant that its
// connection may still bring. It checks P5, which runs from the last message (O4).
func (o *oracle) checkStation(s *station) {
	seen, state := &s.observation, s.charger.GetState()
	seen.exposureAmps = state.LimitAmps
	s.observeSessionStop()
	seen.grants = slices.DeleteFunc(seen.grants, func(g *chargerpb.Grant) bool {
		isSuperseded := g.Epoch < state.Epoch || g.Epoch == state.Epoch && g.Sequence <= state.Sequence
		return isSuperseded || s.connection == nil || g.BootId != s.connection.ocpp.connectionID
	})
	for _, grant := range seen.grants {
		// The clock may be unset, or be set back later by the age of a reply.
		clock := o.getTimeOfDay().Add(-s.charger.Config.ReplyTimeout - maxGatewayClockError).UnixMicro()
		amps := grant.LimitAmps
		if grant.ExpiresAt <= clock {
			amps = grant.FallbackAmps
		}
		for _, step := range grant.Steps {
			if step.Clock <= clock {
				amps = min(amps, step.MaxAmps)
			}
		}
		seen.exposureAmps = max(seen.exposureAmps, amps)
	}
	o.followPlacement(s.device)
	isOverdue := o.now-s.lastMessageAt > o.longestOCPPLease
	if isOverdue && s.slot.record.GetIsConfigured() && state.LimitAmps > max(ocppFallbackAmps, s.getAcceptedFallback()) {
		o.reportViolation(PropertyLease, "%v has %d A, above its fallback; its last message arrived at %v", s, state.LimitAmps, s.lastMessageAt)
	}
}
