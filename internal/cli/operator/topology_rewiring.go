package operator

import (
	"slices"
	"strings"
	"unicode"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// rewiringConfirmation has the flags that name the rewired chargers.
type rewiringConfirmation struct {
	chargerIDs []string
	// path is for a list that is too long for one argument.
	path string
}

func (c *rewiringConfirmation) addFlags(command *cobra.Command) {
	command.Flags().StringSliceVar(&c.chargerIDs, "confirm-rewired", nil, "confirm that exactly the chargers with these `IDs` get other circuits or phases")
	command.Flags().StringVar(&c.path, "confirm-rewired-file", "", "like --confirm-rewired, for a `file` of ids that commas or line breaks separate")
}

func (c *rewiringConfirmation) readChargerIDs(command *cobra.Command) ([]string, error) {
	if c.path == "" {
		return c.chargerIDs, nil
	}
	ids, err := parseFile(command, c.path, func(data []byte) (*[]string, error) {
		text, err := document.DecodeText(data)
		return new(strings.FieldsFunc(string(text), func(character rune) bool { return character == ',' || unicode.IsSpace(character) })), err
	})
	if err != nil {
		return nil, err
	}
	return slices.Concat(c.chargerIDs, *ids), nil
}

// checkRewiring checks the confirmation of the whole plan, which may be saved in parts.
func (p *topologyPlan) checkRewiring(confirmedIDs []string) error {
	problem := topology.DescribeUnconfirmedRewiring(p.rewiredIDs, confirmedIDs)
	switch {
	case problem == "":
		return nil
	case len(p.rewiredIDs) == 0:
		return newExitError(ExitRefused, "nothing was saved: %s; omit --confirm-rewired", problem)
	}
	return newExitError(ExitRefused, "nothing was saved: %s; if the wiring is as described, confirm with %s", problem, formatRewiringFlag(p.rewiredIDs))
}

// formatRewiringFlag quotes a list in which a shell would expand or drop a part.
func formatRewiringFlag(ids []string) string {
	list := strings.Join(ids, ",")
	if strings.ContainsAny(list, "*#") {
		list = "'" + list + "'"
	}
	return "--confirm-rewired " + list
}

func (r *report) addRewiredChargers(ids []string) {
	if len(ids) > 0 {
		r.addLine("Rewired chargers: %d. Check their circuits and phases, and confirm them with %s", len(ids), formatRewiringFlag(ids))
	}
}
