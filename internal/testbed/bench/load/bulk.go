package load

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

// openBulkPool sends single rule writes through client.BulkWriter, with one for each api node and token. Its
// replies are those of the single writes, so the history does not show the difference.
func (g *Generator) openBulkPool(ctx context.Context, handleReply func(*Request, *Reply)) *pool {
	httpClient := client.WithHealthChecks(&http.Client{Transport: &http.Transport{
		TLSClientConfig: &tls.Config{RootCAs: g.config.RootCAs}, ForceAttemptHTTP2: true, MaxIdleConnsPerHost: g.config.ConnectionCount,
	}})
	urls := g.config.APIURLs
	writers := make([]map[string]*client.BulkWriter, len(urls))
	for index, url := range urls {
		writers[index] = map[string]*client.BulkWriter{}
		for _, token := range g.config.Tokens {
			c := client.New(url, token, slices.Concat(urls[index+1:], urls[:index])...)
			c.HTTPClient, writers[index][token] = httpClient, c.NewBulkWriter()
		}
	}
	p := newPool(g.recordWriteStart, handleReply)
	for index := range g.config.ConnectionCount {
		p.workers.Go(func() {
			defer httpClient.CloseIdleConnections()
			p.runWorker(ctx, func(ctx context.Context, request *Request) Reply {
				return sendInBulk(ctx, writers[index%len(urls)][request.Token], request)
			})
		})
	}
	return p
}

func sendInBulk(ctx context.Context, writer *client.BulkWriter, request *Request) Reply {
	reply := Reply{Sent: time.Now(), AttemptCount: 1}
	options := client.WriteOptions{IdempotencyKey: request.IdempotencyKey}
	var result *client.WriteResult
	if put := request.event.Put; put != nil {
		result, reply.Err = writer.PutRule(ctx, put.ID, put.Rule, options)
	} else {
		result, reply.Err = writer.DeleteRule(ctx, request.event.Delete.ID, options)
	}
	reply.Received = time.Now()
	reply.SlowestAnswer = reply.Received.Sub(reply.Sent)
	if reply.Err == nil {
		reply.StatusCode = http.StatusOK
		reply.Body, reply.Err = json.Marshal(client.BulkResult{Version: result.Version})
	} else if problem, isProblem := errors.AsType[*client.Problem](reply.Err); isProblem && !errors.Is(reply.Err, client.ErrOutcomeUnknown) {
		reply.StatusCode = problem.Status
		reply.Body, reply.Err = json.Marshal(problem)
	}
	return reply
}
