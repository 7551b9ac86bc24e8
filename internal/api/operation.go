package api

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// Limits on request bodies.
const (
	// maxUnqueuedBytes is the size of a batch that is decoded in about 0.1 ms.
	maxUnqueuedBytes = 4 << 10
	smallBodyBytes   = 64 << 10
	largeBodyBytes   = 32 << 20
	smallBodyTimeout = 5 * time.Second
	largeBodyTimeout = 30 * time.Second
)

// access is the least role that may attempt an operation. It refuses a request
// before its body is read; the store authorizes the change itself.
type access int

const (
	accessViewer access = iota
	accessWriter
	// accessPlanner is for departures, vehicles and plan settings.
	accessPlanner
	accessTariff
	accessMeter
	accessAdmin
)

// outageAccess says when an operation accepts a status token, which works without a store majority.
type outageAccess int

const (
	outageAccessNone outageAccess = iota
	// outageAccessAfterLeader needs a directory from a leader, however old.
	outageAccessAfterLeader
	outageAccessAlways
)

// operation describes an endpoint.
type operation struct {
	id string
	// route is the method and the path.
	route   string
	summary string
	access  access
	// bodyType documents the request body. Handlers decode it themselves with
	// package document, which is stricter than huma and makes one pass, not two.
	bodyType reflect.Type
	// maxBodyBytes is 0 for smallBodyBytes.
	maxBodyBytes int64
	// canWait adds the 202 response to the OpenAPI document.
	canWait bool
	// isLookup marks a GET whose response is always small, and which is not paced.
	isLookup bool
	// streamedType documents a JSON response that the handler encodes itself.
	streamedType reflect.Type
	// fileType documents the content type of a response that is not JSON.
	fileType     string
	outageAccess outageAccess
	// isCheckedByStore exempts an urgent write from the token lease. Its handler must use nothing
	// of the directory or the controllers before the store has accepted the caller's token.
	isCheckedByStore bool
	// isConditional is set by register if the input embeds VersionParameters.
	isConditional bool
}

type router struct {
	*server
	api huma.API
}

// output is the response of a handler with a JSON body and no headers.
type output[Body any] struct {
	Body Body
}

// versionedOutput adds the version that If-Match takes.
type versionedOutput[Body any] struct {
	ETag string `header:"ETag"`
	// Vary keeps a cache from confirming one token's view of a version to another token.
	Vary    string `header:"Vary"`
	Body    Body
	version uint64
}

func newVersionedOutput[Body any](version uint64, body Body) *versionedOutput[Body] {
	return &versionedOutput[Body]{ETag: formatETag(version), Vary: "Authorization", Body: body, version: version}
}

func (o *versionedOutput[Body]) getVersion() uint64 { return o.version }

type callerKey struct{}

// register adds an endpoint. Its handler gets the authenticated token, and may
// return any error that convertError knows.
func register[Input, Output any](r *router, op operation, handle func(context.Context, *wire.Token, *Input) (*Output, error)) {
	method, path, _ := strings.Cut(op.route, " ")
	op.maxBodyBytes = cmp.Or(op.maxBodyBytes, smallBodyBytes)
	_, op.isConditional = any(new(Input)).(conditionalInput)
	definition := huma.Operation{
		OperationID:      op.id,
		Method:           method,
		Path:             path,
		Summary:          op.summary,
		MaxBodyBytes:     op.maxBodyBytes,
		BodyReadTimeout:  smallBodyTimeout,
		SkipValidateBody: true,
		Responses:        map[string]*huma.Response{},
		Middlewares:      huma.Middlewares{r.newMiddleware(op)},
	}
	if op.maxBodyBytes > smallBodyBytes {
		definition.BodyReadTimeout = largeBodyTimeout
	}
	if op.bodyType != nil {
		definition.RequestBody = new(huma.RequestBody)
	}
	reserveDecoding := newDecodingReserver[Input](&op)
	huma.Register(r.api, definition, func(ctx context.Context, input *Input) (*Output, error) {
		result, err := runPaced(ctx, func() (*Output, error) {
			defer endDecoding(ctx)
			if err := reserveDecoding(ctx, input); err != nil {
				return nil, err
			}
			return handle(ctx, ctx.Value(callerKey{}).(*wire.Token), input)
		})
		if method == http.MethodGet {
			// A handler takes an answer that was dropped for lack of memory for a silent controller.
			err = cmp.Or(getReservation(ctx).getRefusal(), err)
		}
		if condition, ok := ctx.Value(readConditionKey{}).(*VersionParameters); ok && err == nil {
			err = condition.checkRead(result)
		}
		if _, isNotModified := errors.AsType[notModifiedError](err); isNotModified {
			return nil, err
		}
		if err != nil {
			return nil, r.convertError(op.id, err)
		}
		return result, nil
	})
	r.completeDocumentation(op, &definition)
}

