package localcluster

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"

	"github.com/veltra-depots/ampgrant/internal/common/token"
)

// Request sends body, unless it is nil, as JSON with the admin token to an api
// node or a simulator. It decodes a 2xx response into result, unless that is nil.
func (c *Cluster) Request(ctx context.Context, method, url string, body, result any) error {
	var content []byte
	if body != nil {
		var err error
		if content, err = json.Marshal(body); err != nil {
			return err
		}
	}
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(content))
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.Tokens[token.RoleAdmin])
	request.Header.Set("Content-Type", "application/json")
	if content, err = sendRequest(c.client, request); err != nil || result == nil {
		return err
	}
	return json.Unmarshal(content, result)
}

// sendRequest returns the body of a 2xx response, or an error that quotes the body.
func sendRequest(client *http.Client, request *http.Request) ([]byte, error) {
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode/100 != 2 {
		err = fmt.Errorf("%s %s: %s: %s", request.Method, request.URL, response.Status, bytes.TrimSpace(content))
	}
	return content, err
}
