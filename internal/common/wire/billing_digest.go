package wire

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"regexp"
	"strconv"
	"time"
)

// billingDigestBytes leaves room for a suffix in the 36 characters of an OCPP message id.
const billingDigestBytes = 12

// offlineField is the part of a TransactionEvent that a repetition may change.
var offlineField = regexp.MustCompile(`"offline"\s*:\s*\w+\s*,|,\s*"offline"\s*:\s*\w+`)

// NewBillingMessage gives each repetition of a call the same digest and message id, on whichever gateway.
// A salt that is not empty distinguishes calls whose payloads may be equal.
func NewBillingMessage(ocppVersion, action string, payload []byte, salt string, receivedAt time.Time) *BillingMessage {
	hash := sha256.New()
	hash.Write([]byte(action + "\x00" + salt + "\x00"))
	hash.Write(offlineField.ReplaceAll(payload, nil))
	digest := hash.Sum(nil)[:billingDigestBytes]
	return &BillingMessage{
		OcppVersion: ocppVersion, Action: action, Payload: payload, ReceivedUnixMicros: receivedAt.UnixMicro(),
		Digest: digest, MessageId: hex.EncodeToString(digest),
	}
}

// minIDProbeErrorCount is how many errors and retries of an operator precede the first ID probe.
const minIDProbeErrorCount = 5

// IsIDProbe reports whether the attempt after failureCount failures has a new id, although the CSMS may have carried out a copy.
// A CSMS may repeat an error for the id of that copy for ever, so from some point on every second attempt has a new one.
func (m *BillingMessage) IsIDProbe(failureCount uint32) bool {
	errorCount := failureCount + m.RetryCount
	return m.UnansweredMessageId != "" && errorCount >= minIDProbeErrorCount && (errorCount-minIDProbeErrorCount)%2 == 0
}

// GetAttemptID returns the OCPP message id of the next attempt. It changes after an error, because a CSMS that recognizes
// it would repeat that error. Except in an ID probe, it stays once the CSMS may have carried out a copy, which it must be able to recognize.
func (m *BillingMessage) GetAttemptID() string {
	if m.UnansweredMessageId != "" && !m.IsIDProbe(m.FailureCount) || m.RetryCount == 0 && m.FailureCount == 0 {
		return cmp.Or(m.UnansweredMessageId, m.MessageId)
	}
	return m.MessageId + "-" + strconv.FormatUint(uint64(m.RetryCount), 36) + "-" + strconv.FormatUint(uint64(m.FailureCount), 36)
}
