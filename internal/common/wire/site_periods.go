package wire

import (
	"hash/crc32"
	"time"
)

// A site node's uplink may be slow and metered, and its silence moves no depot. So it has periods of its own.
const (
	// SiteConfirmationPeriod separates a site's requests for a confirmation, unless a grant waits for one or a rule has just arrived.
	SiteConfirmationPeriod = 500 * time.Millisecond
	// SiteHeartbeatInterval separates the other heartbeats between a site and each store member.
	SiteHeartbeatInterval = 2 * time.Second
	// SiteSilenceTimeout is the silence after which either end takes the uplink for broken.
	SiteSilenceTimeout = 5 * time.Second
	// MaxSiteRoundTrip is that of the slowest uplink over which a site answers for its rules and learns the store's time.
	MaxSiteRoundTrip = 1500 * time.Millisecond
	// MaxSiteClockLead bounds the dates of a site's reports, by which the records of all depots expire. The store defers a later one.
	MaxSiteClockLead = time.Hour
)

// NewRecordClientID turns random into the id of a client of the record store. A site's id begins with a hash of siteDepotID
// and is even, while those of other nodes are odd. A site thus cannot take the lease of a client that serves another depot.
func NewRecordClientID(siteDepotID string, random uint64) uint64 {
	if siteDepotID == "" {
		return random | 1
	}
	return uint64(crc32.ChecksumIEEE([]byte(siteDepotID)))<<32 | uint64(uint32(random))&^1 | 2
}
