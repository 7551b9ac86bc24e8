package api

import (
	"net/http"
	"regexp"
	"strconv"
	"strings"

	"github.com/danielgtaylor/huma/v2"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

// VersionParameters make a write conditional, as in RFC 9110, section 13. A write
// whose input does not embed them is refused if it has a precondition.
type VersionParameters struct {
	IfMatch     string `header:"If-Match" doc:"Versions from the ETag, with or without quotes, or * to require that it exists"`
	IfNoneMatch string `header:"If-None-Match" doc:"Versions that it must not have, or * to require that it does not exist"`
}

// conditionalInput is the input of a write that evaluates preconditions.
type conditionalInput interface {
	getPrecondition() (*wire.Precondition, error)
}

// entityTagPattern matches the first element of a list. Its groups are the prefix
// of a weak tag, the content of a quoted tag, and a version without quotes.
var entityTagPattern = regexp.MustCompile(`^(?:(W/)?"([^" \t]*)"|(\d+))[ \t]*(?:,|$)`)

// getPrecondition returns nil for an unconditional request.
func (p *VersionParameters) getPrecondition() (*wire.Precondition, error) {
	if p.IfMatch == "" && p.IfNoneMatch == "" {
		return nil, nil
	}
	ifMatch, ifMatchErr := parseEntityTags("If-Match", p.IfMatch, false)
	ifNoneMatch, ifNoneMatchErr := parseEntityTags("If-None-Match", p.IfNoneMatch, true)
	return &wire.Precondition{IfMatch: ifMatch, IfNoneMatch: ifNoneMatch}, invalid.Join(ifMatchErr, ifNoneMatchErr)
}

// parseEntityTags returns nil for an absent header. It leaves out the tags that
// match no version: those of another form, and weak ones unless matchesWeak is set.
func parseEntityTags(header, value string, matchesWeak bool) (*wire.VersionSet, error) {
	if value == "" {
		return nil, nil
	}
	if value == "*" {
		return &wire.VersionSet{Any: true}, nil
	}
	set := new(wire.VersionSet)
	for rest := value; ; {
		groups := entityTagPattern.FindStringSubmatch(rest)
		if groups == nil {
			return nil, invalid.Errorf(header, value, `must be * or a list of entity tags such as "7"`)
		}
		version, err := strconv.ParseUint(groups[2]+groups[3], 10, 64)
		isPadded := len(groups[2]) > 1 && groups[2][0] == '0'
		if err == nil && !isPadded && (groups[1] == "" || matchesWeak) {
			set.Versions = append(set.Versions, version)
		}
		if rest = strings.TrimLeft(rest[len(groups[0]):], ", \t"); rest == "" {
			return set, nil
		}
	}
}

func formatETag(version uint64) string {
	return `"` + strconv.FormatUint(version, 10) + `"`
}

// checkPreconditionHeaders refuses a write with a precondition that its endpoint
// would ignore, or that huma would read as absent. It joins repeated lines, of which
// huma would read only the first.
func checkPreconditionHeaders(request *http.Request, isConditional bool) *problem {
	isRead := isReadRequest(request)
	for _, name := range [...]string{"If-Match", "If-None-Match"} {
		values, exists := request.Header[name]
		if !exists {
			continue
		}
		value := strings.Trim(strings.Join(values, ", "), ", \t")
		if value == "" {
			return newFieldProblem(http.StatusBadRequest, name, "", "must not be empty")
		}
		if !isRead && !isConditional {
			return newFieldProblem(http.StatusBadRequest, name, value,
				"is not supported by this endpoint, so nothing was saved; a batch of rules takes if_versions in its body")
		}
		request.Header.Set(name, value)
	}
	for _, name := range [...]string{"If-Unmodified-Since", "If-Modified-Since", "If-Range"} {
		values, exists := request.Header[name]
		isSuperseded := name == "If-Unmodified-Since" && request.Header.Get("If-Match") != ""
		if exists && !isRead && !isSuperseded {
			return newFieldProblem(http.StatusBadRequest, name, values[0], "is not supported, so nothing was saved; use If-Match with the ETag")
		}
	}
	return nil
}

// readConditionKey holds the VersionParameters of a conditional GET in its context.
type readConditionKey struct{}

func isReadRequest(request *http.Request) bool {
	return request.Method == http.MethodGet || request.Method == http.MethodHead
}

func addReadCondition(ctx huma.Context, request *http.Request) huma.Context {
	if !isReadRequest(request) {
		return ctx
	}
	condition := VersionParameters{IfMatch: request.Header.Get("If-Match"), IfNoneMatch: request.Header.Get("If-None-Match")}
	if condition == (VersionParameters{}) {
		return ctx
	}
	return huma.WithValue(ctx, readConditionKey{}, &condition)
}

// checkRead returns the 412 or 304 that replaces a successful response, or nil.
func (p *VersionParameters) checkRead(response any) error {
	precondition, err := p.getPrecondition()
	if err != nil {
		return err
	}
	// A response without an ETag matches only *.
	version, header := wire.NoVersion, http.Header{}
	if versioned, ok := response.(interface{ getVersion() uint64 }); ok {
		version = versioned.getVersion()
		header.Set("ETag", formatETag(version))
		header.Set("Vary", "Authorization")
	}
	switch precondition.FindFailedHeader(true, version) {
	case "If-Match":
		return newFieldProblem(http.StatusPreconditionFailed, "If-Match", p.IfMatch, "does not match the ETag %s", header.Get("ETag"))
	case "If-None-Match":
		return notModifiedError{header}
	}
	return nil
}

// notModifiedError is the response 304, for which huma sends no body.
type notModifiedError struct {
	header http.Header
}

var _ huma.HeadersError = notModifiedError{}

func (notModifiedError) Error() string             { return http.StatusText(http.StatusNotModified) }
func (notModifiedError) GetStatus() int            { return http.StatusNotModified }
func (e notModifiedError) GetHeaders() http.Header { return e.header }
