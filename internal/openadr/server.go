package openadr

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/oauth2"
	"golang.org/x/oauth2/clientcredentials"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	requestTimeout = 15 * time.Second
	// pageSize is the specification's highest limit.
	pageSize = 50
	// maxListBytes bounds all pages of a list. It holds years of reports or of events.
	maxListBytes   = 256 << 20
	maxAnswerBytes = 16 << 20
)

// Server is a utility's server (VTN). It is safe for concurrent use.
type Server struct {
	URL, ClientID, ClientSecret string
	// TokenURL is empty for the one that the server names.
	TokenURL string

	mutex sync.Mutex
	token *oauth2.Token
}

// A redirect could take the secret or the token to another server.
var httpClient = client.WithHealthChecks(&http.Client{Timeout: requestTimeout, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }})

// CheckURL refuses a URL to which a secret would go unencrypted. The error names subject.
func CheckURL(subject, text string) error {
	parsed, err := url.Parse(text)
	if err != nil || parsed.Host == "" || parsed.Scheme != "https" && (parsed.Scheme != "http" || !net.ParseIP(parsed.Hostname()).IsLoopback()) {
		return fmt.Errorf("%s %.200q must have the form https://HOST/PATH", subject, text)
	}
	return nil
}

// getToken gets a new access token, unless the last one is still valid.
func (s *Server) getToken(ctx context.Context) (_ *oauth2.Token, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.token.Valid() {
		return s.token, nil
	}
	info := struct {
		TokenURL string `json:"tokenURL"`
	}{s.TokenURL}
	if info.TokenURL == "" {
		if err := s.sendWithToken(ctx, nil, http.MethodGet, "/auth/server", nil, &info); err != nil {
			return nil, err
		}
	}
	if err := CheckURL("the token URL", info.TokenURL); err != nil {
		return nil, err
	}
	config := clientcredentials.Config{ClientID: s.ClientID, ClientSecret: s.ClientSecret, TokenURL: info.TokenURL, AuthStyle: oauth2.AuthStyleInParams}
	if s.token, err = config.Token(context.WithValue(ctx, oauth2.HTTPClient, httpClient)); err != nil {
		return nil, fmt.Errorf("get an access token: %.300s", err.Error())
	}
	return s.token, nil
}

func (s *Server) sendRequest(ctx context.Context, method, path string, body []byte, result any) error {
	token, err := s.getToken(ctx)
	if err != nil {
		return err
	}
	return s.sendWithToken(ctx, token, method, path, body, result)
}

func (s *Server) discardToken(token *oauth2.Token) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.token == token {
		s.token = nil
	}
}

func (s *Server) sendWithToken(ctx context.Context, token *oauth2.Token, method, path string, body []byte, result any) error {
	request, err := http.NewRequestWithContext(ctx, method, strings.TrimRight(s.URL, "/")+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	if request.Header.Set("Accept", "application/json"); body != nil {
		request.Header.Set("Content-Type", "application/json")
	}
	if token != nil {
		token.SetAuthHeader(request)
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(io.LimitReader(response.Body, maxAnswerBytes))
	if token != nil && (response.StatusCode == http.StatusUnauthorized || response.StatusCode == http.StatusForbidden) {
		s.discardToken(token)
	}
	switch {
	case response.StatusCode/100 != 2:
		err = fmt.Errorf("status %d: %.300q", response.StatusCode, content)
	case err == nil && result != nil:
		err = json.Unmarshal(content, result)
	}
	if err != nil {
		return fmt.Errorf("%s %s: %w", method, request.URL.Path, err)
	}
	return nil
}

// listObjects adds each page of a collection to objects, by id. It leaves them undecoded, so that one bad object spoils no other.
func (s *Server) listObjects(ctx context.Context, path string, query url.Values, objects map[string]json.RawMessage) error {
	listed := map[string]json.RawMessage{}
	query.Set("limit", strconv.Itoa(pageSize))
	for skippedCount, sizeBytes := 0, 0; sizeBytes < maxListBytes; {
		var page []json.RawMessage
		query.Set("skip", strconv.Itoa(skippedCount))
		if err := s.sendRequest(ctx, http.MethodGet, path+"?"+query.Encode(), nil, &page); err != nil {
			return err
		}
		if page == nil {
			return fmt.Errorf("GET %s: the answer is null, and no list", path)
		}
		previousCount := len(listed)
		for _, content := range page {
			var object struct{ ID string }
			_ = json.Unmarshal(content, &object) // An object without an id has its content as its key.
			listed[cmp.Or(object.ID, string(content))], sizeBytes = content, sizeBytes+len(content)
		}
		// A server may have shorter pages than the limit, so only one without news is the last.
		if skippedCount += len(page); len(listed) == previousCount {
			maps.Copy(objects, listed)
			return nil
		}
	}
	return fmt.Errorf("GET %s: the list has more than %d MiB", path, maxListBytes>>20)
}

// listTargetedObjects also asks for targets, because a server shows a targeted object only to a request that names it.
func (s *Server) listTargetedObjects(ctx context.Context, path string, query url.Values, targets []string) (map[string]json.RawMessage, error) {
	objects := map[string]json.RawMessage{}
	err := s.listObjects(ctx, path, query, objects)
	if query["targets"] = targets; err == nil && len(targets) > 0 {
		err = s.listObjects(ctx, path, query, objects)
	}
	return objects, err
}

func (s *Server) findProgram(ctx context.Context, name string, targets []string) (*program, error) {
	objects, err := s.listTargetedObjects(ctx, "/programs", url.Values{}, targets)
	if err != nil {
		return nil, err
	}
	var found *program
	for _, content := range objects {
		if candidate := new(program); json.Unmarshal(content, candidate) == nil && candidate.Name == name {
			if found != nil {
				return nil, errors.New("the server has several programs with the name " + name)
			}
			found = candidate
		}
	}
	if found == nil {
		return nil, fmt.Errorf("none of the server's %d programs has the name %q", len(objects), name)
	}
	return found, nil
}
