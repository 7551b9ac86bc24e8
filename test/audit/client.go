package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

// Values of response.Code that are not HTTP status codes.
const (
	codeNoResponse = 0
	codeNotSent    = -1
)

const (
	requestTimeout = 7 * time.Second
	retryDelay     = 100 * time.Millisecond
)

// The kinds of request.
const (
	kindRuleWrite     = "rule_write"
	kindTopologyWrite = "topology_write"
	kindRetire        = "retire"
	kindRuleRead      = "rule_read"
	kindRuleStatus    = "rule_status"
	kindRuleList      = "rule_list"
	kindDepotStatus   = "depot_status"
	kindAuditList     = "audit_list"
)

// request is a REST request. All attempts of a write have the same IdempotencyKey.
type request struct {
	Kind           string `json:"kind"`
	Role           string `json:"role"`
	Method         string `json:"method"`
	Path           string `json:"path"`
	IdempotencyKey string `json:"idempotency_key,omitempty"`
	// RuleID is set if Path names a rule.
	RuleID string `json:"rule_id,omitempty"`
	// Batch describes a rule write, also one of a single rule.
	Batch    *batch `json:"batch,omitempty"`
	Topology *fleet `json:"topology,omitempty"`
}

type batch struct {
	Put        []rule            `json:"put,omitempty"`
	Delete     []string          `json:"delete,omitempty"`
	IfVersions map[string]uint64 `json:"if_versions,omitempty"`
}

// response holds the fields of all response bodies that the checker uses.
type response struct {
	Code       int    `json:"code"`
	Detail     string `json:"detail,omitempty"`
	RetryAfter string `json:"retry_after,omitempty"`

	Version     uint64       `json:"version,omitempty"`
	Status      string       `json:"status,omitempty"`
	Rule        *rule        `json:"rule,omitempty"`
	Rules       []rule       `json:"rules,omitempty"`
	Revision    uint64       `json:"revision,omitempty"`
	Entries     []auditEntry `json:"entries,omitempty"`
	Before      uint64       `json:"next_before,omitempty"`
	DepotID     string       `json:"id,omitempty"`
	RuleVersion uint64       `json:"rule_version,omitempty"`
	Condition   string       `json:"condition,omitempty"`
	Circuits    []struct {
		ID           string `json:"id"`
		RatingAmps   int32  `json:"rating_amps"`
		ExposureAmps int32  `json:"exposure_amps"`
	} `json:"circuits,omitempty"`
	Chargers []struct {
		TargetAmps int32 `json:"target_amps"`
		LimitAmps  int32 `json:"limit_amps"`
	} `json:"chargers,omitempty"`
}

type auditEntry struct {
	Number  uint64 `json:"number"`
	Version uint64 `json:"version"`
	Action  string `json:"action"`
	Subject string `json:"subject"`
}

func (r *response) isSuccess() bool {
	return r.Code == http.StatusOK || r.Code == http.StatusAccepted
}

func (r *response) isOutcomeUnknown() bool {
	return r.Code == codeNoResponse || r.Code == http.StatusGatewayTimeout
}

func (r *response) isRetryable() bool {
	return r.isOutcomeUnknown() || r.Code == codeNotSent || r.Code == http.StatusServiceUnavailable || r.Code == http.StatusTooManyRequests
}

// client sends each attempt to a random api node, and records it.
type client struct {
	httpClient   *http.Client
	apiURLs      []string
	tokens       map[string]string
	record       *recordWriter
	attemptCount atomic.Int64
	writeCount   atomic.Int64
}

func (c *client) read(ctx context.Context, kind, path, ruleID string) *response {
	return c.sendAttempt(ctx, &request{Kind: kind, Role: "viewer", Method: http.MethodGet, Path: path, RuleID: ruleID})
}

// write repeats r until its outcome is known. It abandons some writes after a
// 503, so that the checker can tell that a 503 saved nothing.
func (c *client) write(ctx context.Context, r *request) *response {
	r.IdempotencyKey = fmt.Sprintf("write-%d", c.writeCount.Add(1))
	for isUnknown := false; ; {
		result := c.sendAttempt(ctx, r)
		isUnknown = isUnknown || result.isOutcomeUnknown()
		if !result.isRetryable() || !isUnknown && rand.IntN(2) == 0 || !sleep(ctx, retryDelay) {
			return result
		}
	}
}

func (c *client) sendAttempt(ctx context.Context, r *request) *response {
	attempt := c.attemptCount.Add(1)
	c.record.addEvent(event{Attempt: attempt, Request: r})
	result, err := c.exchange(ctx, r)
	if err != nil {
		result = &response{Code: codeNoResponse, Detail: err.Error()}
		if netError, ok := errors.AsType[*net.OpError](err); ok && netError.Op == "dial" {
			result.Code = codeNotSent
		}
	}
	c.record.addEvent(event{Attempt: attempt, Response: result})
	return result
}

func (c *client) exchange(ctx context.Context, r *request) (*response, error) {
	httpRequest, err := c.buildRequest(ctx, r)
	if err != nil {
		return nil, err
	}
	httpResponse, err := c.httpClient.Do(httpRequest)
	if err != nil {
		return nil, err
	}
	defer httpResponse.Body.Close()
	result := &response{Code: httpResponse.StatusCode, RetryAfter: httpResponse.Header.Get("Retry-After")}
	var body any = result
	if !result.isSuccess() {
		// The status of a problem document is a number, so only its detail is decoded.
		body = &struct{ Detail *string }{&result.Detail}
	} else if r.Kind == kindRuleRead {
		body = &result.Rule
	}
	return result, json.NewDecoder(httpResponse.Body).Decode(body)
}

func (c *client) buildRequest(ctx context.Context, r *request) (*http.Request, error) {
	var body bytes.Buffer
	if value := r.getBody(); value != nil {
		if err := json.NewEncoder(&body).Encode(value); err != nil {
			return nil, err
		}
	}
	httpRequest, err := http.NewRequestWithContext(ctx, r.Method, c.apiURLs[rand.IntN(len(c.apiURLs))]+r.Path, &body)
	if err != nil {
		return nil, err
	}
	httpRequest.Header.Set("Authorization", "Bearer "+c.tokens[r.Role])
	if r.IdempotencyKey != "" {
		// net/http silently repeats a request that has this header in its canonical spelling.
		httpRequest.Header["idempotency-key"] = []string{r.IdempotencyKey}
	}
	if r.Batch != nil {
		if version, ok := r.Batch.IfVersions[r.RuleID]; ok && version == 0 {
			httpRequest.Header.Set("If-None-Match", "*")
		} else if ok {
			httpRequest.Header.Set("If-Match", fmt.Sprintf(`"%d"`, version))
		}
	}
	return httpRequest, nil
}

func (r *request) getBody() any {
	switch {
	case r.Topology != nil:
		return r.Topology
	case r.Batch != nil && r.Method == http.MethodPost:
		return r.Batch
	case r.Batch != nil && r.Method == http.MethodPut:
		return r.Batch.Put[0]
	}
	return nil
}
