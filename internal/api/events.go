package api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"sync"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	eventPollInterval = 250 * time.Millisecond
	// eventWriteTimeout ends the stream of a reader that has stopped. It can resume from its cursor.
	eventWriteTimeout = 30 * time.Second
	// A stream holds one page of events, and polls the stores.
	maxEventStreamCount, maxTokenEventStreamCount = 256, 32
)

var eventsOperation = operation{
	id: "stream-events", route: "GET /v1/events", summary: "Follow what happens, as server-sent events", fileType: client.EventContentType, isLookup: true,
}

func (s *server) registerEventOperations(r *router) {
	register(r, eventsOperation, s.streamEvents)
	r.api.OpenAPI().Paths["/v1/events"].Get.Responses["200"].Content[client.EventContentType].Schema =
		r.api.OpenAPI().Components.Schemas.Schema(reflect.TypeFor[client.Event](), true, "")
}

// streamCounter counts the open event streams of each token.
type streamCounter struct {
	mutex      sync.Mutex
	totalCount int
	counts     map[string]int
}

// addStreams refuses an addition above a limit.
func (c *streamCounter) addStreams(tokenID string, change int) (isAdded bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.totalCount+change > maxEventStreamCount || c.counts[tokenID]+change > maxTokenEventStreamCount {
		return false
	}
	if c.counts == nil {
		c.counts = map[string]int{}
	}
	c.totalCount += change
	if c.counts[tokenID] += change; c.counts[tokenID] == 0 {
		delete(c.counts, tokenID)
	}
	return true
}

type eventsInput struct {
	Type        string `query:"type" maxLength:"512" doc:"Only these types, or those with this first part, separated by commas: rule,vehicle.at_risk"`
	Depot       string `query:"depot" maxLength:"128" doc:"Only the events of this depot, and the rules that cover it"`
	Charger     string `query:"charger" maxLength:"128" doc:"Only the events and the rules that name this charger"`
	Tier        string `query:"tier" enum:"safety,utility,operator" doc:"Of the rules that are saved or deleted, only those of this tier"`
	After       string `query:"after" maxLength:"128" doc:"The cursor of the last event that was handled. Without one, the stream starts now"`
	LastEventID string `header:"Last-Event-ID" maxLength:"128" doc:"Replaces after. An EventSource sends it when it reconnects"`
}

// streamEvents reads the first page before it answers, so that a refusal has its status.
func (s *server) streamEvents(ctx context.Context, caller *wire.Token, input *eventsInput) (*huma.StreamResponse, error) {
	feed, err := s.newEventFeed(ctx, caller, input, cmp.Or(input.LastEventID, input.After))
	if err != nil {
		return nil, err
	}
	if !s.eventStreams.addStreams(caller.Id, 1) {
		return nil, newFieldProblem(http.StatusTooManyRequests, "token", caller.Id,
			"a token may have %d event streams at one api node, and all tokens %d", maxTokenEventStreamCount, maxEventStreamCount)
	}
	context.AfterFunc(ctx, func() { s.eventStreams.addStreams(caller.Id, -1) })
	releasePage := markMemory(ctx)
	page, err := feed.readPage(ctx)
	if err != nil {
		return nil, err
	}
	return &huma.StreamResponse{Body: func(response huma.Context) {
		request, writer := humago.Unwrap(response)
		writer.Header().Set("Content-Type", client.EventContentType)
		writer.Header().Set("Cache-Control", "no-store")
		writer.Header().Set("X-Accel-Buffering", "no") // nginx would hold the events back.
		response.SetStatus(http.StatusOK)
		// After any error the client reconnects, and so learns its cause.
		for writtenAt := (time.Time{}); err == nil; page, err = feed.readPage(ctx) {
			if len(page.events) > 0 || time.Since(writtenAt) >= client.EventHeartbeatInterval {
				if writtenAt, feed.taken = time.Now(), feed.cursor; s.writeEvents(ctx, caller, writer, page) != nil {
					return
				}
			}
			releasePage()
			if !page.hasMore && wait.Sleep(ctx, eventPollInterval) != nil || s.isDraining() {
				return
			}
			if _, refusal := s.authorize(request, &eventsOperation); refusal != nil {
				return
			}
		}
	}}, nil
}

// writeEvents ends with the page's cursor, which is past the events that the filter has left out.
func (s *server) writeEvents(ctx context.Context, caller *wire.Token, writer http.ResponseWriter, page eventPage) error {
	var text bytes.Buffer
	err := s.pacer.ruleEncoder.Run(ctx, caller.Id, func() error {
		for _, event := range page.events {
			data, err := json.Marshal(event)
			if err != nil {
				return err
			}
			fmt.Fprintf(&text, "id: %s\nevent: %s\ndata: %s\n\n", event.Cursor, event.Type, data)
		}
		return nil
	})
	// Some clients ignore the id of a message without data, and would resume too late.
	fmt.Fprintf(&text, "id: %s\nevent: %s\ndata: {}\n\n", page.cursor, client.EventCursorMessage)
	controller := http.NewResponseController(writer)
	if err := cmp.Or(err, controller.SetWriteDeadline(time.Now().Add(eventWriteTimeout))); err != nil {
		return err
	}
	if _, err := text.WriteTo(writer); err != nil {
		return err
	}
	return controller.Flush()
}
