// Package migrate has what the store needs only for the data of earlier releases: the conversions of their
// snapshots, and the behaviour with which their log entries are replayed. Its functions are deterministic. See docs/data-formats.md.
package migrate

// The format versions. VersionN is that of the release v0.N.0.
const (
	Version1 uint32 = iota + 1
	Version2
	Version3
	Version4
	Version5
	Version6
)
