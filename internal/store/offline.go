package store

import (
	"crypto/rand"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/facts"
	"github.com/veltra-depots/ampgrant/internal/store/core/kv"
	"github.com/veltra-depots/ampgrant/internal/store/core/state"
	"github.com/veltra-depots/ampgrant/internal/store/records"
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

// RecoveredMember is a member of the cluster that a RestorePlan or an OverridePlan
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
	// MayLackWrites is set unless this recovery, and each unconfirmed one before it, is proven complete.
	MayLackWrites bool `json:"may_lack_writes"`
	// TokenIDs lists the recovered tokens, and DisabledTokenIDs those that may have been revoked later.
	TokenIDs         []string `json:"token_ids"`
	DisabledTokenIDs []string `json:"disabled_token_ids,omitempty"`
	// Warnings says which records were not recovered.
	Warnings []string `json:"warnings,omitempty"`
	// ArchiveDirectories hold what was in the data directories before.
	ArchiveDirectories []string `json:"archive_directories,omitempty"`
}

// recoveredData is what a plan has found.
type recoveredData struct {
	state *state.State
	// logVerdict is that of the control log by itself. The state knows what an earlier recovery has lost.
	logVerdict Verdict
	records    *recordPlan
}

// judge returns the verdict on both groups, and the warnings about the records.
func (d recoveredData) judge() (Verdict, []string) {
	recordVerdict, warnings := d.records.judge()
	return combineVerdicts(d.logVerdict.addEarlierLoss(getEarlierLossStart(d.state)), recordVerdict), warnings
}

// createGeneration updates verdict, since the members' directories may have newer records than the plan has seen.
func (d recoveredData) createGeneration(members []RecoveredMember, verdict *Verdict) (Recovery, error) {
	recovered := d.state
	addresses, err := indexAddresses(members)
	if err != nil {
		return Recovery{}, err
	}
	recovery := Recovery{ClusterID: rand.Text(), RecoveredRevision: recovered.GetRevision()}
	dataDirectories := map[string]string{}
	var recordMembers []records.Member
	for _, member := range members {
		dataDirectories[member.Name], recordMembers = member.DataDirectory, append(recordMembers, records.Member(member))
	}
	hasChanged, err := d.records.addDirectories(slices.Collect(maps.Values(dataDirectories)))
	if hasChanged {
		err = d.records.choose()
	}
	if err != nil {
		return Recovery{}, err
	}
	group, err := d.records.importRecords(recovery.ClusterID, recordMembers)
	if err != nil {
		return Recovery{}, err
	}
	*verdict, recovery.Warnings = d.judge()
	if err = d.startGeneration(&recovery); err == nil && group != nil {
		err = confirmImportedFacts(recovered, members[0].DataDirectory, group.Id)
	}
	if err == nil {
		recovered.SetRecordGroup(group, d.records.getFormatVersion())
		recovery.ArchiveDirectories, err = replica.ReplaceCluster(dataDirectories, recovery.ClusterID, addresses, recovered.TakeSnapshot().Encode)
	}
	if err != nil && len(recovery.ArchiveDirectories) == 0 {
		_ = records.DeleteImport(recovery.ClusterID, recordMembers) // No state names what remains.
	}
	return recovery, err
}

// startGeneration completes recovery. Lost records hold back nothing, since no limit or token depends on them.
func (d recoveredData) startGeneration(recovery *Recovery) (err error) {
	bearer, adminToken := token.Generate("recovery-"+strings.ToLower(recovery.ClusterID[:8]), token.RoleAdmin)
	if d.logVerdict.IsProvenComplete {
		err = d.state.StartGeneration(time.Now().UnixMicro(), adminToken)
	} else {
		err = d.state.StartIncompleteGeneration(d.logVerdict.SourceTime.UnixMicro(), time.Now().UnixMicro(), adminToken)
	}
	if err != nil {
		return err
	}
	recovery.MayLackWrites, recovery.DisabledTokenIDs = d.state.GetRecovery().MayLackWrites, d.state.ListDisabledTokenIDs()
	for _, record := range d.state.BuildDirectory(true).Tokens {
		if record.Id != adminToken.Id {
			recovery.TokenIDs = append(recovery.TokenIDs, record.Id)
		}
	}
	recovery.Revision, recovery.Token = d.state.GetRevision(), bearer
	return nil
}

// confirmImportedFacts removes the facts that the imported group has. A replay keeps all since its base, which may be many times the state.
func confirmImportedFacts(recovered *state.State, dataDirectory, groupID string) error {
	return records.ReadImportedCollection(dataDirectory, groupID, facts.Collection, func(reader kv.Reader) error {
		positions, err := recovered.CopyPendingFacts().ListPositions(reader)
		recovered.ConfirmFacts(positions)
		return err
	})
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