// completeDocumentation adds what huma cannot derive from a handler's types. The
// OpenAPI document shares the request body and the responses with definition.
func (r *router) completeDocumentation(op operation, definition *huma.Operation) {
	if op.bodyType != nil {
		definition.RequestBody.Content = r.describeJSON(op.bodyType)
	}
	if op.streamedType != nil {
		definition.Responses["200"].Content = r.describeJSON(op.streamedType)
	}
	if op.fileType != "" {
		definition.Responses["200"].Content = map[string]*huma.MediaType{op.fileType: {}}
	}
	if op.canWait {
		accepted := *definition.Responses["200"]
		accepted.Description = "The rule is saved, but was not enforced when the wait ended"
		definition.Responses["202"] = &accepted
	}
}

func (r *router) describeJSON(bodyType reflect.Type) map[string]*huma.MediaType {
	return map[string]*huma.MediaType{"application/json": {Schema: r.api.OpenAPI().Components.Schemas.Schema(bodyType, true, "")}}
}

// newMiddleware returns the steps that precede reading the request's body.
func (s *server) newMiddleware(op operation) func(huma.Context, func(huma.Context)) {
	observeRequest := s.metrics.newObserver(op.id)
	return func(ctx huma.Context, next func(huma.Context)) {
		startTime := time.Now()
		request, w := humago.Unwrap(ctx)
		w.Header().Set(client.OriginHeader, "api")
		if s.admission.isNearConnectionLimit() {
			w.Header().Set("Connection", "close")
		}
		caller, memory, refusal := s.admitRequest(request, &op)
		if refusal != nil {
			// Otherwise net/http would wait for the unread body before it answers.
			w.Header().Set("Connection", "close")
			writeProblem(w, refusal)
			observeRequest(refusal.Status, startTime)
			return
		}
		defer memory.releaseTo(usage{})
		ctx = huma.WithValue(huma.WithValue(addReadCondition(ctx, request), callerKey{}, caller), reservationKey{}, memory)
		if isRead(request) || isWait(request) {
			ctx = s.trackDegradation(ctx)
		}
		if paced := s.pacer.newRequest(request, &op, caller); paced != nil {
			paced.serve(ctx, next)
		} else {
			next(ctx)
		}
		observeRequest(ctx.Status(), startTime)
	}
}

// admitRequest returns the caller and the request's memory, or a refusal.
func (s *server) admitRequest(request *http.Request, op *operation) (*wire.Token, *reservation, *problem) {
	caller, refusal := s.authorize(request, op)
	if refusal := cmp.Or(refusal, checkRequest(request, op.maxBodyBytes), checkPreconditionHeaders(request, op.isConditional)); refusal != nil {
		return nil, nil, refusal
	}
	memory, refusal := s.memory.admitRequest(request, op, caller)
	return caller, memory, refusal
}

func (s *server) identifyCaller(request *http.Request, op *operation) (*wire.Token, *problem) {
	authorization := request.Header.Get("Authorization")
	bearer := parseBearer(authorization)
	if pki.IsStatusToken(bearer) {
		return s.authenticateStatusToken(bearer, op)
	}
	if !op.isCheckedByStore && bearer != "" {
		if refusal := s.lease.requireLease(request.Context()); refusal != nil {
			return nil, refusal
		}
	}
	return s.authenticator.authenticate(request.Context(), authorization)
}

