package ocpp

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// A gateway stores nothing, so during an outage of the CSMS the billing messages must stay in
// the charger. It repeats a failed one after its retry interval times the number of failures, and
// drops it after a few attempts. So the session raises that number beforehand, and then answers
// with errors. Between two attempts most chargers still report their vehicles.

const (
	// outageDuration is how long the attempts must last.
	outageDuration = 24 * time.Hour
	// errorDelay is how long a call waits for a CSMS that is down. It paces a charger that repeats at once.
	errorDelay = 3 * time.Second
	// maxRetrySeconds bounds the retry interval, and with it the delay after an outage.
	maxRetrySeconds = 120
	// backlogGap is the silence after which a charger's queue counts as empty.
	backlogGap = 3 * time.Second
)

// attemptCounts are tried in this order. The first lasts outageDuration by errorDelay alone, and fits 16 bits.
var attemptCounts = []int{30_000, 1000, 255, 100, 50}

// outageState follows a charger through an outage of the CSMS.
type outageState struct {
	isPreparing bool
	// isPrepared is set if the charger's settings make it repeat a message for outageDuration.
	isPrepared bool
	// settingsRisk says why they do not. observedRisk is a reason that they do not show.
	settingsRisk, observedRisk string
	// allowsOfflineStart is set if the charger accepts every id tag while it is offline.
	allowsOfflineStart bool
	// authorizationWarning is set if its settings show no way to accept an id tag while it is offline.
	authorizationWarning string

	// hasRestarted is set once the charger has certainly restarted, which ends observedRisk.
	hasRestarted    bool
	hasReceivedCall bool
	// firstBillingDigest is that of the connection's first billing message, or 0.
	firstBillingDigest uint64
	// failedRequest is the latest call that has not reached the CSMS, until the charger has moved on.
	failedRequest *request
	// isBlocked is set while that call may keep the charger from reporting a new vehicle. That
	// is assumed from blockedAt on, unless the charger has sent a requested status by then.
	isBlocked bool
	blockedAt time.Time
	// hasSeparateQueue is set once a status has overtaken a failed billing message.
	hasSeparateQueue bool
	// reportsChanges is set once one that nobody had triggered has done so.
	reportsChanges bool
	backlogEndsAt  time.Time
}

func (o *outageState) getWarning() string {
	if risk := cmp.Or(o.observedRisk, o.settingsRisk); risk != "" {
		return "may drop billing messages in an outage of the CSMS, because " + risk
	}
	return ""
}

// keepsFailedCalls reports whether the charger can be sent errors without losing a message.
func (o *outageState) keepsFailedCalls() bool {
	return o.isPrepared && o.observedRisk == ""
}

func (o *outageState) hasBacklog() bool {
	return o.failedRequest != nil || !o.backlogEndsAt.IsZero()
}

// recordRestart is not called for every BootNotification, because many models send one on each connection.
func (o *outageState) recordRestart() {
	o.hasRestarted, o.observedRisk = true, ""
}

// prepareForOutage reads the charger's settings, and writes only those that fall short.
func (s *Session) prepareForOutage() {
	if s.config.Proxy == nil {
		return
	}
	if !s.outage.isPreparing {
		s.outage.isPreparing = true
		s.raiseAttempts(attemptCounts, 0)
	}
	s.readOfflineAuthorization()
}

// readOfflineAuthorization writes neither setting, because the operator decides who may charge.
func (s *Session) readOfflineAuthorization() {
	s.queueCall(s.newSettingRead(codec.SettingOfflineStart, func(_ time.Time, startValue string, _ codec.Frame) {
		s.outage.allowsOfflineStart = false
		if strings.EqualFold(startValue, "true") {
			s.setAuthorizationWarning("")
			s.readTagStorage()
			return
		}
		s.queueCall(s.newSettingRead(codec.SettingLocalAuthorization, func(_ time.Time, localValue string, _ codec.Frame) {
			warning := ""
			if version := s.config.Version; !strings.EqualFold(localValue, "true") {
				warning = fmt.Sprintf("may authorize no new driver in an outage of the CSMS, because its %s is %q and its %s is %q",
					codec.SettingOfflineStart.GetName(version), startValue, codec.SettingLocalAuthorization.GetName(version), localValue)
			}
			s.setAuthorizationWarning(warning)
		}))
	}))
}

// readTagStorage finds out whether every id tag is unknown to the charger. Offline, it would
// refuse one that its local list or its cache has as blocked, and no call shows their entries.
func (s *Session) readTagStorage() {
	s.queueCall(s.newSettingRead(codec.SettingLocalList, func(_ time.Time, _ string, listReply codec.Frame) {
		s.queueCall(s.newSettingRead(codec.SettingAuthorizationCache, func(_ time.Time, _ string, cacheReply codec.Frame) {
			s.outage.allowsOfflineStart = codec.SettingLocalList.IsDisabledIn(listReply) && codec.SettingAuthorizationCache.IsDisabledIn(cacheReply)
		}))
	}))
}

