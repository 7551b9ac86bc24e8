package store

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/internal/store/replica"
)

// Genesis defines a new cluster. All its members need the same one.
type Genesis struct {
	ClusterID string
	// Members maps names to addresses.
	Members map[string]string
	Tokens  []*wire.Token
}

// Bootstrap creates the data directory of the member called name.
func Bootstrap(dataDirectory, name string, genesis Genesis) error {
	return replica.Bootstrap(dataDirectory, name, genesis.ClusterID, genesis.Members, state.New(genesis.Tokens).TakeSnapshot().Encode)
}

// RecoveredMember is a member of the cluster that RestoreBackup or OverridePlan.Execute
// creates. Its data directory is on this host; for a member on another host, copy
// it there. Alternatively create one member, and add the others once it runs.
type RecoveredMember struct {
	Name, Address, DataDirectory string
}

// Recovery describes the created cluster.
type Recovery struct {
	// ClusterID is new, so members of the old cluster cannot join or disturb it.
	ClusterID string `json:"cluster_id"`
	// RecoveredRevision is the last revision that was recovered, and Revision the
	// first of the new generation.
	RecoveredRevision uint64 `json:"recovered_revision"`
	Revision          uint64 `json:"revision"`
	// Token is a new admin token, the only one that can confirm the recovery.
	Token string `json:"token"`
	// TokenIDs lists the recovered tokens, which may include some that were revoked later.
	TokenIDs []string `json:"token_ids"`
	// ArchiveDirectories hold what was in the data directories before.
	ArchiveDirectories []string `json:"archive_directories,omitempty"`
}

// RestoreBackup creates a cluster from a backup file. Every member of the old
// cluster must be stopped. Writes after the backup are lost, except for the revocations in the
// members' data directories. See state.State.StartGeneration for how chargers stay within their caps.
func RestoreBackup(backup io.Reader, members []RecoveredMember) (Recovery, error) {
	recovered, err := decodeBackup(backup)
	if err != nil {
		return Recovery{}, err
	}
	return createGeneration(recovered, recovered.GetUnixMicros(), members, readReplacedRevocations(members, recovered)...)
}

func createGeneration(recovered *state.State, completeUnixMicros int64, members []RecoveredMember, replaced ...*wire.Revocations) (Recovery, error) {
	addresses, err := indexAddresses(members)
	if err != nil {
		return Recovery{}, err
	}
	recovery := Recovery{ClusterID: rand.Text(), RecoveredRevision: recovered.GetRevision()}
	bearer, adminToken := token.Generate("recovery-"+strings.ToLower(recovery.ClusterID[:8]), token.RoleAdmin)
	if err := recovered.StartGenerationAfter(completeUnixMicros, time.Now().UnixMicro(), adminToken); err != nil {
		return Recovery{}, err
	}
	recovered.RepeatRevocations(replaced)
	for _, record := range recovered.BuildDirectory(true).Tokens {
		if record.Id != adminToken.Id {
			recovery.TokenIDs = append(recovery.TokenIDs, record.Id)
		}
	}
	recovery.Revision, recovery.Token = recovered.GetRevision(), bearer
	dataDirectories := map[string]string{}
	for _, member := range members {
		dataDirectories[member.Name] = member.DataDirectory
	}
	recovery.ArchiveDirectories, err = replica.ReplaceCluster(dataDirectories, recovery.ClusterID, addresses, recovered.TakeSnapshot().Encode)
	return recovery, err
}

func indexAddresses(members []RecoveredMember) (map[string]string, error) {
	if len(members) == 0 {
		return nil, errors.New("the new cluster needs at least one member")
	}
	addresses, directories := map[string]string{}, map[string]bool{}
	for _, member := range members {
		switch {
		case member.Name == "" || member.Address == "" || member.DataDirectory == "":
			return nil, fmt.Errorf("member %+v needs a name, an address and a data directory", member)
		case addresses[member.Name] != "" || directories[member.DataDirectory]:
			return nil, fmt.Errorf("member %q repeats the name or the data directory of another", member.Name)
		}
		addresses[member.Name], directories[member.DataDirectory] = member.Address, true
	}
	return addresses, nil
}
