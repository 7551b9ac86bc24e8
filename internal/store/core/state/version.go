package state

import (
	"errors"
	"fmt"

	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store/core/migrate"
)

// Cluster versions. Each entry carries, as its format version, the cluster version
// at which the leader proposed it, and the first entry with a higher version raises
// the state's. A snapshot's format version is the state's cluster version.
const (
	// Version1 is the behaviour of the first release.
	Version1 uint32 = 1
	// Version2 is the behaviour of the second release.
	Version2 uint32 = 2
	// Version3 is the behaviour of the third release.
	Version3 uint32 = 3
	// Version4 is the behaviour of the fourth release.
	Version4 uint32 = 4
	// Version5 is the behaviour of the fifth release.
	Version5 uint32 = 5
	// FormatVersion is the highest cluster version that this build supports.
	FormatVersion = wire.Version
)

// GetClusterVersion is read-only.
func (s *State) GetClusterVersion() uint32 {
	return s.clusterVersion
}

// IsVersionAtLeast gates every behaviour that gives an entry another result, or
// stores anything else, than an earlier version did. Without the gate, a member that
// replays an old entry would diverge from one that has it in its snapshot. It is read-only.
func (s *State) IsVersionAtLeast(version uint32) bool {
	return s.clusterVersion >= version
}

// raiseClusterVersion runs before anything else of an entry is applied. A migration
// of the stored state belongs here.
func (s *State) raiseClusterVersion(version uint32) {
	reachesVersion4 := s.clusterVersion < Version4 && version >= Version4
	reachesVersion5 := s.clusterVersion < Version5 && version >= Version5
	if s.clusterVersion = max(s.clusterVersion, version); reachesVersion4 {
		s.recoverRemovedConfigs()
		s.recoverForeignSlots()
	}
	s.keys = migrate.ConvertKeys(s.keys, s.clusterVersion, s.tokens)
	if reachesVersion5 {
		s.migrateFacts()
		s.migrateBilling()
		s.migrateUnconfirmedRestore()
	}
}

func checkVersion(subject string, version uint32) error {
	if version < Version1 || version > FormatVersion {
		return fmt.Errorf("%s has format version %d; this build reads versions %d to %d", subject, version, Version1, FormatVersion)
	}
	return nil
}

// checkEntry refuses an entry with a part that only a later build knows. To skip
// that part, or to answer it with a refusal, would make this member diverge.
func checkEntry(entry *wire.Entry) error {
	if err := checkVersion("log entry", entry.FormatVersion); err != nil {
		return err
	}
	if len(entry.ProtoReflect().GetUnknown()) > 0 {
		return errors.New("log entry has a field that this build does not know")
	}
	for index, write := range entry.Writes {
		if write.GetWrite().GetChange() == nil {
			return fmt.Errorf("writes[%d] of the log entry is of a kind that this build does not know", index)
		}
	}
	for index, command := range entry.ControllerCommands {
		if _, isKnown := wire.ControllerCommand_Action_name[int32(command.Action)]; !isKnown {
			return fmt.Errorf("controller_commands[%d] of the log entry has action %d, which this build does not know", index, command.Action)
		}
	}
	return nil
}
