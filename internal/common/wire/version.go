package wire

// Version is the one rising number by which nodes know what their peers can do, and
// the highest cluster version that this build supports.
//
//   - 1: the first release. It exchanges no version.
//   - 2: the version exchange, and all that CHANGELOG.md lists for the second release.
//   - 3: all that CHANGELOG.md lists for the third release.
//   - 4: all that CHANGELOG.md lists for the fourth release.
//   - 5: all that CHANGELOG.md lists for the fifth release.
//   - 6: all that CHANGELOG.md lists for the sixth release.
const Version uint32 = 6

// MinPeerVersion is the lowest Version of a node that this build connects to. A cluster with an earlier version rises to it at
// once, and to a later one only when an admin finalizes the upgrade. After the fifth release it is that of the previous release.
const MinPeerVersion uint32 = 5
