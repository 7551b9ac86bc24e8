package ocpp

import (
	"fmt"

	"github.com/go-json-experiment/json/jsontext"
)

// formatPayload fills in a JSON template. Its arguments are numbers, JSON values and
// the package's own constants, which need no escaping.
func formatPayload(template string, arguments ...any) jsontext.Value {
	return fmt.Appendf(nil, template, arguments...)
}
