package localcluster

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltra-depots/ampgrant/internal/common/wait"
)

const (
	pollInterval     = 50 * time.Millisecond
	probeTimeout     = 2 * time.Second
	logTailLineCount = 10
	// leaderSample is the line in the metrics of a store that is the Raft leader.
	leaderSample = "\nampgrant_store_is_leader 1\n"
)

// errExited marks a failure that is permanent, so polling stops.
var errExited = errors.New("has exited")

// probeEndpoint reads one of the monitoring endpoints.
func probeEndpoint(ctx context.Context, url string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	return sendRequest(http.DefaultClient, request)
}

// pollUntilSuccess calls check until it succeeds or fails with errExited. If ctx ends first,
// the error includes the last failure.
func pollUntilSuccess(ctx context.Context, interval time.Duration, check func() error) error {
	var lastErr error
	for {
		err := check()
		if err == nil || errors.Is(err, errExited) {
			return err
		}
		if ctx.Err() == nil || lastErr == nil {
			lastErr = err
		}
		if err := wait.Sleep(ctx, interval); err != nil {
			return fmt.Errorf("%w: %w", err, lastErr)
		}
	}
}

// checkRunning returns errExited with the end of the log if the node is down.
func (n *Node) checkRunning() error {
	if n.IsRunning() {
		return nil
	}
	return fmt.Errorf("%s %w; %s ends with:\n%s", n.Name, errExited, n.LogFile, n.ReadLogTail(logTailLineCount))
}

// ReadLogTail returns the last lines of the node's log, or why it is unreadable.
func (n *Node) ReadLogTail(lineCount int) string {
	content, err := os.ReadFile(n.LogFile)
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}

// WaitUntilReady polls /readyz until it succeeds. It fails if the node exits.
func (n *Node) WaitUntilReady(ctx context.Context) error {
	return pollUntilSuccess(ctx, pollInterval, func() error {
		if err := n.checkRunning(); err != nil {
			return err
		}
		if _, err := probeEndpoint(ctx, n.MonitorURL+"/readyz"); err != nil {
			return fmt.Errorf("%s is not ready: %w", n.Name, err)
		}
		return nil
	})
}

// WaitUntilReady waits until every node is ready. It fails if one is down.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	return waitUntilReady(ctx, c.GetNodes())
}

func waitUntilReady(ctx context.Context, nodes []*Node) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, node := range nodes {
		group.Go(func() error { return node.WaitUntilReady(ctx) })
	}
	return group.Wait()
}

// FindStoreLeader waits until exactly one of the running, unpaused stores reports
// that it is the leader, and returns it.
func (c *Cluster) FindStoreLeader(ctx context.Context) (*Node, error) {
	return c.findOnlyStore(ctx, leaderSample)
}

// FindRecordLeader is FindStoreLeader for the record store.
func (c *Cluster) FindRecordLeader(ctx context.Context) (*Node, error) {
	return c.findOnlyStore(ctx, "\nampgrant_records_is_serving 1\n")
}

// WaitForRecordStore waits until every store votes in the record store and has caught up.
func (c *Cluster) WaitForRecordStore(ctx context.Context) error {
	return pollUntilSuccess(ctx, pollInterval, func() error {
		for _, store := range c.GetNodes(RoleStore) {
			if !store.exportsSample(ctx, "\nampgrant_records_is_ready 1\n") {
				return fmt.Errorf("the record store on %s is not ready; see %s", store.Name, store.LogFile)
			}
		}
		return nil
	})
}

func (c *Cluster) findOnlyStore(ctx context.Context, sample string) (*Node, error) {
	var leaders []*Node
	err := pollUntilSuccess(ctx, pollInterval, func() error {
		leaders = slices.DeleteFunc(c.GetNodes(RoleStore), func(store *Node) bool { return !store.exportsSample(ctx, sample) })
		if len(leaders) != 1 {
			return fmt.Errorf("%d stores report that they are the leader", len(leaders))
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return leaders[0], nil
}

func (n *Node) exportsSample(ctx context.Context, sample string) bool {
	if !n.IsRunning() || n.IsPaused() {
		return false
	}
	metrics, err := probeEndpoint(ctx, n.MetricsURL)
	return err == nil && bytes.Contains(metrics, []byte(sample))
}
