package sim

import (
	"errors"
	"net/http"
	"strconv"
	"time"
)

// retryError is the end of a connection or of an attempt, with the gateway's retry delay.
type retryError struct {
	cause error
	delay time.Duration
	// isRefusal means that another gateway would refuse the charger too.
	isRefusal bool
}

func (e *retryError) Error() string {
	return e.cause.Error()
}

// addRetryAfter returns err with the delay that a failed WebSocket upgrade names. response may be nil.
func addRetryAfter(err error, response *http.Response) error {
	if response == nil {
		return err
	}
	seconds, _ := strconv.Atoi(response.Header.Get("Retry-After")) // Without the header there is no delay.
	return &retryError{cause: err, delay: time.Duration(seconds) * time.Second}
}

var errRetryDelay = errors.New("the gateway's retry delay has not passed")

// retryTimes has, by gateway address, the time before which a charger does not connect there.
// The empty address stands for all gateways. The zero value has none.
type retryTimes map[string]time.Time

func (r *retryTimes) recordError(address string, err error) {
	retry, isRetry := errors.AsType[*retryError](err)
	if !isRetry || retry.delay == 0 {
		return
	}
	if *r == nil {
		*r = retryTimes{}
	}
	if retry.isRefusal {
		address = ""
	}
	(*r)[address] = time.Now().Add(retry.delay)
}

func (r *retryTimes) checkGateway(address string) error {
	if now := time.Now(); now.Before((*r)[address]) || now.Before((*r)[""]) {
		return errRetryDelay
	}
	return nil
}
