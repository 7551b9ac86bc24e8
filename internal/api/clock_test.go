package api

import (
	"context"
	"net/http"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
)

func (s *fakeStore) GetClock(context.Context) (*wire.ClockStatus, error) {
	return &wire.ClockStatus{}, nil
}

func (s *fakeStore) CorrectClock(_ context.Context, caller *wire.Caller, _ wire.ClockSource) error {
	return s.authorizeCaller(caller)
}

func TestOnlyAnAdminCorrectsTheClockAndOnlyToAKnownSource(t *testing.T) {
	const route = "POST /v1/cluster/clock/corrections"
	f := newFixture(t)
	assert.Equal(t, http.StatusOK, f.send("viewer", "GET /v1/cluster/clock", "").status)
	assert.Equal(t, http.StatusForbidden, f.send("safety", route, `{"source": "stores"}`).status)
	assert.Equal(t, http.StatusNoContent, f.send("admin", route, `{"source": "stores"}`).status)
	for _, body := range []string{`{}`, `{"source": "gateways"}`} {
		assert.Equal(t, http.StatusUnprocessableEntity, f.send("admin", route, body).status, body)
	}
}
