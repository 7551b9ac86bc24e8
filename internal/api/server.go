package api

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"
	"reflect"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/veltra-depots/ampgrant/internal/api/dashboard"
	"github.com/veltra-depots/ampgrant/internal/api/signon"
	"github.com/veltra-depots/ampgrant/internal/common/fair"
	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/storeclient"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// storeClient is the part of *storeclient.Client that the server uses.
type storeClient interface {
	billingStore
	energyStore
	eventStore
	siteStore
	Write(context.Context, *wire.Write) (*wire.WriteResult, error)
	StartWrite(write *wire.Write, handleResult func(*wire.WriteResult, error)) (cancel func(), err error)
	FlushWrites()
	IsOperatorLoad() bool
	Read(context.Context, *wire.Read) (*wire.ReadResult, error)
	WatchDirectory(context.Context, func(*wire.Directory))
	IsDirectoryFresh() bool
	RenewTokenLease(ctx context.Context, revision uint64) (*wire.TokenLeaseGrant, error)
	ListMembers(context.Context) ([]*wire.Member, error)
	AddMember(ctx context.Context, caller *wire.Caller, name, address string) error
	RemoveMember(ctx context.Context, caller *wire.Caller, name string) error
	GetClusterView() storeclient.ClusterView
	FetchLocalDirectory(context.Context) (*wire.Directory, error)
	GetClock(context.Context) (*wire.ClockStatus, error)
	CorrectClock(context.Context, *wire.Caller, wire.ClockSource) error
	ForgetNode(ctx context.Context, caller *wire.Caller, name string) error
	FinalizeUpgrade(context.Context, *wire.Caller) (clusterVersion uint32, err error)
	Backup(context.Context, *wire.Caller, io.Writer) error
	ReadLog(context.Context, *wire.Caller, *wire.LogCursor) (*wire.LogBatch, error)
}

// server holds what the handlers share.
type server struct {
	node          *node.Node
	store         storeClient
	directory     *directoryCache
	authenticator *authenticator
	lease         *tokenLease
	quorumless    quorumlessState
	admission     *admission
	memory        *memoryBudget
	pacer         *pacer
	timelines     *fair.Limiter
	gate          *requestGate
	shedder       *shedder
	pauses        *pauseDetector
	metrics       *metrics
	eventStreams  streamCounter
	// signOn is nil without single sign-on.
	signOn *signon.Provider
	// storeMembers is the latest list that a store has returned.
	storeMembers atomic.Pointer[wire.ListMembersResponse]
	// draining is closed when the node starts to shut down.
	draining <-chan struct{}
}

func newServer(localNode *node.Node, store storeClient, draining <-chan struct{}) *server {
	directory, isOutageShared := newDirectoryCache(localNode, store), new(atomic.Bool)
	admission, memory := newAdmission(), newMemoryBudget()
	memory.announceLargeRequest = localNode.RequestSpareProcessors
	return &server{
		node:          localNode,
		store:         store,
		directory:     directory,
		authenticator: newAuthenticator(store, directory, isOutageShared),
		lease:         &tokenLease{store: store, directory: directory},
		quorumless:    quorumlessState{isOutageShared, newDirectoryCache(localNode, store)},
		admission:     admission,
		memory:        memory,
		pacer:         newPacer(),
		timelines:     newTimelineLimiter(),
		gate:          newRequestGate(),
		shedder:       &shedder{limiter: writeLimiter{isOperatorLoad: store.IsOperatorLoad}},
		pauses:        newPauseDetector(),
		metrics:       newMetrics(localNode.Registry, admission, memory),
		draining:      draining,
	}
}

func (s *server) updateDirectory(entries *wire.Directory) {
	s.directory.update(entries)
	s.pacer.forgetRevokedTokens(s.directory.getLatest())
}

