package state

import "github.com/veltra-depots/ampgrant/internal/store/core/migrate"

// The files migrate*.go have the parts of package migrate that need the internals of a State.

// isReplaying is read-only.
func (s *State) isReplaying(behavior migrate.Behavior) bool {
	return s.fleet.IsReplaying(behavior)
}

// raiseClusterVersion converts the state if version is higher than its own. It runs before anything else of an entry is applied.
// A snapshot cannot be converted as it is loaded, because the entries after it need the state that their release had.
func (s *State) raiseClusterVersion(version uint32) {
	previous := s.fleet.ClusterVersion
	if version <= previous {
		return
	}
	s.fleet.ClusterVersion, s.keys = version, migrate.ConvertKeys(s.keys, version, s.access.Tokens)
	if s.hasReached(Version4, previous) {
		s.recoverRemovedConfigs()
		s.recoverForeignSlots()
	}
	if s.hasReached(Version5, previous) {
		s.migrateFacts()
		s.migrateBilling()
		s.migrateUnconfirmedRestore()
	}
}

// hasReached reports whether the rise from previousVersion has reached or passed version.
func (s *State) hasReached(version, previousVersion uint32) bool {
	return previousVersion < version && s.fleet.ClusterVersion >= version
}

// migrateCapScopes is the part of a conversion that needs the clock of its entry.
func (s *State) migrateCapScopes(previousVersion uint32) {
	if s.hasReached(Version4, previousVersion) {
		s.getCapRecorder().MigrateScopes()
	}
}

// migrateFacts converts the logs of Version4 and earlier into queues.
func (s *State) migrateFacts() {
	s.history.getTrail().Migrate()
	s.getCapRecorder().Migrate()
}
