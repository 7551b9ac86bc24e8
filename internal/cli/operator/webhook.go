package operator

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"time"

	"github.com/cenkalti/backoff/v5"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	webhookSecretVariable = "AMPGRANT_WEBHOOK_SECRET"
	signatureHeader       = "Ampgrant-Signature"
	webhookTimeout        = 30 * time.Second
	maxWebhookAnswerBytes = 64 << 10
)

// webhook names its URL in no error, since that often holds a secret. A nil webhook posts nothing.
type webhook struct {
	url, secret string
	client      http.Client
	warn        func(error)
}

func newWebhook(address string, warn func(error)) (*webhook, error) {
	if address == "" {
		return nil, nil
	}
	if parsed, err := url.Parse(address); err != nil || parsed.Host == "" || parsed.Scheme != "http" && parsed.Scheme != "https" {
		return nil, errors.New("--webhook must be a URL that starts with https:// or http://")
	}
	// net/http would follow a redirect with a GET, whose 200 would pass for a delivery.
	refuseRedirect := func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }
	return &webhook{address, os.Getenv(webhookSecretVariable), *client.WithHealthChecks(&http.Client{Timeout: webhookTimeout, CheckRedirect: refuseRedirect}), warn}, nil
}

// postEvent retries until the event is accepted or ctx ends, so that none is skipped.
func (w *webhook) postEvent(ctx context.Context, event client.Event) error {
	if w == nil {
		return nil
	}
	body, err := json.Marshal(event)
	if err != nil {
		return err
	}
	_, err = backoff.Retry(ctx, func() (struct{}, error) { return struct{}{}, w.postBody(ctx, body) }, backoff.WithMaxElapsedTime(0),
		backoff.WithNotify(func(err error, delay time.Duration) {
			w.warn(fmt.Errorf("the webhook has not accepted event %s: %w; the next attempt is in %v", event.Cursor, err, delay.Round(time.Millisecond)))
		}))
	return err
}

func (w *webhook) postBody(ctx context.Context, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.url, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	if w.secret != "" {
		signature := hmac.New(sha256.New, []byte(w.secret))
		signature.Write(body)
		request.Header.Set(signatureHeader, "sha256="+hex.EncodeToString(signature.Sum(nil)))
	}
	response, err := w.client.Do(request)
	if err != nil {
		return errors.Unwrap(err)
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, maxWebhookAnswerBytes) // That keeps the connection.
	if response.StatusCode/100 != 2 {
		return fmt.Errorf("its answer has status %d", response.StatusCode)
	}
	return nil
}
