package chaos

import (
	"context"
	"time"

	"github.com/veltra-depots/ampgrant/internal/testbed/bench"
	"github.com/veltra-depots/ampgrant/internal/testbed/bench/abuse"
)

// sendAbuse outlasts a lease, so that stalled renewals would show as expiries.
func (i *injection) sendAbuse(ctx context.Context) error {
	return i.runAbuse(ctx, pastLeaseDuration, func() error { return nil })
}

// forceTakeoverDuringAbuse makes a successor take over the largest depot and rule set.
func (i *injection) forceTakeoverDuringAbuse(ctx context.Context) error {
	return i.runAbuse(ctx, 2*maxBriefDuration, func() error { return i.forceTakeover(ctx) })
}

func (i *injection) runAbuse(ctx context.Context, duration time.Duration, injectFault func() error) error {
	abuser, err := abuse.Prepare(ctx, bench.GetTarget(i.cluster), bench.GetAbuseFraction(i.config.Workload))
	if err != nil {
		return err
	}
	i.logStep("send the most expensive requests for %v", duration)
	done := make(chan struct{})
	go func() {
		defer close(done)
		abuser.Run(ctx, duration)
	}()
	err = injectFault()
	<-done
	if err != nil {
		return err
	}
	return abuser.Remove(ctx)
}
