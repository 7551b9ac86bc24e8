package storeclient

import "github.com/veltra-depots/ampgrant/internal/store/recordclient"

// NewRecordClient returns a client of the record store of the same cluster. The caller closes it before c.
func (c *Client) NewRecordClient() *recordclient.Client {
	return recordclient.New(c.tracker.node, c.tracker.findRecordLeader)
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
