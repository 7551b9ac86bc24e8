// Package abuse sends the most expensive requests that the limits allow, in a closed
// loop, beside a workload. They concern a depot of its own or change no target, and
// are not part of the history. docs/workloads.md lists them.
package abuse

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/testbed/bench/load"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	// maxSuccessGap is how long the cluster may refuse all requests of one kind.
	maxSuccessGap = 10 * time.Second
	// refusalDelay ignores Retry-After, as an inconsiderate client would.
	refusalDelay = 100 * time.Millisecond
	// setupAttemptCount outlasts the pacing of the admin's own large writes.
	setupAttemptCount = 20
	maxErrorBytes     = 300
)

// Statistics describes the requests of one kind.
type Statistics struct {
	Kind         string `json:"kind"`
	SuccessCount int    `json:"success_count"`
	// RefusedCount counts status 429, and FailedCount any other outcome.
	RefusedCount int    `json:"refused_count"`
	FailedCount  int    `json:"failed_count"`
	FirstError   string `json:"first_error,omitempty"`
	// LongestGapMs is the longest time without a success.
	LongestGapMs int64 `json:"longest_gap_ms"`
}

// CheckStatistics returns an error for each kind that was starved or got an error.
func CheckStatistics(all []Statistics) error {
	var errs []error
	for _, s := range all {
		if s.LongestGapMs > maxSuccessGap.Milliseconds() {
			errs = append(errs, fmt.Errorf("none of the %s succeeded for %d ms, expected at most %v", s.Kind, s.LongestGapMs, maxSuccessGap))
		}
		if s.FailedCount > 0 {
			errs = append(errs, fmt.Errorf("%d %s failed with another status than 429, the first with: %s", s.FailedCount, s.Kind, s.FirstError))
		}
	}
	return errors.Join(errs...)
}

// Abuser holds the depot, rules and tokens of one run.
type Abuser struct {
	plan    plan
	apiURLs []string
	admin   *client.Client
	senders []*sender
}

// sender sends the requests of one kind.
type sender struct {
	kind
	tokenID, bearerToken string

	mutex           sync.Mutex
	statistics      Statistics
	lastSuccessTime time.Time
}

// Prepare creates the depot, rules and tokens. The requests have the given fraction
// of the limits' sizes, and at most those sizes.
func Prepare(ctx context.Context, target load.Target, fraction float64) (*Abuser, error) {
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: target.RootCAs}, MaxIdleConnsPerHost: 4 * readerCount}
	a := &Abuser{plan: newPlan(fraction), apiURLs: target.APIURLs, admin: &client.Client{
		BaseURL: target.APIURLs[0], Token: target.Tokens[token.RoleAdmin], HTTPClient: &http.Client{Transport: transport}, MaxAttempts: setupAttemptCount,
	}}
	if _, err := a.admin.PutDepot(ctx, a.plan.buildDepot(0), client.WriteOptions{AllowLoosening: true}); err != nil {
		return nil, fmt.Errorf("create depot %s: %w", depotID, err)
	}
	for _, batch := range a.plan.listInitialBatches() {
		if _, err := a.admin.ApplyRuleBatch(ctx, batch, client.WriteOptions{}); err != nil {
			return nil, fmt.Errorf("create %d rules: %w", len(batch.Put), err)
		}
	}
	for _, kind := range a.plan.listKinds() {
		id := kind.name + "." + rand.Text()[:8]
		created, err := a.admin.CreateToken(ctx, client.TokenSpec{ID: id, Role: kind.role})
		if err != nil {
			return nil, fmt.Errorf("create token %s: %w", id, err)
		}
		a.senders = append(a.senders, &sender{kind: kind, tokenID: id, bearerToken: created.Bearer, statistics: Statistics{Kind: kind.name}})
	}
	return a, nil
}

// Run sends requests for duration. It then awaits those in flight, so that none of
// them saves a rule after Remove.
func (a *Abuser) Run(ctx context.Context, duration time.Duration) []Statistics {
	startTime := time.Now()
	endTime := startTime.Add(duration)
	var workers sync.WaitGroup
	for _, s := range a.senders {
		s.lastSuccessTime = startTime
		for worker := range s.workerCount {
			workers.Go(func() {
				for count := worker; ctx.Err() == nil && time.Now().Before(endTime); count++ {
					if !s.recordOutcome(a.sendRequest(ctx, a.apiURLs[worker%len(a.apiURLs)], s.bearerToken, s.variants[count%len(s.variants)])) {
						_ = wait.Sleep(ctx, refusalDelay)
					}
				}
			})
		}
	}
	workers.Wait()
	var all []Statistics
	for _, s := range a.senders {
		s.recordGap(endTime)
		all = append(all, s.statistics)
	}
	return all
}

var errRefused = errors.New("status 429")

func (a *Abuser) sendRequest(ctx context.Context, apiURL, bearerToken string, r request) error {
	httpRequest, err := http.NewRequestWithContext(ctx, r.method, apiURL+r.path, bytes.NewReader(r.body))
	if err != nil {
		return err
	}
	httpRequest.Header.Set("Authorization", "Bearer "+bearerToken)
	httpRequest.Header.Set("Content-Type", "application/json")
	response, err := a.admin.HTTPClient.Do(httpRequest)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		_, err = io.Copy(io.Discard, response.Body)
		return err
	case http.StatusTooManyRequests:
		return errRefused
	}
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBytes))
	return fmt.Errorf("%s %s: status %d: %s", r.method, r.path, response.StatusCode, body)
}

func (s *sender) recordOutcome(err error) (isSuccess bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch {
	case err == nil:
		s.statistics.SuccessCount++
		s.recordGap(time.Now())
	case errors.Is(err, errRefused):
		s.statistics.RefusedCount++
	default:
		if s.statistics.FailedCount++; s.statistics.FailedCount == 1 {
			s.statistics.FirstError = err.Error()
		}
	}
	return err == nil
}

func (s *sender) recordGap(endTime time.Time) {
	s.statistics.LongestGapMs = max(s.statistics.LongestGapMs, endTime.Sub(s.lastSuccessTime).Milliseconds())
	s.lastSuccessTime = endTime
}

// Remove deletes what Prepare has created, since the verifier knows none of it.
func (a *Abuser) Remove(ctx context.Context) error {
	defer a.admin.HTTPClient.CloseIdleConnections()
	var errs []error
	addError := func(_ *client.WriteResult, err error) { errs = append(errs, err) }
	for _, s := range a.senders {
		addError(a.admin.RevokeToken(ctx, s.tokenID, client.WriteOptions{}))
	}
	for _, batch := range a.plan.listInitialBatches() {
		var deletion client.RuleBatch
		for _, entry := range batch.Put {
			deletion.Delete = append(deletion.Delete, entry.ID)
		}
		addError(a.admin.ApplyRuleBatch(ctx, deletion, client.WriteOptions{}))
	}
	addError(a.admin.DeleteDepot(ctx, depotID, client.WriteOptions{}))
	return errors.Join(errs...)
}
