// Package ocpp holds a gateway's decisions for one OCPP 1.6J or 2.0.1 connection.
// A Session writes each Grant as a charging profile, and reports what the charger
// has accepted as a Status. docs/ocpp.md has the rules O1 to O11.
//
// The session orders the calls to the charger, and joins the packages below it: codec spells the
// messages, profile turns grants into profiles, connector follows the vehicles, metering reads their
// samples, sessionlog counts their energy, and csms relays the charger's calls. Package qualify tests a model through a Session.
//
// The package does no I/O and reads no clock. The caller passes in events, calls
// Step after each and at Output.Deadline, and carries out the Output in order. Times
// are read as UTC for the charger's clock, and subtracted for timeouts.
package ocpp

import (
	"errors"
	"fmt"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/connector"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/csms"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/inline"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/metering"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/sessionlog"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/timer"
	"github.com/veltra-depots/ampgrant/pkg/chargerpb"
)

const (
	// MaxMessagesPerSecond bounds what a peer sends unasked.
	// The old billing messages of a charger that empties its queue do not count.
	MaxMessagesPerSecond = 200
	// maxProvenAge puts a connection after every earlier one in wire.GetBootOrder.
	maxProvenAge = wire.GatewayClockError
	// firstGrantTimeout is the time within which an owner normally sends a connection its first grant.
	firstGrantTimeout = 2 * time.Second
)

// The errors that Output.Failure wraps, beside codec.ErrMalformed and those of package csms.
var (
	ErrRateLimit    = errors.New("rate limit exceeded")
	ErrReplyTimeout = errors.New("the charger has not replied")
	ErrNotStored    = errors.New("the store has not saved the message")
)

// Config describes one connection.
type Config struct {
	Version codec.Version
	// ConnectionID is not 0, and differs from that of the charger's other connections.
	ConnectionID uint64
	History      DeviceHistory
	// Proxy is nil if the gateway answers the charger's calls itself.
	Proxy *csms.Policy
	// IsExperiment is set for a session without an owner and a store, for which no message waits.
	IsExperiment bool
}

// Output is what the caller must do after a Step. It may keep the slices.
type Output struct {
	ToCharger  [][]byte
	ToUpstream [][]byte
	// OutboxCommand is as csms.Output.Command.
	OutboxCommand *wire.BillingCommand
	// Status, if not nil, goes to the depot's owner. The session never modifies it or anything that it refers to.
	Status *chargerpb.Status
	// Failure, if not nil, ends the session. The caller closes the connection.
	Failure error
	// UpstreamFailure, if not nil, makes the caller close and reopen the connection to the CSMS.
	UpstreamFailure error
	Deadline        time.Time
}

// Session is the state of one connection. It is not safe for concurrent use.
type Session struct {
	config Config
	output Output
	timer  timer.Timer

	calls     callQueue
	rate      rateWindow
	boot      bootState
	grants    grantState
	setup     setupState
	clock     clockState
	admission admissionState
	retries   retryState
	backlog   backlogState
	occupancy occupancyState
	upstream  upstreamState
	storage   storageState
	details   reportedDetails

	sharedLimit sharedLimitState
	adaptation  adaptation
	observation observation

	station  *connector.Station
	meters   *metering.Station
	sessions *sessionlog.Log
	// outlets may lack the newest of the station's connectors, so it is read through listOutlets.
	outlets       []*outlet
	outletStorage inline.Storage[outlet]
	// held is nil unless a transaction message waits for the store.
	held *heldCall
	// proxy is nil without a CSMS.
	proxy *csms.Proxy

	// mayHaveDisabled and needsResumeIDTag are those of the handover.
	mayHaveDisabled, needsResumeIDTag bool
	hasRequestedRotations             bool
	// clearedDefaultMask has a bit for each outlet that clearSkippedDefault has rid of its foreign profiles.
	clearedDefaultMask uint32

	// malformedWarning names the latest call whose payload could not be read.
	malformedWarning string
	// closeWarning is that of the DeviceHistory.
	closeWarning string
	// isClosedByRouter is set for a close that the charger has not caused, as in a drain.
	isClosedByRouter bool
	isStatusDue      bool
	statusClock      int64
	// receivedAt is the time of the charger's latest message, or of the connection.
	receivedAt time.Time
	// aliveAt is the latest time at which the charger had certainly not given up the connection.
	openedAt, aliveAt time.Time
	// proofDueAt is that of stepProof, or zero afterwards.
	proofDueAt time.Time
}

