package load

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
	"github.com/veltra-depots/ampgrant/internal/testbed/workload"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	floodConnectionCount = 512
	// floodSendTimeout is how long a batch of the flood may wait for a connection. It then counts as shed.
	floodSendTimeout = 100 * time.Millisecond
)

// createFloodTokens does nothing unless the generator sends the flood of workload.Overload.
func (g *Generator) createFloodTokens(ctx context.Context) error {
	if g.config.Workload.Name != workload.Overload || len(g.apiEndpoints) == 0 {
		return nil
	}
	for index := range workload.FloodTokenCount {
		spec := client.TokenSpec{ID: fmt.Sprintf("flood.%s.%d", g.keyPrefix, index), Role: string(rules.TierOperator)}
		request := g.newRequest(http.MethodPost, "/v1/tokens", spec, time.Now())
		var created client.CreatedToken
		if err := sendOnce(ctx, g.apiEndpoints, request).decode(request, &created); err != nil {
			return err
		}
		g.floodTokens = append(g.floodTokens, created.Bearer)
	}
	return nil
}

func (s *Sender) newFloodRequest(event *workload.Event, scheduled time.Time) *Request {
	request := s.generator.newRuleRequest(event, scheduled)
	s.floodCount++
	request.Token, request.sendDeadline = s.generator.floodTokens[s.floodCount%len(s.generator.floodTokens)], scheduled.Add(floodSendTimeout)
	return request
}

// handleFloodReply takes no backpressure for a failure.
func (s *Sender) handleFloodReply(request *Request, reply *Reply) {
	if reply.StatusCode != http.StatusTooManyRequests && !errors.Is(reply.Err, errNotSent) {
		s.handleWriteReply(request, reply)
		return
	}
	s.generator.recordRequest(request, reply)
	recorder := &s.generator.recorder
	recorder.mutex.Lock()
	defer recorder.mutex.Unlock()
	recorder.statistics.ShedChangeCount += int64(request.changeCount)
}
