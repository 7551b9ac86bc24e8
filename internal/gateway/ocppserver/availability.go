package ocppserver

import (
	"errors"
	"math/rand/v2"
	"net/http"
	"strconv"
	"time"
)

const (
	// Retry-After is between one and two times an eighth of the outage so far, within these bounds.
	minRetryDelay, maxRetryDelay = time.Second, 5 * time.Second
	outageToRetryRatio           = 8
)

var errIsolated = errors.New("this gateway reaches no controller; use another one")

// CheckAvailability returns the reason for which an upgrade would get status 503.
func (s *Server) CheckAvailability() error {
	if s.router.IsIsolated() {
		return errIsolated
	}
	return s.checkClock(time.Now())
}

func (s *Server) setRetryAfter(header http.Header) {
	outage := time.Since(s.startedAt) - time.Duration(s.agreedAt.Load())
	delay := min(max(outage/outageToRetryRatio, minRetryDelay), maxRetryDelay)
	header.Set("Retry-After", strconv.Itoa(int((delay+rand.N(delay))/time.Second)))
}
