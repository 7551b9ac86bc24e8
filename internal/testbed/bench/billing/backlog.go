package billing

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
	"github.com/veltra-depots/ampgrant/internal/store/storeclient"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
)

const (
	// backlogQueueLength spreads 4 million messages over 60,000 chargers.
	backlogQueueLength = 67
	backlogWriterCount = 256
)

// backlog writes the queues of removed chargers as a gateway would, with the credentials of one.
type backlog struct {
	node         *node.Node
	store        *storeclient.Client
	outbox       *recordclient.Client
	payloadBytes int
	queues       []backlogQueue
	totalCount   int
}

type backlogQueue struct {
	chargerID string
	// claimed has no Queue before the first claim, and after its loss.
	claimed      recordclient.ClaimedQueue
	messageCount int
}

func openBacklog(cluster *localcluster.Cluster, config Config) (_ *backlog, err error) {
	const name = "backlog-writer"
	credentialsPath, err := cluster.IssueCredentials(localcluster.RoleGateway, name)
	if err != nil {
		return nil, err
	}
	b := &backlog{payloadBytes: config.PayloadBytes}
	for index := range (config.BacklogCount + backlogQueueLength - 1) / backlogQueueLength {
		b.queues = append(b.queues, backlogQueue{chargerID: fmt.Sprintf("removed-%d", index)})
	}
	if b.node, err = node.Start(node.Options{Name: name, CredentialsDirectory: credentialsPath, LogLevel: "error"}); err != nil {
		return nil, err
	}
	if b.store, err = storeclient.New(b.node, cluster.ListAddresses(localcluster.RoleStore)); err != nil {
		b.node.Close()
		return nil, err
	}
	b.outbox = b.store.NewRecordClient()
	return b, nil
}

// endLease makes the queues orphans.
func (b *backlog) endLease() {
	b.outbox.Close()
}

func (b *backlog) close() {
	b.outbox.Close()
	b.store.Close()
	b.node.Close()
}

// fill appends to all queues in turn, as an outage would, until the backlog has had totalCount messages.
func (b *backlog) fill(ctx context.Context, totalCount int) error {
	writers, ctx := errgroup.WithContext(ctx)
	writerCount := min(backlogWriterCount, len(b.queues))
	for writerIndex := range writerCount {
		writers.Go(func() error {
			for number := b.totalCount; number < totalCount; number++ {
				if queueIndex := number % len(b.queues); queueIndex%writerCount == writerIndex {
					if err := b.appendMessage(ctx, &b.queues[queueIndex]); err != nil {
						return err
					}
				}
			}
			return nil
		})
	}
	err := writers.Wait()
	b.totalCount = totalCount
	return err
}

func (b *backlog) appendMessage(ctx context.Context, queue *backlogQueue) error {
	message := wire.NewBillingMessage(ocppVersion, "MeterValues", []byte(buildBacklogPayload(queue.messageCount, b.payloadBytes)), "", time.Now())
	err := pollUntilSuccess(ctx, func() (err error) {
		if queue.claimed.Queue == nil {
			if queue.claimed, err = b.outbox.Attach(ctx, queue.chargerID); err != nil {
				return err
			}
		}
		if _, err = b.outbox.Append(ctx, queue.claimed.Claim, message, false); errors.Is(err, recordclient.ErrFenced) {
			queue.claimed.Queue = nil
		}
		return err
	})
	if err != nil {
		return fmt.Errorf("append message %d of charger %s: %w", queue.messageCount, queue.chargerID, err)
	}
	queue.messageCount++
	return nil
}

func (b *backlog) countMessages() map[string]int {
	counts := map[string]int{}
	for _, queue := range b.queues {
		counts[queue.chargerID] = queue.messageCount
	}
	return counts
}
