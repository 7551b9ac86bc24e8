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
	Version1 = migrate.Version1
	// Version2 is the behaviour of the second release.
	Version2 = migrate.Version2
	// Version3 is the behaviour of the third release.
	Version3 = migrate.Version3
	// Version4 is the behaviour of the fourth release.
	Version4 = migrate.Version4
	// Version5 is the behaviour of the fifth release.
	Version5 = migrate.Version5
	// Version6 is the behaviour of the sixth release.
	Version6 = migrate.Version6
	// FormatVersion is the highest cluster version that this build supports.
	FormatVersion = wire.Version
)

// GetClusterVersion is read-only.
func (s *State) GetClusterVersion() uint32 {
	return s.fleet.ClusterVersion
}

// IsVersionAtLeast is for conversions. A change of what an entry does needs a migrate.Behavior instead. It is read-only.
func (s *State) IsVersionAtLeast(version uint32) bool {
	return s.fleet.ClusterVersion >= version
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
