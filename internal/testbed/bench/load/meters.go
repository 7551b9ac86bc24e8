package load

import (
	"cmp"
	"context"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/testbed/workload"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const meterPeriod = time.Second

// StartMeters sends and records a reading of each of the workload's meters once a second, until stop is called.
func (g *Generator) StartMeters(ctx context.Context) (stop func()) {
	running, cancel := context.WithCancel(ctx)
	var senders sync.WaitGroup
	meters := g.config.Workload.ListMeters()
	for index, meter := range meters {
		if g.isInShard(meter.DepotID) {
			start := time.Now().Add(meterPeriod * time.Duration(index) / time.Duration(len(meters)))
			senders.Go(func() {
				g.sendReadings(ctx, running, meter, &connection{endpoints: g.apiEndpoints, endpointIndex: index}, start)
			})
		}
	}
	return func() {
		cancel()
		senders.Wait()
	}
}

// sendReadings gives up a reading when the next is due, as a meter does.
func (g *Generator) sendReadings(ctx, running context.Context, meter *workload.Meter, c *connection, due time.Time) {
	defer c.close()
	path := "/v1/depots/" + url.PathEscape(meter.DepotID) + "/circuits/" + url.PathEscape(meter.CircuitID) + "/base-load"
	for ; wait.Sleep(running, time.Until(due)) == nil; due = due.Add(meterPeriod) {
		if _, isSilent := g.silentDepotIDs.Load(meter.DepotID); isSilent || time.Since(due) > meterPeriod {
			continue
		}
		request := g.newRequest(http.MethodPut, path, client.Reading{Amps: meter.GenerateReading(), Sequence: new(due.UnixMilli())}, due)
		request.Token, request.Deadline = cmp.Or(g.config.Tokens[token.RoleMeter], request.Token), due.Add(meterPeriod)
		request.firstAttemptTimeout = meterPeriod / 2
		g.recordRequest(request, new(c.send(ctx, request)))
	}
}

// SilenceMeters stops the readings of a depot until resume is called.
func (g *Generator) SilenceMeters(depotID string) (resume func()) {
	g.silentDepotIDs.Store(depotID, true)
	return func() { g.silentDepotIDs.Delete(depotID) }
}
