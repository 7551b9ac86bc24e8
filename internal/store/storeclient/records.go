package storeclient

import (
	"context"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
)

// NewRecordClient returns a client of the record store of the same cluster. The caller closes it before c.
func (c *Client) NewRecordClient() *recordclient.Client {
	return recordclient.New(c.tracker.node, c.tracker.findRecordLeader)
}

// getRecordClient connects at its first call, so a node that never uses the record store keeps no stream to it.
func (c *Client) getRecordClient() *recordclient.Client {
	c.recordsOnce.Do(func() {
		c.records = c.NewRecordClient()
		context.AfterFunc(c.ctx, c.records.Close)
	})
	return c.records
}

// QueryBilling is as for a recordclient.Client.
func (c *Client) QueryBilling(ctx context.Context, query *wire.BillingQuery) (*wire.BillingPage, error) {
	return c.getRecordClient().QueryBilling(ctx, query)
}

// ChangeBilling is as for a recordclient.Client.
func (c *Client) ChangeBilling(ctx context.Context, chargerID string, change *wire.BillingChange) (*wire.BillingResult, error) {
	return c.getRecordClient().ChangeBilling(ctx, chargerID, change)
}

// QueryEnergy is as for a recordclient.Client.
func (c *Client) QueryEnergy(ctx context.Context, query *wire.EnergyQuery) (*wire.EnergyPage, error) {
	return c.getRecordClient().QueryEnergy(ctx, query)
}

// ReportEnergy is as for a recordclient.Client.
func (c *Client) ReportEnergy(ctx context.Context, report *wire.EnergyReport) error {
	return c.getRecordClient().ReportEnergy(ctx, report)
}

// QueryEvents is as for a recordclient.Client.
func (c *Client) QueryEvents(ctx context.Context, query *wire.EventQuery) (*wire.EventPage, error) {
	return c.getRecordClient().QueryEvents(ctx, query)
}

// ReportEvents is as for a recordclient.Client.
func (c *Client) ReportEvents(ctx context.Context, report *wire.EventReport) error {
	return c.getRecordClient().ReportEvents(ctx, report)
}

// findRecordLeader returns the address of the member that leads the record group in the highest term, or "".
func (t *leaderTracker) findRecordLeader() (address string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var highestTerm uint64
	for _, member := range t.members {
		if term := member.status.GetRecords().GetLeaderTerm(); term > highestTerm && t.canFollowLocked(member) {
			address, highestTerm = member.address, term
		}
	}
	return address
}
