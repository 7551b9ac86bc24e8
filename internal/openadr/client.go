package openadr

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const (
	day = 24 * time.Hour
	// horizon is how far ahead repeating events are saved, and so how long they outlast the server.
	horizon = 7 * day
)

// Client follows one program for one depot, or for the depots with some labels.
type Client struct {
	Server *Server
	API    *client.Client
	// Name is the clientName of the reports. The ids of the client's rules start with "openadr." and it.
	Name        string
	ProgramName string
	// Targets selects among the events that have targets. It is empty for all that the server shows.
	Targets []string
	// Scope has a depot or labels.
	Scope client.Scope
	// SimplePercents has the max_percent for the levels 1, 2 and 3 of SIMPLE. It is empty if the program has none.
	SimplePercents []int32
	// LogChange gets a sentence for each write.
	LogChange func(string)

	// unlistedRuleIDs are the saved rules that the previous poll no longer found in the program.
	unlistedRuleIDs map[string]bool
	reporter        reporter
}

// Run polls until ctx ends. Caps, prices and reports each have their own goroutine, so that none waits for another.
// It calls LogChange concurrently, also whenever the warnings change.
func (c *Client) Run(ctx context.Context, pollInterval time.Duration) {
	var mutex sync.Mutex
	results, previousState := map[string]error{}, ""
	recordResult := func(task string, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		results[task] = err
		state := "The program is followed."
		if err := errors.Join(results["caps"], results["prices"], results["reports"]); err != nil {
			state = "Warning: " + strings.ReplaceAll(err.Error(), "\n", "; ")
		} else if len(results) < 3 {
			return
		}
		if state != previousState && ctx.Err() == nil {
			previousState = state
			c.LogChange(state)
		}
	}

	var tasks sync.WaitGroup
	defer tasks.Wait()
	// A poll that finds the prices busy drops its schedule, and the next one brings a newer.
	schedules := make(chan *schedule, 1)
	defer close(schedules)
	tasks.Go(func() {
		for s := range schedules {
			recordResult("prices", c.savePrices(ctx, time.Now(), s))
		}
	})
	tasks.Go(func() {
		for ; ctx.Err() == nil; _ = wait.Sleep(ctx, pollInterval) {
			recordResult("reports", c.pollReports(ctx))
		}
	})
	for ; ctx.Err() == nil; _ = wait.Sleep(ctx, pollInterval) {
		s, err := c.pollCaps(ctx)
		if recordResult("caps", err); s != nil && len(schedules) == 0 {
			schedules <- s
		}
	}
}

// pollCaps brings the rules up to date, and returns the schedule if it could be read. A failure lifts no cap.
func (c *Client) pollCaps(ctx context.Context) (*schedule, error) {
	unlistedRuleIDs := c.unlistedRuleIDs
	c.unlistedRuleIDs = nil
	// A server may keep any number of past events.
	s, err := c.fetchSchedule(ctx, url.Values{"active": {"true"}})
	if err != nil {
		return nil, fmt.Errorf("the saved caps stay, because the program cannot be read: %w", err)
	}
	return s, c.saveRules(ctx, time.Now(), s, unlistedRuleIDs)
}

// listDepots returns those of the scope, in id order.
func (c *Client) listDepots(ctx context.Context) ([]client.DepotSummary, error) {
	list, err := c.API.ListDepots(ctx)
	if err != nil {
		return nil, err
	}
	depots := slices.DeleteFunc(list.Depots, func(depot client.DepotSummary) bool {
		return depot.ID != c.Scope.Depot && (c.Scope.Depot != "" || !c.Scope.MatchesLabels(depot.Labels))
	})
	if c.Scope.Depot != "" && len(depots) == 0 {
		// The write of its prices then says that the depot does not exist.
		depots = append(depots, client.DepotSummary{DepotHeader: client.DepotHeader{ID: c.Scope.Depot}})
	}
	slices.SortFunc(depots, func(a, b client.DepotSummary) int { return strings.Compare(a.ID, b.ID) })
	return depots, nil
}