// NewSession returns the session of a connection that has just been opened.
func NewSession(config Config, now time.Time) *Session {
	s := &Session{
		config:     config,
		receivedAt: now,
		openedAt:   now,
		aliveAt:    now,
		proofDueAt: now.Add(maxProvenAge),
		admission:  admissionState{refusesTransactions: config.History.refusesTransactions},
		grants: grantState{
			profileIDs:              config.History.profileIDs,
			holdsTransactionDefault: config.History.holdsTransactionDefault,
			ownLeasePurpose:         config.History.ownLeasePurpose,
		},
		backlog: backlogState{existedAt: now},
		clock:   clockState{readingDueAt: now.Add(firstReadingDelay)},
	}
	s.clearedDefaultMask = config.History.clearedDefaultMask
	s.meters, s.station = metering.NewStation(connector.Config{Version: config.Version, HasCSMS: config.Proxy != nil, OpenedAt: now}, limitView{s}, limitView{s})
	s.sessions = sessionlog.New(s.station)
	if config.Proxy != nil {
		s.proxy = csms.NewProxy(csms.Config{Version: config.Version, ConnectionID: config.ConnectionID, History: config.History.proxy})
	}
	return s
}

// HandleMessage processes a message from the charger without retaining it.
func (s *Session) HandleMessage(now time.Time, message []byte) {
	if s.output.Failure != nil {
		return
	}
	s.receivedAt = now
	frame, err := s.parseChargerFrame(message)
	if err != nil {
		s.output.Failure = fmt.Errorf("%w: %w", codec.ErrMalformed, err)
		return
	}
	var isExempt bool
	if frame.Type == codec.TypeCall {
		isExempt = s.handleCall(now, frame)
	} else {
		isExempt = s.handleReply(now, frame)
	}
	if !isExempt && !s.rate.admit(now) {
		s.output.Failure = newRateLimitError()
	}
}

// HandleFrame processes a frame from the depot's owner or the router, and retains it.
func (s *Session) HandleFrame(now time.Time, frame *chargerpb.Downlink) {
	switch {
	case frame.Grant != nil:
		s.HandleGrant(now, frame.Grant)
	case frame.Close != nil:
		s.isClosedByRouter = true
	case frame.Fence != nil: // A new owner needs a current anchor. Only its first grant fences the charger (O5).
		s.clock.readingDueAt = now
		s.requestInheritedDraw(now)
	case frame.OcppBootAcceptance != nil && frame.OcppBootAcceptance.FirmwareVersion == s.boot.firmwareVersion:
		s.boot.awaitsOwner = false
	}
}

// HandleControlFrame counts a WebSocket ping or pong toward the rate limit.
func (s *Session) HandleControlFrame(now time.Time) {
	if !s.rate.admit(now) && s.output.Failure == nil {
		s.output.Failure = newRateLimitError()
	}
}

