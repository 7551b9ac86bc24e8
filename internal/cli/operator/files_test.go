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
