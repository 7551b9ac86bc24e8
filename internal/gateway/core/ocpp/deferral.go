package ocpp

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/codec"
)

// A billing message on which the CSMS keeps failing is deferred: the gateway answers it, so that later
// ones can pass, and repeats its own copy. This file decides which messages the limited room goes to.

const (
	// rejectionDuration is how long a billing message that the CSMS calls invalid holds up the later
	// ones. It exceeds the time that the usual numbers of attempts take.
	rejectionDuration  = 15 * time.Minute
	deferredRetryDelay = 15 * time.Minute
	// The deferred messages leave half of the handover to the others.
	maxDeferredCount = 16
	maxDeferredBytes = maxHandoverBytes / 2
)

// importance orders the calls by what their loss costs.
type importance int

const (
	importanceOfStatus importance = iota
	importanceOfNotification
	importanceOfSample
	// importanceOfBill is that of a start, an end or an authorization, without which the CSMS cannot bill.
	importanceOfBill
)

var descendingImportances = []importance{importanceOfBill, importanceOfSample, importanceOfNotification, importanceOfStatus}

func getImportance(frame codec.Frame) importance {
	contains := func(text string) bool { return bytes.Contains(frame.Payload, []byte(text)) }
	switch frame.Action {
	case codec.ActionStatus:
		return importanceOfStatus
	case "StartTransaction", "StopTransaction":
		return importanceOfBill
	case "TransactionEvent":
		if !contains(`"Updated"`) || contains(`"idToken"`) {
			return importanceOfBill
		}
		return importanceOfSample
	}
	if contains(`"transactionId"`) && findTransactionID(frame.Payload) != "" {
		return importanceOfSample
	}
	return importanceOfNotification
}

// deferIfRejected lets later billing messages pass one that the CSMS is unlikely to take soon.
// The charger keeps a start or an end for outageDuration if deferring it would give up another.
func (s *Session) deferIfRejected(r *request) {
	duration := r.failedAt.Sub(cmp.Or(r.firstErrorAt, r.failedAt))
	if r.isDeferred || duration < outageDuration && r.isOfTransaction() && !r.isCalledInvalid() {
		return
	}
	fits, hasWaited := s.proxy.fitsDeferred(r), duration >= rejectionDuration
	if r.importance == importanceOfBill {
		hasWaited = hasWaited && fits
	} else if !fits {
		// The CSMS has rejected such messages for hours. With one of them passing at a time, the charger's queue would only grow.
		hasWaited = hasWaited || slices.ContainsFunc(s.proxy.requests, func(other *request) bool {
			return other.isDeferred && other.frame.Action == r.frame.Action && other.importance == r.importance && other.errorCode == r.errorCode
		})
	}
	if r.isOnlyCopy || hasWaited || duration >= outageDuration {
		r.isDeferred, s.isStatusDue = true, true
	}
}

// fitsDeferred reports whether added displaces only less important messages. A start needs room for its end too.
func (p *proxyState) fitsDeferred(added *request) bool {
	count, byteCount := 1, len(added.getAbridgedFrame().Payload)
	if added.frame.Action == "StartTransaction" {
		count, byteCount = 2, byteCount+maxDeferredBytes/8
	}
	for _, r := range p.requests {
		if r.isDeferred && r.importance >= added.importance {
			count, byteCount = count+1, byteCount+len(r.getAbridgedFrame().Payload)
		}
	}
	return count <= maxDeferredCount && byteCount <= maxDeferredBytes
}

// limitDeferredRequests keeps the most important of them that fit, and the newest among equals.
func (s *Session) limitDeferredRequests() {
	p, count, byteCount := &s.proxy, 0, 0
	for _, selected := range descendingImportances {
		for index, r := range slices.Backward(p.requests) {
			if !r.isDeferred || r.importance != selected {
				continue
			}
			size := len(r.getAbridgedFrame().Payload)
			if count < maxDeferredCount && byteCount+size <= maxDeferredBytes {
				count, byteCount = count+1, byteCount+size
			} else if r.isOnlyCopy && r.isAnswered && r != p.inFlight {
				p.requests = slices.Delete(p.requests, index, index+1)
				p.lossWarning, s.isStatusDue = fmt.Sprintf("has given up a %s on which the CSMS kept failing", r.frame.Action), true
			}
		}
	}
}

func (p *proxyState) getDeferralWarning() string {
	if kept := p.findRequest(func(r *request) bool { return r.isOfOtherVersion }); kept != nil {
		return fmt.Sprintf("has a %s that can reach the CSMS only on a connection with %s", kept.frame.Action, findCallVersion(kept.frame))
	}
	if index := slices.IndexFunc(p.requests, func(r *request) bool { return r.isDeferred && !r.firstErrorAt.IsZero() }); index >= 0 {
		return fmt.Sprintf("has a %s on which the CSMS keeps failing, which the gateway repeats every %.0f minutes", p.requests[index].frame.Action, deferredRetryDelay.Minutes())
	}
	return ""
}