// newHandler routes /v1/, /openapi.json, /healthz, /readyz and the dashboard.
func (s *server) newHandler() http.Handler {
	mux := http.NewServeMux()
	router := &router{server: s, api: humago.New(mux, newHumaConfig())}
	s.registerRuleOperations(router)
	s.registerPlanningOperations(router)
	s.registerReadinessOperations(router)
	s.registerAuditOperations(router)
	s.registerHistoryOperations(router)
	s.registerEnergyOperations(router)
	s.registerEventOperations(router)
	s.registerPasswordOperations(router)
	s.registerTopologyOperations(router)
	s.registerMeterOperations(router)
	s.registerStatusOperations(router)
	s.registerTokenOperations(router)
	s.registerSignOn(router, mux)
	s.registerKeyOperations(router)
	s.registerBillingOperations(router)
	s.registerClusterOperations(router)
	registerFallbacks(mux)
	dashboard.Register(mux)

	// Huma's own OpenAPI handler caches the document without synchronization.
	encodeOpenAPI := sync.OnceValues(func() ([]byte, error) { return json.Marshal(router.api.OpenAPI()) })
	mux.HandleFunc("GET /openapi.json", func(w http.ResponseWriter, _ *http.Request) {
		document, err := encodeOpenAPI()
		writeContent(w, "application/json", document, err)
	})
	mux.HandleFunc("GET /healthz", func(w http.ResponseWriter, _ *http.Request) {
		writeContent(w, "text/plain", []byte("ok\n"), nil)
	})
	mux.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) {
		writeContent(w, "text/plain", []byte("ok\n"), s.checkReadiness())
	})
	return s.addGate(mux)
}

// configureHuma sets the options that huma offers only as package variables.
var configureHuma = sync.OnceFunc(func() {
	huma.NewError = convertHumaError
	huma.DefaultArrayNullable = false
})

func newHumaConfig() huma.Config {
	configureHuma()
	schemas := huma.NewMapRegistry("#/components/schemas/", huma.DefaultSchemaNamer)
	schemas.RegisterTypeAlias(reflect.TypeFor[problem](), reflect.TypeFor[client.Problem]())
	return huma.Config{
		OpenAPI: &huma.OpenAPI{
			Info: &huma.Info{
				Title:       "ampgrant",
				Version:     "1",
				Description: "Rules, topology and live state of chargers behind shared current limits.",
			},
			Components: &huma.Components{
				Schemas:         schemas,
				SecuritySchemes: map[string]*huma.SecurityScheme{"bearer": {Type: "http", Scheme: "bearer"}},
			},
			Security: []map[string][]string{{"bearer": {}}},
		},
		Formats: huma.DefaultFormats,
		// A misspelled dry_run must not become a real write.
		RejectUnknownQueryParameters: true,
	}
}

// registerFallbacks answers an unknown path or method with a problem document.
func registerFallbacks(mux *http.ServeMux) {
	const prefix = "/v1/"
	methods := []string{http.MethodGet, http.MethodPut, http.MethodPost, http.MethodDelete, http.MethodPatch}
	handle := func(w http.ResponseWriter, r *http.Request) {
		var allowed []string
		for _, method := range methods {
			if _, pattern := mux.Handler(&http.Request{Method: method, URL: r.URL}); !strings.HasSuffix(pattern, prefix) {
				allowed = append(allowed, method)
			}
		}
		if len(allowed) == 0 {
			writeProblem(w, newFieldProblem(http.StatusNotFound, "path", r.URL.Path, "no such endpoint"))
			return
		}
		w.Header().Set("Allow", strings.Join(allowed, ", "))
		writeProblem(w, newFieldProblem(http.StatusMethodNotAllowed, "method", r.Method, "must be one of %s", strings.Join(allowed, ", ")))
	}
	for _, method := range methods {
		mux.HandleFunc(method+" "+prefix, handle)
	}
}

// writeContent sends content, or 503 if err is not nil.
func writeContent(w http.ResponseWriter, contentType string, content []byte, err error) {
	if err != nil {
		writeProblem(w, newProblem(http.StatusServiceUnavailable, err.Error()))
		return
	}
	w.Header().Set("Content-Type", contentType)
	_, _ = w.Write(content) // A failure means that the client has left.
}

func (s *server) isDraining() bool {
	select {
	case <-s.draining:
		return true
	default:
		return false
	}
}

func (s *server) checkReadiness() error {
	switch {
	case s.isDraining():
		return errors.New("the node is draining")
	case !s.store.IsDirectoryFresh() && !s.quorumless.isOutageShared.Load():
		return errors.New("the node has received no message from a store leader in the last 2 s")
	}
	return s.node.CheckCertificates()
}