// Step acts on the events since the last call, and on the timers.
func (s *Session) Step(now time.Time) Output {
	if s.output.Failure == nil {
		s.expireCalls(now)
		s.stepBoot(now)
		s.stepHeldCall(now)
		s.stepProxy(now)
		s.stepBacklog(now)
		s.stepStation(now)
		s.stepOccupancy(now)
		s.releaseReplies(now)
		s.stepSkippedDefaults(now)
		s.stepTransactions(now)
		s.stepSharedLimit(now)
		s.stepRotations(now)
		s.stepLevelZero(now)
		s.stepSetup(now)
		s.stepTemporaryGuard(now)
		s.stepProof(now)
		s.sendNextCall(now)
		s.stepStorage(now)
	}
	if s.output.Failure != nil {
		if errors.Is(s.output.Failure, codec.ErrMalformed) || errors.Is(s.output.Failure, ErrRateLimit) || errors.Is(s.output.Failure, csms.ErrOverflow) {
			s.closeWarning = fmt.Sprintf("had its last connection closed (%.120q)", s.output.Failure)
		}
		// The proxy outlasts the connection, and awaits the answers to these.
		output := Output{Failure: s.output.Failure, ToUpstream: s.output.ToUpstream, OutboxCommand: s.output.OutboxCommand, UpstreamFailure: s.output.UpstreamFailure}
		s.output = Output{Failure: output.Failure}
		return output
	}
	// Without an anchor the owner could grant nothing.
	if s.isStatusDue && (s.clock.readingCount > 0 || s.boot.awaitsOwner) {
		s.output.Status = s.buildStatus(now)
		s.isStatusDue = false
	}
	s.timer.Schedule(now.Add(InitialReplyTimeout))
	output := s.output
	s.output, output.Deadline = Output{}, s.timer.TakeDeadline()
	return output
}

func (s *Session) isDue(now, deadline time.Time) bool {
	return s.timer.IsDue(now, deadline)
}

func (s *Session) sendToCharger(frame codec.Frame) {
	s.output.ToCharger = append(s.output.ToCharger, frame.Encode())
}

// recordAlive follows the charger's reaction to a message from sentAt. The arrival of a message
// proves nothing, because a stalled link delivers it long after the charger has reconnected.
func (s *Session) recordAlive(sentAt time.Time) {
	if sentAt.After(s.aliveAt) {
		s.aliveAt = sentAt
	}
}

// stepProof adds one reading on a connection without a grant. Its owner may be using an abandoned connection instead.
func (s *Session) stepProof(now time.Time) {
	if s.grants.highest == nil && s.clock.readingCount > 0 && s.isDue(now, s.proofDueAt) {
		s.proofDueAt, s.clock.readingDueAt = time.Time{}, now
	}
}

func (s *Session) getProvenAge() time.Duration {
	return min(s.aliveAt.Sub(s.openedAt), maxProvenAge)
}

func (s *Session) buildStatus(now time.Time) *chargerpb.Status {
	s.statusClock = max(s.statusClock+1, now.UnixMicro())
	accepted := s.grants.accepted
	// After a restore, the owner does not know of the steps, and would take a limit that has ended for one in force (O5).
	limitAmps, fallbackAmps := accepted.GetLimitAmps(), accepted.GetFallbackAmps()
	for _, step := range accepted.GetSteps() {
		if step.Clock <= s.statusClock {
			limitAmps, fallbackAmps = min(limitAmps, step.MaxAmps), min(fallbackAmps, step.MaxAmps)
		}
	}
	if s.adaptation.isTwoPeriodsProven && accepted != nil {
		limitAmps = min(limitAmps, s.getForm().NewProfile(accepted).Periods[0].Amps)
		fallbackAmps = min(fallbackAmps, limitAmps)
	}
	resumeFault, details := s.findResumeFault(), s.getDetails(now)
	status := &chargerpb.Status{
		BootId:       s.config.ConnectionID,
		Clock:        s.statusClock,
		Epoch:        accepted.GetEpoch(),
		Sequence:     accepted.GetSequence(),
		RuleVersion:  accepted.GetRuleVersion(),
		LimitAmps:    limitAmps,
		FallbackAmps: fallbackAmps,
		Steps:        accepted.GetSteps(),
		Connectors:   details.Connectors,
		Ocpp: &chargerpb.OcppStatus{
			Version:              string(s.config.Version),
			ProvenAgeMicros:      uint64(s.getProvenAge().Microseconds()),
			ReadingCount:         s.clock.readingCount,
			Anchor:               s.clock.anchor,
			LacksClock:           s.clock.lacksClock,
			ClockOffsetSeconds:   s.clock.offsetSeconds,
			FirmwareVersion:      s.boot.firmwareVersion,
			Refusal:              s.grants.refusal,
			ExpiresAt:            accepted.GetExpiresAt(),
			IsSetUp:              s.setup.isDone,
			SetupFailure:         s.setup.failure,
			AwaitsBootAcceptance: s.boot.awaitsOwner,
			HasRebooted:          s.boot.phase == bootRead,
			HasLostGuard:         s.grants.hasLostGuard,
			IsReadingCurrent:     s.clock.acceptedBefore == accepted,
			ScheduledAmps:        s.clock.schedule.amps,
			ScheduledWatts:       s.clock.schedule.watts,
			IsClockStuck:         s.clock.isStuck,
			RefusesTransactions:  s.admission.refusesTransactions,
			Activity:             s.getActivity(now),
			Handover:             details.Handover,

			AcceptedMilliwattsPerAmp: accepted.GetOcpp().GetEncoding().GetMilliwattsPerAmp(),
			AcceptedDivisor:          accepted.GetOcpp().GetEncoding().GetDivisor(),
			StoresTwoPeriods:         s.adaptation.isTwoPeriodsProven,
			HasStrandedVehicle:       resumeFault != "",
			StorageRequest:           s.getStorageRequest(),
			Faults:                   listNonEmpty(s.station.GetFault(), s.upstream.description.fault, s.getHoldFault(), resumeFault, s.observation.findSilenceFault(now), s.adaptation.unitFault),
			Warnings:                 s.listWarnings(),
		},
	}
	if s.boot.firmwareVersion == "" {
		status.Ocpp.UnacceptedFirmwareVersion = s.config.History.unacceptedFirmwareVersion
	}
	s.fillDemand(status)
	s.meters.FillMeasurement(now, status.Ocpp)
	s.fillSharedLimit(status)
	return status
}

