package ocpp

import "github.com/veltra-depots/ampgrant/internal/common/core/prefetch"

// Prefetch implements prefetch.Node.
func (s *Session) Prefetch(depth int) {
	switch depth {
	case 0:
		prefetch.Object(s)
	case 1:
		prefetch.Object(s.station)
		prefetch.Object(s.meters)
		prefetch.Object(s.sessions)
		prefetch.Slice(s.details.encoding)
	case 2:
		s.sessions.PrefetchSessions()
		prefetch.Object(s.grants.highest)
		prefetch.Object(s.grants.encoding)
		prefetch.Object(s.calls.latest)
		prefetch.Slice(s.calls.unanswered[:cap(s.calls.unanswered)])
		if s.grants.accepted != s.grants.highest {
			prefetch.Object(s.grants.accepted)
		}
	case 3:
		prefetch.Object(s.grants.highest.GetOcpp())
	}
}
