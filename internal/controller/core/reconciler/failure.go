package reconciler

import (
	"errors"
	"fmt"
	"runtime/debug"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/controller/core/unit"
)

// epochRequestInterval bounds the rate of epochs if each of them fails, and is the delay before a lost request is repeated.
const epochRequestInterval = time.Second

// ErrFailed is the error of Attach after a Failure. It is no refusal: the claim of the next epoch attaches the charger again.
var ErrFailed = errors.New("an assertion has failed, and the depot awaits a new epoch")

// Failure is a failed assertion. The reconciler's state may then be inconsistent, so it grants and reports nothing
// more, and asks the store for a new epoch. That is a takeover, which is safe at any moment (S8).
// Crashing instead would pass the same input to one controller after another.
type Failure struct {
	Message string
	Stack   []byte
}

func (r *Reconciler) recoverFailure() {
	if cause := recover(); cause != nil {
		r.failure = &Failure{fmt.Sprint(cause), debug.Stack()}
	}
}

// stepFailed is Step after a Failure.
func (r *Reconciler) stepFailed(now unit.Instant) (output Output) {
	if !r.isFailureReported {
		output.Failure, r.isFailureReported = r.failure, true
	}
	if now.Sub(r.epochRequestedAt) >= epochRequestInterval {
		r.epochRequestedAt = now
		output.Write = &wire.DepotWrite{DepotId: r.depotID, Epoch: uint64(r.epoch), EndsEpoch: true}
	}
	r.scanAt = r.epochRequestedAt.Add(epochRequestInterval)
	return output
}

func (r *Reconciler) summarizeFailure() *wire.DepotSummary {
	return &wire.DepotSummary{
		DepotId: r.depotID, Epoch: uint64(r.epoch), Revision: uint64(r.shared.Revision), Labels: r.labels,
		ChargerCount: int32(len(r.chargers)), AssertionFailure: r.failure.Message,
	}
}
