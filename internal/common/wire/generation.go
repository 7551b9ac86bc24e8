package wire

// minRecoveredRevision is below the first revision of every restore or override, which is the
// wall clock in microseconds, and above any that a cluster from init reaches.
const minRecoveredRevision = 1 << 50

// Supersedes reports whether a restore or override has created g after other. Either may be nil.
func (g *Generation) Supersedes(other *Generation) bool {
	return other.GetClusterId() != "" && g.GetClusterId() != other.GetClusterId() &&
		g.GetRevision() > max(other.GetRevision(), minRecoveredRevision)
}

// IsRecoveredRevision reports whether a restore or override has preceded revision.
func IsRecoveredRevision(revision uint64) bool {
	return revision > minRecoveredRevision
}
