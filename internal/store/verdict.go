package store

import (
	"time"

	"github.com/veltra-depots/ampgrant/internal/store/core/state"
)

// Verdict says what a restore or override may lose, in the control state and in the record store.
type Verdict struct {
	// The result has everything that was acknowledged before SourceTime. That is the time of the last entry that is known to be committed,
	// since a deposed leader may have appended the others after the lost writes. After an unconfirmed recovery, it is the start of what that has lost.
	SourceTime time.Time `json:"source_time"`
	// IsComplete means that the result has the best of so many given logs that each acknowledged
	// write is in one of them, unless that disk was rolled back. A report does not count: its
	// sender may have gone on without the member that recorded it.
	IsComplete bool `json:"is_complete"`
	// IsProvenComplete means that the log of every voter was given too, so that a minority of old disks hides no write.
	IsProvenComplete bool `json:"is_proven_complete"`
	// MayLackOnlyRecords means that the control state by itself is proven complete, and the record store is not.
	MayLackOnlyRecords bool `json:"may_lack_only_records,omitempty"`
}

// addEarlierLoss takes the start of what an unconfirmed recovery may have lost, which is still missing, or 0.
func (v Verdict) addEarlierLoss(startUnixMicros int64) Verdict {
	if startUnixMicros == 0 {
		return v
	}
	return Verdict{SourceTime: time.UnixMicro(startUnixMicros).UTC()}
}

// getEarlierLossStart returns the argument of addEarlierLoss for the control state of recovered.
func getEarlierLossStart(recovered *state.State) int64 {
	if recovery := recovered.GetRecovery(); recovery.GetMayLackWrites() || recovery != nil && !recovered.IsVersionAtLeast(state.Version5) {
		return max(recovery.RecoveredUnixMicros, 1)
	}
	return 0
}

// combineVerdicts returns the verdict on both groups. One that is proven complete does not bound the time, since it may just have been idle.
func combineVerdicts(control, records Verdict) Verdict {
	combined := Verdict{
		SourceTime: control.SourceTime, IsComplete: control.IsComplete && records.IsComplete, IsProvenComplete: control.IsProvenComplete && records.IsProvenComplete,
		MayLackOnlyRecords: control.IsProvenComplete && !records.IsProvenComplete,
	}
	if !records.IsProvenComplete && (control.IsProvenComplete || records.SourceTime.Before(control.SourceTime)) {
		combined.SourceTime = records.SourceTime
	}
	return combined
}
