package store

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/stream"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
)

const (
	// siteReportTimeout is the silence after which a member forgets a site's report.
	siteReportTimeout = 10 * time.Second
	// maxSiteReportBytes bounds what one site adds to every list of depots. A depot's labels take up to half of it.
	maxSiteReportBytes = 64 << 10
	// maxSiteQueryCount bounds the queries that wait for one stream.
	maxSiteQueryCount = 64
)

// siteTable has the latest stream of each site node, by name. Every member has its own, so that status needs no majority.
type siteTable struct {
	mutex sync.Mutex
	links map[string]*siteLink
	// bulkLinks has the open streams for the queries that are not urgent.
	bulkLinks map[sitePair]*siteLink
}

// sitePair identifies the two streams of a site. Its id is 0 for a site that has only one.
type sitePair struct {
	name string
	id   uint64
}

// siteLink is one stream of a site.
type siteLink struct {
	peer    pki.Peer
	ctx     context.Context
	queries chan *wire.SiteQuery
	slots   *semaphore.Weighted

	// siteTable.mutex guards the fields below.
	pair       sitePair
	report     *wire.SiteReport
	reportedAt time.Time
	lastNumber uint64
	waiters    map[uint64]chan<- *wire.SiteAnswer
}

// ServeSite passes queries to a site, and takes its answers and reports.
func (s *server) ServeSite(transport rpc.Store_ServeSiteServer) error {
	if err := node.RequireRole(transport.Context(), pki.RoleSite); err != nil {
		return err
	}
	peer, err := node.GetPeer(transport.Context())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(transport.Context())
	link := &siteLink{
		peer: peer, ctx: ctx, queries: make(chan *wire.SiteQuery), slots: semaphore.NewWeighted(maxSiteQueryCount), waiters: map[uint64]chan<- *wire.SiteAnswer{},
	}
	defer s.sites.removeBulkLink(link)
	s.runStream(ctx, cancel, func() error { return link.sendQueries(transport) }, func() error {
		for {
			message, err := transport.Recv()
			if message.GetIsBulk() {
				stream.PaceUplink(ctx)
			}
			if err == nil {
				err = s.sites.handleMessage(link, message, time.Now())
			}
			if err != nil {
				return err
			}
		}
	})
	return context.Cause(ctx)
}

func (l *siteLink) sendQueries(transport rpc.Store_ServeSiteServer) error {
	for {
		select {
		case query := <-l.queries:
			if err := transport.Send(query); err != nil {
				return err
			}
		case <-l.ctx.Done():
			return nil
		}
	}
}

// hasDepot reports whether l, which may be nil, is open and has recently reported a summary. It needs siteTable.mutex.
func (l *siteLink) hasDepot(now time.Time) bool {
	return l != nil && l.ctx.Err() == nil && l.report.GetSummary() != nil && now.Sub(l.reportedAt) < wire.SiteSilenceTimeout
}

func (t *siteTable) handleMessage(link *siteLink, message *wire.SiteMessage, now time.Time) error {
	if summary := message.Report.GetSummary(); summary != nil && summary.DepotId != link.peer.DepotID {
		return denyOtherDepot(link.peer, summary.DepotId)
	}
	if sizeBytes := message.Report.SizeVT(); sizeBytes > maxSiteReportBytes {
		return status.Errorf(codes.InvalidArgument, "the report has %d bytes; the limit is %d", sizeBytes, maxSiteReportBytes)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if message.StreamPairId != 0 && link.pair.id == 0 && link.ctx.Err() == nil {
		if link.pair = (sitePair{link.peer.Name, message.StreamPairId}); message.IsBulk {
			if t.bulkLinks == nil {
				t.bulkLinks = map[sitePair]*siteLink{}
			}
			t.bulkLinks[link.pair] = link
		}
	}
	if message.Report != nil {
		if t.links == nil {
			t.links = map[string]*siteLink{}
		}
		// A spare process has the name of the depot's owner, and must not take its queries.
		if link.report, link.reportedAt = message.Report, now; link.hasDepot(now) || !t.links[link.peer.Name].hasDepot(now) {
			t.links[link.peer.Name] = link
		}
	}
	if waiter := link.waiters[message.Answer.GetNumber()]; waiter != nil {
		delete(link.waiters, message.Answer.Number)
		waiter <- message.Answer
	}
	return nil
}

func (t *siteTable) removeBulkLink(link *siteLink) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.bulkLinks[link.pair] == link {
		delete(t.bulkLinks, link.pair)
	}
}

// QuerySite returns the site's answer unchecked. The api node decodes it, and knows which depot it may describe.
func (s *server) QuerySite(ctx context.Context, query *wire.SiteQuery) (*wire.SiteAnswer, error) {
	if err := node.RequireRole(ctx, pki.RoleAPI); err != nil {
		return nil, err
	}
	errSilent := status.Errorf(codes.Unavailable, "the site %q does not report to %s", query.SiteName, s.node.Name)
	link := s.sites.findLink(query.SiteName, node.IsUrgentCall(query.Method, nil), time.Now())
	if link == nil {
		return nil, errSilent
	}
	if !link.slots.TryAcquire(1) {
		return nil, status.Errorf(codes.ResourceExhausted, "%d queries are waiting for the site %q", maxSiteQueryCount, query.SiteName)
	}
	defer link.slots.Release(1)
	answers := make(chan *wire.SiteAnswer, 1)
	defer s.sites.addWaiter(link, query, answers)()
	for unsent := link.queries; ; {
		select {
		case unsent <- query:
			unsent = nil
		case answer := <-answers:
			return answer, node.ReserveResponse(ctx, answer.SizeVT())
		case <-link.ctx.Done():
			return nil, errSilent
		case <-ctx.Done():
			return nil, status.FromContextError(ctx.Err()).Err()
		}
	}
}

// findLink returns nil for a site that is silent, so that no query waits for a cut uplink.
func (t *siteTable) findLink(name string, isUrgent bool, now time.Time) *siteLink {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	switch link := t.links[name]; {
	case link == nil || now.Sub(link.reportedAt) >= wire.SiteSilenceTimeout:
		return nil
	case isUrgent:
		return link
	default:
		return cmp.Or(t.bulkLinks[link.pair], link)
	}
}

// addWaiter sets query.Number.
func (t *siteTable) addWaiter(link *siteLink, query *wire.SiteQuery, answers chan<- *wire.SiteAnswer) (remove func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	link.lastNumber++
	query.Number, link.waiters[link.lastNumber] = link.lastNumber, answers
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		delete(link.waiters, query.Number)
	}
}

func (s *server) ListSites(ctx context.Context, _ *wire.ListSitesRequest) (*wire.ListSitesResponse, error) {
	if err := node.RequireRole(ctx, pki.RoleAPI); err != nil {
		return nil, err
	}
	return &wire.ListSitesResponse{Sites: s.sites.listSites(time.Now())}, nil
}

func (t *siteTable) listSites(now time.Time) (sites []*wire.ReportingSite) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.links, func(_ string, link *siteLink) bool { return now.Sub(link.reportedAt) >= siteReportTimeout })
	for _, name := range slices.Sorted(maps.Keys(t.links)) {
		sites = append(sites, &wire.ReportingSite{Name: name, DepotId: t.links[name].peer.DepotID, Report: t.links[name].report})
	}
	return sites
}
