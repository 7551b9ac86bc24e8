package api

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"mime"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/santhosh-tekuri/jsonschema/v6"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// maxValidatedBytes exempts the responses of the tests that measure memory.
const maxValidatedBytes = 256 << 10

// responseSchemas has the schemas of one operation, by status or "default", and then by content type.
type responseSchemas map[string]map[string]*jsonschema.Schema

// ServeHTTP lets an http.ServeMux find the schemas of a request.
func (responseSchemas) ServeHTTP(http.ResponseWriter, *http.Request) {}

// openAPIRoutes is compiled once, from the document that the first fixture serves.
var openAPIRoutes struct {
	once sync.Once
	mux  *http.ServeMux
}

func compileOpenAPIRoutes(t testing.TB, host string) *http.ServeMux {
	request, err := http.NewRequest(http.MethodGet, "http://"+host+"/openapi.json", nil)
	require.NoError(t, err)
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	require.NoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	var document struct {
		Paths map[string]map[string]struct {
			Responses map[string]struct {
				Content map[string]struct{ Schema any }
			}
		}
	}
	require.NoError(t, json.Unmarshal(content, &document))
	resource, err := jsonschema.UnmarshalJSON(bytes.NewReader(content))
	require.NoError(t, err)
	compiler, mux := jsonschema.NewCompiler(), http.NewServeMux()
	compiler.AssertFormat()
	require.NoError(t, compiler.AddResource("mem:openapi", resource))
	escape := func(name string) string { return url.PathEscape(strings.ReplaceAll(name, "/", "~1")) }
	for path, operations := range document.Paths {
		for method, operation := range operations {
			schemas := responseSchemas{}
			for status, described := range operation.Responses {
				schemas[status] = map[string]*jsonschema.Schema{}
				for contentType, media := range described.Content {
					if media.Schema != nil {
						location := fmt.Sprintf("mem:openapi#/paths/%s/%s/responses/%s/content/%s/schema", escape(path), method, status, escape(contentType))
						schemas[status][contentType] = compiler.MustCompile(location)
					}
				}
			}
			mux.Handle(strings.ToUpper(method)+" "+path, schemas)
		}
	}
	return mux
}

// validatingTransport fails its test for each JSON response that violates the OpenAPI document.
type validatingTransport struct {
	*http.Transport
	t testing.TB
}

// newValidatingTransport leaves benchmarks without validation.
func newValidatingTransport(t testing.TB, host string, transport *http.Transport) http.RoundTripper {
	if _, isTest := t.(*testing.T); !isTest {
		return transport
	}
	openAPIRoutes.once.Do(func() { openAPIRoutes.mux = compileOpenAPIRoutes(t, host) })
	return validatingTransport{transport, t}
}

func (v validatingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, err := v.Transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	handler, route := openAPIRoutes.mux.Handler(request)
	schemas, isOperation := handler.(responseSchemas)
	contentType, _, _ := mime.ParseMediaType(response.Header.Get("Content-Type"))
	if !isOperation || contentType != "application/json" && contentType != problemContentType {
		return response, nil
	}
	byContentType, hasStatus := schemas[strconv.Itoa(response.StatusCode)]
	if !hasStatus {
		byContentType = schemas["default"]
	}
	schema := byContentType[contentType]
	if assert.NotNil(v.t, schema, "%s documents no %s for status %d", route, contentType, response.StatusCode) {
		response.Body = &validatedBody{ReadCloser: response.Body, validate: func(value any) { assert.NoError(v.t, schema.Validate(value), route) }}
	}
	return response, nil
}

// validatedBody validates what its reader has read, so it leaves the timing of a stream unchanged.
type validatedBody struct {
	io.ReadCloser
	content  []byte
	validate func(value any)
}

func (b *validatedBody) Read(buffer []byte) (int, error) {
	count, err := b.ReadCloser.Read(buffer)
	if len(b.content) < maxValidatedBytes {
		b.content = append(b.content, buffer[:count]...)
	}
	return count, err
}

// Close skips a body that was read only in part.
func (b *validatedBody) Close() error {
	if value, err := jsonschema.UnmarshalJSON(bytes.NewReader(b.content)); err == nil {
		b.validate(value)
	}
	return b.ReadCloser.Close()
}
