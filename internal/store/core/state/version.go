package state

import "fmt"

// Cluster versions. Each entry carries, as its format version, the cluster version
// at which the leader proposed it, and the first entry with a higher version raises
// the state's. A snapshot's format version is the state's cluster version.
const (
	// Version1 is the behaviour of the first release.
	Version1 uint32 = 1
	// Version2 is the behaviour of the second release.
	Version2 uint32 = 2
	// FormatVersion is the highest cluster version that this build supports.
	FormatVersion = Version2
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
	s.clusterVersion = max(s.clusterVersion, version)
}

func checkVersion(subject string, version uint32) error {
	if version < Version1 || version > FormatVersion {
		return fmt.Errorf("%s has format version %d; this build reads versions %d to %d", subject, version, Version1, FormatVersion)
	}
	return nil
}
