// Package access is the part of the store's state that holds credentials: API tokens, node keys and their
// revocations. It decides who a caller is, and which depots and rules the caller may change.
package access

import (
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/fleet"
)

// Table holds the credentials of a cluster.
type Table struct {
	// Fleet has the labels and chargers by which tokens are limited.
	Fleet  *fleet.Fleet
	Tokens map[string]*wire.Token
	// NodeKeys is as in a wire.Snapshot. It is replaced, never modified.
	NodeKeys []*wire.NodeKey
	// PersonRevocations is as in a wire.Snapshot. It is replaced, never modified.
	PersonRevocations []*wire.PersonRevocation
	// RevokedKeyIDs is sorted. A change replaces it, because snapshots and directories share it.
	RevokedKeyIDs [][]byte
	// GatewayRevocationRevision is as in a wire.Directory.
	GatewayRevocationRevision uint64
	// TicketSeed is empty until a key is revoked; see ticketsalt.go.
	TicketSeed []byte
	// RevokedFingerprints is empty except in migrate.Version4.
	RevokedFingerprints []uint64
}

// NewTable returns a Table that has tokens, and no Fleet.
func NewTable(tokens []*wire.Token) Table {
	table := Table{Tokens: make(map[string]*wire.Token, len(tokens))}
	for _, added := range tokens {
		table.Tokens[added.Id] = added
	}
	return table
}
