package delivery

import "github.com/veltra-depots/ampgrant/internal/common/core/prefetch"

// Prefetch only makes the next call of the machine faster.
func Prefetch(machine Machine) {
	switch typed := machine.(type) {
	case *native:
		prefetch.Object(typed)
	case *ocpp:
		prefetch.Object(typed)
	}
}

// MessageDepth is the number of passes that PrefetchMessages needs.
const MessageDepth = 3

// PrefetchMessages follows Prefetch, once for each depth below MessageDepth. It requests the messages that the machine
// of an OCPP charger retains, and reports false for any other. readsHandover is set if a Status follows.
func PrefetchMessages(machine Machine, depth int, readsHandover bool) (hasMessages bool) {
	o, isOCPP := machine.(*ocpp)
	if !isOCPP {
		return false
	}
	switch depth {
	case 0:
		prefetch.Object(o.status)
		prefetch.Object(o.frame)
		prefetch.Object(o.deviceState)
		prefetch.Object(o.getConfig().OCPP)
		if o.accepted != o.status {
			prefetch.Object(o.accepted)
		}
	case 1:
		prefetch.Object(o.status.GetOcpp())
		prefetch.Object(o.frame.GetGrant())
	case 2:
		prefetch.Object(o.frame.GetGrant().GetOcpp())
	}
	if readsHandover {
		o.prefetchReports(depth)
	}
	return true
}

func (o *ocpp) prefetchReports(depth int) {
	switch depth {
	case 0:
		prefetch.Object(o.handover)
		prefetch.Object(o.encoding)
		prefetch.Slice(o.Connectors)
	case 1:
		for _, report := range o.Connectors {
			prefetch.Object(report.Connector)
		}
	case 2:
		for _, report := range o.Connectors {
			prefetch.Object(report.Session)
		}
	}
}