func (s *Session) setAuthorizationWarning(warning string) {
	s.isStatusDue = s.isStatusDue || warning != s.outage.authorizationWarning
	s.outage.authorizationWarning = warning
}

// raiseAttempts reads the setting after each write, because some models accept a value and store
// a lower one. acceptedCount is that of the write before, or 0 if it was not accepted.
func (s *Session) raiseAttempts(candidates []int, acceptedCount int) {
	s.queueCall(s.newSettingRead(codec.SettingAttempts, func(_ time.Time, value string, _ codec.Frame) {
		count, err := strconv.Atoi(value)
		if err != nil {
			count = acceptedCount
		}
		if retrySeconds := getRetrySeconds(count); retrySeconds <= maxRetrySeconds && (acceptedCount > 0 || len(candidates) == 0 || count >= candidates[0]) {
			s.setRetryInterval(retrySeconds)
		} else if len(candidates) == 0 {
			s.finishPreparation(fmt.Sprintf("its %s of %q cannot be raised", codec.SettingAttempts.GetName(s.config.Version), value))
		} else {
			s.writeOutageSetting(codec.SettingAttempts, candidates[0], func(storedValue int) { s.raiseAttempts(candidates[1:], storedValue) })
		}
	}))
}

// getRetrySeconds returns the shortest retry interval with which attemptCount lasts outageDuration.
func getRetrySeconds(attemptCount int) int {
	attemptCount = min(max(attemptCount, 2), attemptCounts[0])
	return int(outageDuration/time.Second)/(attemptCount*(attemptCount-1)/2) + 1
}

// setRetryInterval also shortens the interval. With 60 s, the first message after an outage of a day would be an hour late.
func (s *Session) setRetryInterval(seconds int) {
	s.queueCall(s.newSettingRead(codec.SettingRetryInterval, func(_ time.Time, value string, _ codec.Frame) {
		currentSeconds, _ := strconv.Atoi(value) // An unknown interval counts as 0.
		// Attempts that are not in force yet would be used up sooner.
		if currentSeconds == seconds || currentSeconds > seconds && s.outage.observedRisk != "" {
			s.finishPreparation("")
			return
		}
		s.writeOutageSetting(codec.SettingRetryInterval, seconds, func(storedValue int) {
			risk := ""
			if max(storedValue, currentSeconds) < seconds {
				risk = fmt.Sprintf("its %s of %q cannot be raised", codec.SettingRetryInterval.GetName(s.config.Version), value)
			}
			s.finishPreparation(risk)
		})
	}))
}

// writeOutageSetting calls next with value if the charger has stored it, and otherwise with 0.
func (s *Session) writeOutageSetting(target codec.Setting, value int, next func(storedValue int)) {
	s.queueCall(s.newSettingWrite(target, strconv.Itoa(value), func(status string) {
		switch status {
		case "RebootRequired":
			s.outage.observedRisk = fmt.Sprintf("it needs a Reset to apply its new %s", target.GetName(s.config.Version))
			next(value)
		case "Accepted":
			next(value)
		default:
			next(0)
		}
	}))
}

func (s *Session) finishPreparation(risk string) {
	s.outage.isPreparing = false
	s.outage.isPrepared = risk == ""
	s.outage.settingsRisk = risk
	s.isStatusDue = true
}

// answerWithoutUpstream answers a call in place of the CSMS, or closes the connection, once it has waited long enough.
func (s *Session) answerWithoutUpstream(now time.Time, pending *request) {
	p, o, frame := &s.proxy, &s.outage, pending.frame
	hasWaited := func(delay time.Duration) bool { return s.isDue(now, pending.receivedAt.Add(delay)) }
	isRegistered := p.findUnacceptedBoot() == nil
	// A billing message also waits behind an earlier one on which the CSMS fails.
	hasFailed := pending.isBilling && slices.ContainsFunc(p.requests, func(r *request) bool {
		return !r.failedAt.IsZero() && r != p.inFlight && (r == pending || r.blocksBilling())
	})
	isFailing := p.state != upstreamOpen || p.otherVersion.isInUse || p.isUnresponsive || !isRegistered || hasFailed
	// The charger may not repeat it, and an error for it would make that of the failed message pass for dropped.
	pending.isDeferred = pending.isDeferred || pending.isTriggeredSample && isFailing
	takesOver := pending.isDeferred || pending.isOnlyCopy || pending.isBilling && isFailing && s.needsTransactionID() && p.fitsHandover() ||
		p.mayBeOvertaken(pending) && p.fitsOvertaken(pending)
	mayFail := !takesOver && frame.Action != "Authorize" && isFailing &&
		(o.keepsFailedCalls() || pending.isCalledInvalid() || pending.errorCode != "" && !pending.isOfTransaction())
	switch {
	case pending.canAnswerLocally():
		if p.state == upstreamDown || p.otherVersion.isInUse || p.isUnresponsive || !isRegistered || hasWaited(upstreamReplyTimeout) {
			s.answerRequest(now, pending, s.config.Version.NewStandaloneReply(frame))
		}
	case takesOver && s.storeOnlyCopy(now, pending):
		s.acknowledgeBilling(now, pending)
	case !hasWaited(errorDelay):
	case frame.Action == "Authorize" && isFailing && isRegistered && o.allowsOfflineStart:
		// The charger would decide the same if it knew that it is offline.
		s.answerRequest(now, pending, codec.NewResult("", s.config.Version.EncodeAuthorization("Accepted", now.Add(authorizationLifetime), "")))
	case mayFail && s.storeFailedCall(now, pending):
		s.answerRequest(now, pending, codec.NewError("", cmp.Or(pending.errorCode, "InternalError"), "the CSMS has not accepted the message"))
	case hasWaited(HoldTimeout):
		s.output.Failure = fmt.Errorf("%w to %s within %v", ErrUpstreamUnavailable, frame.Action, HoldTimeout)
	default:
		s.storeFailedCall(now, pending)
	}
}

