package wire

import "time"

// GetHeartbeatInterval returns how often a node and each store member send each other a
// heartbeat. Every change of a limit passes an api node and a controller, so a cut of their
// links must show within a fraction of a second. A gateway only reads the directory.
func GetHeartbeatInterval(isGateway bool) time.Duration {
	if isGateway {
		return 500 * time.Millisecond
	}
	return 50 * time.Millisecond
}
