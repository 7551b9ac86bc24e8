package operator

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/rules"
)

func TestDocumentInChunksEqualsTheWholeOne(t *testing.T) {
	newDocument := func(entries []rules.Entry) any { return rules.File{Rules: entries} }
	for entries := []rules.Entry{}; len(entries) < 8; entries = append(entries, rules.Entry{ID: fmt.Sprint("rule-", len(entries))}) {
		var output bytes.Buffer
		command := &cobra.Command{}
		command.SetOut(&output)
		require.NoError(t, printDocument(&printer{command: command}, entries, 3, newDocument))
		expected, err := encodeYAML(newDocument(entries))
		require.NoError(t, err)
		assert.Equal(t, string(expected), output.String())
	}
}

func TestExportKeepsEveryCharacterOfAReason(t *testing.T) {
	characters := []rune("\u2026\u2028\u2029\ufeff\ufffd\ufffe\uffff\U0001F68C\U0010ffff")
	for character := range rune(0x100) {
		characters = append(characters, character)
	}
	for _, character := range characters {
		for _, format := range []string{"%c", "a %c b", "a%c"} {
			rule := rules.Rule{Tier: rules.TierOperator, Scope: rules.Scope{Fleet: true}, MaxAmps: new(int32(1)), Reason: fmt.Sprintf(format, character)}
			encoded, err := encodeYAML(rules.File{Rules: []rules.Entry{{ID: "cap", Rule: rule}}})
			require.NoError(t, err, "%q", rule.Reason)
			parsed, err := rules.Parse(encoded)
			require.NoError(t, err, "%q", rule.Reason)
			assert.Equal(t, rule.Reason, parsed.Rules[0].Reason)
		}
	}
}