// storeFailedCall reports whether pending may get an error. Some chargers drop a message at the first, whatever their settings say.
func (s *Session) storeFailedCall(now time.Time, pending *request) bool {
	s.recordFailure(now, pending)
	return !pending.isBilling || s.awaitStorage(now, &pending.storageRequest)
}

// storeOnlyCopy reports whether pending may get a result in place of the CSMS's.
func (s *Session) storeOnlyCopy(now time.Time, pending *request) bool {
	if !pending.isOnlyCopy {
		pending.isOnlyCopy, pending.storageRequest = true, 0
	}
	return s.awaitStorage(now, &pending.storageRequest)
}

// recordFailure assumes a vehicle until the charger shows that it can report one.
func (s *Session) recordFailure(now time.Time, pending *request) {
	o := &s.outage
	if o.failedRequest == nil || !o.failedRequest.isBilling || pending.isBilling {
		s.isStatusDue = s.isStatusDue || o.failedRequest == nil
		o.failedRequest = pending
	}
	if !o.isBlocked && !o.hasSeparateQueue && o.blockedAt.IsZero() {
		o.blockedAt = now.Add(backlogGap)
		s.requestStatuses()
	}
}

// observeNextCall takes a call that is no repetition, and finds out what has become of the failed one.
func (s *Session) observeNextCall(added *request) {
	o := &s.outage
	o.hasReceivedCall = true
	if o.failedRequest == nil {
		return
	}
	// Some models queue their statuses with the billing messages, but no other calls.
	if o.failedRequest.isBilling && !added.isOfBillingQueue() && added.frame.Action != codec.ActionStatus && !bytes.Contains(added.frame.Payload, []byte("AvailabilityState")) {
		return
	}
	s.isStatusDue = s.isStatusDue || o.isBlocked
	o.isBlocked, o.blockedAt = false, time.Time{}
	if o.failedRequest.isBilling && !added.isOfBillingQueue() {
		o.hasSeparateQueue = true
		return
	}
	if o.failedRequest.isBilling && slices.Contains(s.proxy.requests, o.failedRequest) {
		o.failedRequest.isAnswered, o.failedRequest.isOnlyCopy = true, true
		s.isStatusDue = true
		if o.failedRequest.isOfTransaction() {
			o.observedRisk = fmt.Sprintf("it has not repeated a failed %s", o.failedRequest.frame.Action)
		}
		s.deferIfRejected(o.failedRequest)
	}
	o.failedRequest = nil
}

// relayReply passes the CSMS's reply to a call that the charger still waits for.
func (s *Session) relayReply(now time.Time, answered *request, reply codec.Frame) {
	o := &s.outage
	if answered.repeats(o.failedRequest) {
		o.failedRequest, o.backlogEndsAt = nil, now.Add(backlogGap)
	}
	s.answerRequest(now, answered, reply)
}

// stepBacklog returns to the reported demand once the charger has emptied its queue.
func (s *Session) stepBacklog(now time.Time) {
	o := &s.outage
	if s.isDue(now, o.blockedAt) {
		o.isBlocked = o.failedRequest != nil
		o.blockedAt = time.Time{}
		s.isStatusDue = true
	}
	if o.isBlocked {
		s.station.recordUnobserved(now)
	}
	if o.failedRequest != nil || !s.isDue(now, o.backlogEndsAt) {
		return
	}
	o.isBlocked = false
	o.backlogEndsAt = time.Time{}
	s.isStatusDue = true
	for id := range s.station.outlets {
		if target := &s.station.outlets[id]; target.queuedDemand != demandUnknown {
			target.setDemand(target.queuedDemand)
		}
	}
}
