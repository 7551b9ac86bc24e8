package ocpp

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// A transaction message that cannot be saved must stay in the charger. That repeats a failed one after its retry
// interval times the number of failures, and drops it after a few attempts. So the session raises that number
// beforehand. It can then answer with errors, instead of closing a connection that a cut may need.

const (
	// outageDuration is how long the attempts must last.
	outageDuration = 24 * time.Hour
	// maxRetrySeconds bounds the retry interval, and with it the delay after an outage.
	maxRetrySeconds = 120
)

// attemptCounts are tried in this order. The first lasts outageDuration at one attempt in 3 s, and fits 16 bits.
var attemptCounts = []int{30_000, 1000, 255, 100, 50}

// retryState is what the charger's settings say of its behaviour without a CSMS.
type retryState struct {
	isPreparing bool
	// isPrepared is set if its settings make it repeat a message for outageDuration.
	isPrepared bool
	// observedRisk, unless it is empty, says why it may not do so all the same.
	observedRisk string
	// hasRestarted is set once it has certainly restarted, which ends observedRisk.
	hasRestarted bool
	// allowsOfflineStart is set if it accepts every id tag while it is offline.
	allowsOfflineStart bool
	// authorizationWarning is set if its settings show no way to accept an id tag while it is offline.
	authorizationWarning string
}

// isReliable reports whether the charger can be sent errors without losing a message.
func (o *retryState) isReliable() bool {
	return o.isPrepared && o.observedRisk == ""
}

// recordRestart is not called for every BootNotification, because many models send one on each connection.
func (o *retryState) recordRestart() {
	o.hasRestarted, o.observedRisk = true, ""
}

// prepareForOutage reads the charger's settings, and writes only those that fall short.
func (s *Session) prepareForOutage() {
	if !s.retries.isPreparing && !s.config.IsExperiment {
		s.retries.isPreparing = true
		s.raiseAttempts(attemptCounts, 0)
	}
	if s.proxy != nil {
		s.readOfflineAuthorization()
	}
}

func (s *Session) recordDroppedMessage() {
	if s.retries.observedRisk == "" {
		s.retries.observedRisk, s.isStatusDue = "it has not repeated a billing message after an error", true
	}
}

// readOfflineAuthorization writes neither setting, because the operator decides who may charge.
func (s *Session) readOfflineAuthorization() {
	s.queueCall(s.newSettingRead(codec.SettingOfflineStart, func(_ time.Time, startValue string, _ codec.Frame) {
		s.retries.allowsOfflineStart = false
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
			s.retries.allowsOfflineStart = codec.SettingLocalList.IsDisabledIn(listReply) && codec.SettingAuthorizationCache.IsDisabledIn(cacheReply)
		}))
	}))
}

func (s *Session) setAuthorizationWarning(warning string) {
	s.isStatusDue = s.isStatusDue || warning != s.retries.authorizationWarning
	s.retries.authorizationWarning = warning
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
			s.finishPreparation(false)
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
		if currentSeconds == seconds || currentSeconds > seconds && s.retries.observedRisk != "" {
			s.finishPreparation(true)
			return
		}
		s.writeOutageSetting(codec.SettingRetryInterval, seconds, func(storedValue int) {
			s.finishPreparation(max(storedValue, currentSeconds) >= seconds)
		})
	}))
}

// writeOutageSetting calls next with value if the charger has stored it, and otherwise with 0.
func (s *Session) writeOutageSetting(target codec.Setting, value int, next func(storedValue int)) {
	s.queueCall(s.newSettingWrite(target, strconv.Itoa(value), func(status string) {
		switch status {
		case "RebootRequired":
			s.retries.observedRisk = fmt.Sprintf("it needs a Reset to apply its new %s", target.GetName(s.config.Version))
			next(value)
		case "Accepted":
			next(value)
		default:
			next(0)
		}
	}))
}

func (s *Session) finishPreparation(isPrepared bool) {
	s.retries.isPreparing, s.retries.isPrepared = false, isPrepared
	s.isStatusDue = true
}
