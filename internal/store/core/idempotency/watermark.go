package idempotency

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// maxNewCallAge covers the upload and the pacing of a large write.
const maxNewCallAge = time.Minute

// Watermark is a wire.KeyWatermark: all that remains of a token's evicted records.
type Watermark struct {
	HasEvictions                              bool
	MaxCallUnixMicros, MaxAheadCallUnixMicros int64
}

// getEvictedTime returns the time with which a record enters its watermark when c evicts it. MaxAheadCallUnixMicros
// refuses no call within maxNewCallAge of the store's clock, so a time that is no further ahead by now counts as a usual one.
func (c Call) getEvictedTime(recorded CallTime) CallTime {
	if unixMicros := recorded.GetUnixMicros(); !c.KeepsAheadTimes && unixMicros <= c.StoreUnixMicros+maxNewCallAge.Microseconds() {
		return CallTime(unixMicros)
	}
	return recorded
}

// RecordEviction raises the watermark to the call time of an evicted record.
func (w *Watermark) RecordEviction(callTime CallTime) {
	*w = Watermark{true, max(w.MaxCallUnixMicros, int64(callTime)), max(w.MaxAheadCallUnixMicros, -int64(callTime))}
}

// CheckCallTime refuses a call with an unknown key if an evicted record may have its call time.
func (w Watermark) CheckCallTime(call Call) *wire.Refusal {
	write, horizon := call.Prepared.Write, w.MaxCallUnixMicros
	if age := time.UnixMicro(call.StoreUnixMicros).Sub(time.UnixMicro(write.CallUnixMicros)); age.Abs() > maxNewCallAge {
		horizon = max(horizon, w.MaxAheadCallUnixMicros)
	}
	if call.GetCallTime() == 0 || write.CallUnixMicros > horizon {
		return nil
	}
	return call.Refuse(wire.Refusal_CODE_CONFLICT,
		"the store has forgotten this token's keys up to the Ampgrant-Call-Time %d, so it cannot tell whether the call of %d was applied, "+
			"and applied nothing now; read the current state, check the client's clock, and make a new call", horizon, write.CallUnixMicros)
}

// checkCall also refuses a call without a call time, which any evicted record may belong to.
func (w Watermark) checkCall(call Call) *wire.Refusal {
	if !w.HasEvictions || call.Prepared.Write.CallUnixMicros != 0 {
		return w.CheckCallTime(call)
	}
	alternative := "an If-Match with the current version of a rule or of the topology"
	if call.IsReading() {
		alternative = "a sequence in the reading"
	}
	return call.Refuse(wire.Refusal_CODE_PRECONDITION_REQUIRED,
		"the store has evicted earlier keys of token %s, so it cannot tell this write from a late copy, and applied nothing; "+
			"send the header Ampgrant-Call-Time with the Unix time in microseconds at which the call began, or %s", call.Token.Id, alternative)
}

// Refuse returns a refusal about the call's key.
func (c Call) Refuse(code wire.Refusal_Code, format string, arguments ...any) *wire.Refusal {
	err := invalid.Errorf("Idempotency-Key", c.Prepared.Write.IdempotencyKey, format, arguments...)
	return &wire.Refusal{Code: code, Field: err.Field, Value: err.Value, Message: err.Message}
}
