package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
)

// ErrUnknownField wraps the error of a read of rules or topology that has a field of a later
// release. A program that saved the result again would erase that field, which may be a limit.
var ErrUnknownField = errors.New("this client is older than the server, and must be upgraded")

// newEditableRequest returns a GET of rules or topology.
func newEditableRequest(path string, query url.Values) request {
	r := newGetRequest(path, query)
	r.isEditable = true
	return r
}

func (c *Client) decodeResponse(r request, body io.Reader, result any) error {
	if !r.isEditable {
		return json.NewDecoder(body).Decode(result)
	}
	content, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	decoder := json.NewDecoder(bytes.NewReader(content))
	decoder.DisallowUnknownFields()
	strictErr := decoder.Decode(result)
	if strictErr == nil {
		return nil
	}
	// encoding/json has no error type for an unknown field, so a lenient pass tells it from other errors.
	if err := json.Unmarshal(content, result); err != nil {
		return err
	}
	err = fmt.Errorf("%w: %w", strictErr, ErrUnknownField)
	if c.OnUnknownField == nil {
		return err
	}
	c.OnUnknownField(err)
	return nil
}

// checkWriteResponse refuses the JSON of a proxy, which decodes without an error but has none of a write's fields.
func checkWriteResponse(result any) error {
	written, isWrite := result.(*WriteResult)
	created, isToken := result.(*CreatedToken)
	if isWrite && written.Version == 0 && !written.DryRun || isToken && created.Bearer == "" && created.Group == "" {
		return errors.New("the JSON is not an api node's")
	}
	return nil
}
