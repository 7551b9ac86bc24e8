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
