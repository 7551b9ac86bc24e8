package client

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"time"
)

// openStream is httpClient.Do for a body of any length. The client's Timeout applies to the
// headers and to each read, where net/http would apply it to the whole response.
func openStream(httpClient *http.Client, request *http.Request, minReadTimeout time.Duration) (*http.Response, error) {
	timeout, unlimited := httpClient.Timeout, *httpClient
	if timeout <= 0 {
		return httpClient.Do(request)
	}
	unlimited.Timeout = 0
	ctx, cancel := context.WithCancelCause(request.Context())
	timer := time.AfterFunc(timeout, func() { cancel(fmt.Errorf("nothing has arrived for %v: %w", timeout, os.ErrDeadlineExceeded)) })
	defer timer.Stop()
	response, err := unlimited.Do(request.WithContext(ctx))
	if err != nil {
		cancel(nil)
		return nil, err
	}
	response.Body = &streamBody{response.Body, ctx, cancel, timer, max(timeout, minReadTimeout)}
	return response, nil
}

type streamBody struct {
	io.ReadCloser
	ctx     context.Context
	cancel  context.CancelCauseFunc
	timer   *time.Timer
	timeout time.Duration
}

func (b *streamBody) Read(buffer []byte) (int, error) {
	b.timer.Reset(b.timeout)
	defer b.timer.Stop()
	byteCount, err := b.ReadCloser.Read(buffer)
	if err != nil && err != io.EOF { //nolint:errorlint // A Reader returns io.EOF itself.
		err = cmp.Or(context.Cause(b.ctx), err)
	}
	return byteCount, err
}

func (b *streamBody) Close() error {
	defer b.cancel(nil)
	return b.ReadCloser.Close()
}
