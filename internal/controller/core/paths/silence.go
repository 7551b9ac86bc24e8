package paths

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/detector"
)

const (
	// PingPeriod is how often a controller pings each gateway.
	PingPeriod = 40 * time.Millisecond
	// CheckPeriod is how often to call SilenceDetector.Check.
	CheckPeriod = 20 * time.Millisecond
	// GatewayTimeout is the silence after which frames go around a gateway. A false
	// alarm costs one more transmission of the frames that are unanswered.
	GatewayTimeout = 4 * PingPeriod
	// IsolationTimeout is the silence of all gateways after which a controller gives up
	// its depots. A false alarm costs two fences for each charger.
	IsolationTimeout = 5 * PingPeriod

	// A silent peer counts again once it has answered for minRecoveryTime, and for
	// twice as long after each further silence within flapInterval.
	minRecoveryTime = 500 * time.Millisecond
	maxRecoveryTime = 16 * time.Second
	flapInterval    = time.Minute
)

// SilenceDetector decides whether a peer has stopped answering pings.
type SilenceDetector struct {
	baseTimeout time.Duration
	timeout     detector.AdaptiveTimeout
	checkedAt   time.Duration
	// silence leaves out the time in which this process was itself late.
	silence  time.Duration
	isSilent bool
	// failedAt is the latest check at which silence exceeded the timeout.
	failedAt     time.Duration
	recoveryTime time.Duration
}

// NewSilenceDetector returns a detector of a peer that has answered at now.
func NewSilenceDetector(baseTimeout, now time.Duration) *SilenceDetector {
	return &SilenceDetector{baseTimeout: baseTimeout, checkedAt: now, failedAt: now - flapInterval}
}

// Check records whether the peer has answered since the previous call, and reports whether it is silent.
func (d *SilenceDetector) Check(now time.Duration, hasAnswered bool) (isSilent bool) {
	// If this check is late, so are the pings, and the answers may wait to be read.
	elapsed := min(now-d.checkedAt, CheckPeriod)
	d.checkedAt = now
	if hasAnswered {
		d.timeout.ObserveSilence(d.silence, d.baseTimeout, now)
		d.silence = 0
	} else {
		d.silence += elapsed
	}
	switch {
	case d.silence < d.timeout.GetTimeout(d.baseTimeout, now):
		d.isSilent = d.isSilent && now-d.failedAt < d.recoveryTime
		return d.isSilent
	case d.isSilent:
	case now-d.failedAt < flapInterval:
		d.recoveryTime = min(2*d.recoveryTime, maxRecoveryTime)
	default:
		d.recoveryTime = minRecoveryTime
	}
	d.isSilent, d.failedAt = true, now
	return true
}

// SkipCheck replaces Check while an answer may be waiting to be read. The time since the previous call does not count.
func (d *SilenceDetector) SkipCheck(now time.Duration) {
	d.checkedAt = now
}

// GetSilence returns for how long the peer has not answered.
func (d *SilenceDetector) GetSilence() time.Duration {
	return d.silence
}
