package client_test

import (
	"context"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

// slowServer sends part after each of its pauses, and then ends the response.
type slowServer struct {
	contentType, part string
	pauses            []time.Duration
}

func (s slowServer) RoundTrip(request *http.Request) (*http.Response, error) {
	body, writer := io.Pipe()
	go func() {
		for _, pause := range s.pauses {
			select {
			case <-time.After(pause):
				_, _ = io.WriteString(writer, s.part)
			case <-request.Context().Done():
			}
		}
		writer.CloseWithError(request.Context().Err())
	}()
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {s.contentType}}, Body: body}, nil
}

func (s slowServer) newClient(timeout time.Duration) *client.Client {
	c := client.New("http://127.0.0.1", "id.secret")
	c.HTTPClient = &http.Client{Transport: s, Timeout: timeout}
	return c
}

func TestTimeoutAppliesToEachPauseOfADownload(t *testing.T) {
	for lastPause, expectedError := range map[time.Duration]string{20 * time.Second: "", 40 * time.Second: "nothing has arrived for 30s"} {
		synctest.Test(t, func(t *testing.T) {
			var output strings.Builder
			server := slowServer{"text/csv", "row,", []time.Duration{20 * time.Second, 20 * time.Second, lastPause}}
			if err := server.newClient(30*time.Second).DownloadSessionsCSV(t.Context(), client.SessionFilter{}, &output); expectedError != "" {
				assert.ErrorContains(t, err, expectedError)
			} else if assert.NoError(t, err) {
				assert.Equal(t, "row,row,row,", output.String())
			}
		})
	}
}

func TestTimeoutEndsNoHealthyEventStream(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		server := slowServer{contentType: client.EventContentType, part: "id: 1\nevent: cursor\ndata: {}\n\n"}
		for range 100 {
			server.pauses = append(server.pauses, client.EventHeartbeatInterval)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		err := server.newClient(time.Second).FollowEvents(ctx, client.EventFilter{}, client.EventHandler{HandleInterruption: func(err error) { assert.NoError(t, err) }})
		assert.ErrorIs(t, err, context.DeadlineExceeded)
	})
}
