package billing

import (
	"context"
	"errors"
	"fmt"
	"strconv"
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
	// messageCounts has the acknowledged messages by charger id.
	messageCounts map[string]int
	totalCount    int
}

func openBacklog(cluster *localcluster.Cluster, config Config) (_ *backlog, err error) {
	const name = "backlog-writer"
	credentialsPath, err := cluster.IssueCredentials(localcluster.RoleGateway, name)
	if err != nil {
		return nil, err
	}
	b := &backlog{payloadBytes: config.PayloadBytes, messageCounts: map[string]int{}}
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

func (b *backlog) close() {
	b.outbox.Close()
	b.store.Close()
	b.node.Close()
}

// fill adds queues until the backlog has had totalCount messages.
func (b *backlog) fill(ctx context.Context, totalCount int) error {
	writers, ctx := errgroup.WithContext(ctx)
	writers.SetLimit(backlogWriterCount)
	for b.totalCount < totalCount && ctx.Err() == nil {
		chargerID, count := fmt.Sprintf("removed-%d", len(b.messageCounts)), min(backlogQueueLength, totalCount-b.totalCount)
		b.messageCounts[chargerID], b.totalCount = count, b.totalCount+count
		writers.Go(func() error { return b.writeQueue(ctx, chargerID, count) })
	}
	return writers.Wait()
}

func (b *backlog) writeQueue(ctx context.Context, chargerID string, count int) error {
	var claimed recordclient.ClaimedQueue
	defer func() { b.outbox.Release(claimed.Claim) }()
	for number := range count {
		id := strconv.Itoa(number)
		message := &wire.BillingMessage{
			OcppVersion: ocppVersion, Action: "MeterValues", MessageId: id, Digest: []byte(id),
			Payload: []byte(buildBacklogPayload(number, b.payloadBytes)), ReceivedUnixMicros: time.Now().UnixMicro(),
		}
		err := pollUntilSuccess(ctx, func() (err error) {
			if claimed.Queue == nil {
				if claimed, err = b.outbox.Attach(ctx, chargerID); err != nil {
					return err
				}
			}
			if _, err = b.outbox.Append(ctx, claimed.Claim, message, false); errors.Is(err, recordclient.ErrFenced) {
				claimed.Queue = nil
			}
			return err
		})
		if err != nil {
			return fmt.Errorf("append message %d of charger %s: %w", number, chargerID, err)
		}
	}
	return nil
}
