package operator

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestReportEscapesControlCharacters(t *testing.T) {
	r := new(report)
	r.startTable("Zürich\t\x1b[2J", "", "a\nb\u202e")
	r.addLine("%s", "\u009b0m")
	assert.Equal(t, `Zürich\t\x1b[2J  -  a\nb\u202e`+"\n\n"+`\u009b0m`+"\n", r.text.String())
}