// authorize returns the caller if its role may attempt op.
func (s *server) authorize(request *http.Request, op *operation) (*wire.Token, *problem) {
	caller, refusal := s.identifyCaller(request, op)
	if refusal != nil {
		return nil, refusal
	}
	return caller, checkAccess(caller, op.access)
}

func checkAccess(caller *wire.Token, required access) *problem {
	switch {
	case required == accessAdmin && caller.Role != token.RoleAdmin:
		return newFieldProblem(http.StatusForbidden, "role", caller.Role, "this operation needs an admin token")
	case required == accessWriter && caller.Role == token.RoleViewer:
		return newFieldProblem(http.StatusForbidden, "role", caller.Role, "this token cannot write")
	case required == accessWriter && caller.Role == token.RoleMeter:
		return newFieldProblem(http.StatusForbidden, "role", caller.Role, "this token can write only readings")
	case required == accessPlanner && caller.Role != token.RoleOperator && caller.Role != token.RoleAdmin:
		return newFieldProblem(http.StatusForbidden, "role", caller.Role, "this operation needs an operator or admin token")
	case required == accessTariff && !slices.Contains([]string{token.RoleOperator, token.RoleUtility, token.RoleAdmin}, caller.Role):
		return newFieldProblem(http.StatusForbidden, "role", caller.Role, "this operation needs an operator, utility or admin token")
	case required == accessMeter && !token.CanReportBaseLoad(caller.Role):
		return newFieldProblem(http.StatusForbidden, "role", caller.Role, "this operation needs a meter, safety or admin token")
	}
	return nil
}

func isRead(request *http.Request) bool {
	return request.Method == http.MethodGet || request.Method == http.MethodHead
}

func isWait(request *http.Request) bool {
	return request.URL.RawQuery != "" && request.URL.Query().Has("wait")
}

// checkRequest refuses a header or an announced body that is too large, and each parameter that is empty or repeated.
// huma would read it as absent or take its first value, which widens a filter or turns a dry run into a write.
func checkRequest(request *http.Request, maxBodyBytes int64) *problem {
	// net/http accepts up to 8 KiB more than its MaxHeaderBytes.
	if sizeBytes := sumHeaderBytes(request.Header); sizeBytes > maxHeaderBytes {
		return newFieldProblem(http.StatusRequestHeaderFieldsTooLarge, "header", sizeBytes, "the limit is %d bytes", maxHeaderBytes)
	}
	if request.ContentLength > maxBodyBytes {
		return newFieldProblem(http.StatusRequestEntityTooLarge, "Content-Length", request.ContentLength, "the limit is %d bytes", maxBodyBytes)
	}
	for _, name := range [...]string{"Idempotency-Key", "Ampgrant-Call-Time"} {
		if refusal := checkSingleValue(name, request.Header[name]); refusal != nil {
			return refusal
		}
	}
	if request.URL.RawQuery == "" {
		return nil
	}
	query, err := url.ParseQuery(request.URL.RawQuery)
	if err != nil {
		return newFieldProblem(http.StatusBadRequest, "query", request.URL.RawQuery, "%v", err)
	}
	for _, name := range slices.Sorted(maps.Keys(query)) {
		if refusal := checkSingleValue(name, query[name]); refusal != nil {
			return refusal
		}
	}
	return nil
}

func sumHeaderBytes(header http.Header) (sizeBytes int) {
	for name, values := range header {
		for _, value := range values {
			sizeBytes += len(name) + len(value) + len(": \r\n")
		}
	}
	return sizeBytes
}

// checkSingleValue accepts an empty "after", which is the cursor of the first page.
func checkSingleValue(name string, values []string) *problem {
	switch {
	case len(values) > 1:
		return newFieldProblem(http.StatusBadRequest, name, strings.Join(values, ","), "is given %d times, but takes one value", len(values))
	case len(values) == 1 && values[0] == "" && name != "after":
		return newFieldProblem(http.StatusBadRequest, name, "", "is empty; give it a value, or omit it")
	}
	return nil
}
