package storeclient

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/stream"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
)

const (
	// siteRetryInterval replaces retryInterval for a site, whose attempts cross a metered link.
	siteRetryInterval = 250 * time.Millisecond
	// siteQueryTimeout exceeds the timeout of every query at an api node.
	siteQueryTimeout = 5 * time.Second
)

// Site is what a site node offers to api nodes.
type Site interface {
	BuildReport() *wire.SiteReport
	// AnswerQuery is called concurrently.
	AnswerQuery(ctx context.Context, query *wire.SiteQuery) *wire.SiteAnswer
}

// SetSite starts a site node's reports to each member, and its answers to their queries.
func (c *Client) SetSite(site Site) {
	c.tracker.site.Store(&site)
}

// getTimeouts returns how long a member may be silent, and the wait before another attempt.
func getTimeouts(localNode *node.Node) (silence, retry time.Duration) {
	if localNode.Credentials.Role == pki.RoleSite {
		return wire.SiteSilenceTimeout, siteRetryInterval
	}
	return silenceTimeout, retryInterval
}

// serveSite replaces reportNode for a site. It runs a pair of streams until one fails. No report or urgent query waits behind a large answer.
func (t *leaderTracker) serveSite(ctx context.Context, member *memberWatch) error {
	site := t.site.Load()
	if site == nil {
		return nil
	}
	streams, ctx := errgroup.WithContext(ctx)
	pairID := rand.Uint64() | 1
	for _, isBulk := range []bool{false, true} {
		streams.Go(func() error {
			return serveSiteStream(ctx, member.store, *site, &wire.SiteMessage{StreamPairId: pairID, IsBulk: isBulk})
		})
	}
	return streams.Wait()
}

func serveSiteStream(ctx context.Context, store rpc.StoreClient, site Site, opening *wire.SiteMessage) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	transport, err := store.ServeSite(ctx, grpc.WaitForReady(true))
	if err != nil {
		return err
	}
	turn := semaphore.NewWeighted(1)
	send := func(waitCtx context.Context, message *wire.SiteMessage) {
		if turn.Acquire(waitCtx, 1) != nil {
			return
		}
		defer turn.Release(1)
		if err := transport.Send(message); err != nil {
			cancel(err)
		}
	}
	if send(ctx, opening); opening.IsBulk {
		stream.PaceUplink(transport.Context())
	} else {
		workers.Go(func() { sendSiteReports(ctx, site, func(message *wire.SiteMessage) { send(ctx, message) }) })
	}
	for {
		query, err := transport.Recv()
		if err != nil {
			return err
		}
		// The member bounds the queries that wait, and the timeout the answers that nobody waits for.
		workers.Go(func() {
			queryCtx, cancelQuery := context.WithTimeout(ctx, siteQueryTimeout)
			defer cancelQuery()
			send(queryCtx, &wire.SiteMessage{Answer: site.AnswerQuery(queryCtx, query)})
		})
	}
}

// sendSiteReports reports a new epoch, condition or readiness at once, and all else with the next heartbeat.
func sendSiteReports(ctx context.Context, site Site, send func(*wire.SiteMessage)) {
	var sent *wire.SiteReport
	for sentAt := (time.Time{}); ctx.Err() == nil; _ = wait.Sleep(ctx, siteRetryInterval) {
		report := site.BuildReport()
		isChanged := report.UnavailableReason != sent.GetUnavailableReason() || report.Summary.GetEpoch() != sent.GetSummary().GetEpoch() ||
			report.Summary != nil && report.Summary.GetCondition() != sent.Summary.GetCondition()
		if isChanged || time.Since(sentAt) >= wire.SiteHeartbeatInterval {
			sent, sentAt = report, time.Now()
			send(&wire.SiteMessage{Report: report})
		}
	}
}

// findSiteRelay returns the leader, which every site that is online reaches, or else any member with a log, or nil.
func (t *leaderTracker) findSiteRelay() rpc.StoreClient {
	if leader, _ := t.getLeader(); leader != nil {
		return leader.member.store
	}
	return t.findBestLog()
}

// QuerySite makes one attempt. It is for api nodes, and needs no majority.
func (c *Client) QuerySite(ctx context.Context, query *wire.SiteQuery) (*wire.SiteAnswer, error) {
	store := c.tracker.findSiteRelay()
	if store == nil {
		return nil, ErrUnavailable
	}
	return store.QuerySite(ctx, query)
}

// ListSites returns the latest reports of the sites. It is for api nodes, and needs no majority.
func (c *Client) ListSites(ctx context.Context) ([]*wire.ReportingSite, error) {
	store := c.tracker.findSiteRelay()
	if store == nil {
		return nil, ErrUnavailable
	}
	response, err := store.ListSites(ctx, &wire.ListSitesRequest{})
	return response.GetSites(), err
}