func (s *Session) listWarnings() []string {
	return listNonEmpty(
		s.retries.authorizationWarning, s.clock.getWarning(), s.grants.profileIDs.getWarning(), s.adaptation.getWarning(),
		s.upstream.description.warning, s.getAvailabilityWarning(), s.malformedWarning, s.config.History.closeWarning,
	)
}

// listNonEmpty allocates nothing if all texts are empty, as they are in nearly every Status.
func listNonEmpty(texts ...string) (listed []string) {
	for _, text := range texts {
		if text != "" {
			listed = append(listed, text)
		}
	}
	return listed
}

// rateWindow counts a peer's messages in the current second. The reader of its connection limits their bytes.
type rateWindow struct {
	start        time.Time
	messageCount int
}

func (w *rateWindow) admit(now time.Time) bool {
	if now.Sub(w.start) >= time.Second {
		*w = rateWindow{start: now}
	}
	w.messageCount++
	return w.messageCount <= MaxMessagesPerSecond
}

func newRateLimitError() error {
	return fmt.Errorf("%w: more than %d messages in a second", ErrRateLimit, MaxMessagesPerSecond)
}

// parseChargerFrame takes a malformed reply for an error, if it can tell the call.
func (s *Session) parseChargerFrame(message []byte) (codec.Frame, error) {
	frame, isRecovered, err := codec.ParseChargerFrame(s.config.Version, message)
	if err != nil {
		if reply, isUnknown := s.config.Version.ParseUnknownType(message); isUnknown {
			if reply != nil {
				s.sendToCharger(*reply)
			}
			return codec.Frame{Type: codec.TypeResult}, nil // It is ignored like a reply to no call.
		}
	}
	switch latest := s.calls.latest; {
	case !isRecovered:
		return frame, err
	case frame.Type == codec.TypeCall:
		s.malformedWarning = fmt.Sprintf("has sent a malformed %s", frame.Action)
	case frame.ID == "" && latest != nil && latest.kind != profileCall:
		frame.ID = latest.id
	case s.calls.findUnanswered(frame.ID) == nil:
		return codec.Frame{}, err
	}
	return frame, nil
}

// requestInheritedDraw asks for the reports from which the meters derive the inherited draw, unless the first grant may still be on its way.
func (s *Session) requestInheritedDraw(now time.Time) {
	if s.grants.encoding == nil && now.Sub(s.openedAt) > firstGrantTimeout {
		s.queueTrigger(s.config.Version.Choose(codec.ActionStatus, "TransactionEvent"))
		s.queueTrigger("MeterValues")
	}
}
