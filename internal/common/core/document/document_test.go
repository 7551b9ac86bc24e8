package document_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/veltra-depots/ampgrant/internal/common/core/document"
	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
)

type sample struct {
	Name    string    `json:"name,omitempty"`
	Names   []string  `json:"names,omitempty"`
	Numbers [][][]int `json:"numbers,omitempty"`
}

func parseSample(text string) (sample, error) {
	var result sample
	_, err := document.Parse([]byte(text), &result, func() error { return nil })
	return result, err
}

func TestParseRefusesMalformedDocuments(t *testing.T) {
	aliasBomb := "numbers: [&b [&a [" + strings.Repeat("1,", 200) + "]" + strings.Repeat(",*a", 200) + "]" + strings.Repeat(",*b", 200) + "]"
	for _, test := range []struct {
		name, text, message string
		line                int
	}{
		{"empty", "# nothing\n", "empty", 1},
		{"tab indentation", "name: a\nnumbers:\n\t- 1\n", "has a tab", 3},
		{"tab after spaces", "names:\n  - a\n  \t- b\n", "has a tab", 3},
		{"unknown field in braces with tabs", "{\n\tname: a,\n\tx: 1}", "unknown field", 3},
		{"indentation with no-break spaces", "name: a\nnames:\n\u00a0\u00a0- b\n", "has a no-break space", 3},
		{"no-break space after a dash", "names:\n  -\u00a0b\n", "has a no-break space", 2},
		{"no-break space after a colon", "names: []\nname:\u00a0a\n", "has a no-break space", 2},
		{"no-break space after a number", "name: a\u00a0b\nnumbers: [[[1\u00a0]]]\n", "has a no-break space", 2},
		{"comment in JSON", "{\n\"name\": \"http://a\", // b\n\"names\": []}", "JSON has no comments", 2},
		{"comment after a number in JSON", "{\"numbers\": [[[\n1 /* A */]]]}", "JSON has no comments", 2},
		{"comment above JSON", "// north\n{}", "JSON has no comments", 1},
		{"comment below JSON", "{}\n\n// north\n", "JSON has no comments", 3},
		{"blank value", "name:\n", "omit the key", 1},
		{"error on the first line", "name: a: b\n", "syntax error", 1},
		{"unknown alias", "name: a\n\nnumbers: *x\n", "syntax error", 3},
		{"wrong indentation", "name: a\nnumbers:\n  - []\n  - []\n x: 1\n", "syntax error", 5},
		{"Latin-1", "name: a\n# M\xfcnchen\n", "UTF-8", 2},
		{"JSON without a comma", "{\n\"name\": \"a\",\n\"numbers\": [\n[]\n[]]\n}", "syntax error", 5},
		{"two documents", "name: a\n---\nname: b\n", "second one", 2},
		{"list at the top", "- name", "must be a mapping", 1},
		{"duplicate JSON key", "{\n\"name\": \"a\",\n\"name\": \"b\"}", "duplicate key", 3},
		{"quoted number with a unit", `{"numbers": [[["1 A"]]]}`, "without a unit", 1},
		{"alias bomb", aliasBomb, "aliases add more than", 1},
		{"long number", "numbers: [[[32." + strings.Repeat("0", 100) + "]]]", "longer than 100", 1},
		{"aliases of a long text", "names: [&a " + strings.Repeat("a", 1<<20) + strings.Repeat(",*a", 2_000) + "]", "aliases add more than", 1},
		{"merge cycle", "&a {<<: [*a, *a]}", "merges are nested", 1},
		{"deep JSON", strings.Repeat("[", 100) + strings.Repeat("]", 100), "nested more than", 1},
		{"dense JSON", "[" + strings.Repeat("0,", 100_000) + "0]", "too many values", 1},
	} {
		t.Run(test.name, func(t *testing.T) {
			_, err := parseSample(test.text)
			var actual *invalid.Error
			require.ErrorAs(t, err, &actual)
			assert.Contains(t, actual.Message, test.message)
			assert.Equal(t, test.line, actual.Line, actual.Message)
		})
	}
}

func TestTextKeepsWhatElsewhereIsAnError(t *testing.T) {
	actual, err := parseSample("name: Bus\u00a07 // A\tB /* C */\nnames: [NULL-1, \"null\", '032', SAFETY]\nnumbers: [[['032', \"16.0\"]]]")
	require.NoError(t, err)
	assert.Equal(t, sample{"Bus\u00a07 // A\tB /* C */", []string{"NULL-1", "null", "032", "SAFETY"}, [][][]int{{{32, 16}}}}, actual)
}

func TestParseJSONNamesAComment(t *testing.T) {
	for _, comment := range []string{"// a", "/* a */", "# a"} {
		assert.ErrorContains(t, document.DecodeJSON([]byte("{\n"+comment+"\n}"), new(sample)), "line 2: syntax error: JSON has no comments")
	}
}

func TestParseReadsJSONSurrogatePairs(t *testing.T) {
	actual, err := parseSample(`{"name": "\ud83d\ude8c"}`)
	require.NoError(t, err)
	assert.Equal(t, "\U0001F68C", actual.Name)
}

func TestDecodeJSONRefusesAnythingButOneJSONValue(t *testing.T) {
	for _, text := range []string{"", "name: a", `{"name": "a"} {}`, `{"name": "a",}`, `{"name": "a"`, "null"} {
		var target sample
		assert.IsType(t, &invalid.Error{}, document.DecodeJSON([]byte(text), &target), text)
	}
}

func TestOnlyARequestHasALimitOnTheLengthOfAList(t *testing.T) {
	atLimit := `{"names": ["name"` + strings.Repeat(`,"name"`, document.MaxRequestChildCount-1)
	require.NoError(t, document.DecodeJSON([]byte(atLimit+"]}"), new(sample)))
	assert.ErrorContains(t, document.DecodeJSON([]byte(atLimit+`,"name"]}`), new(sample)), "more than 200000 values")
	_, err := parseSample(atLimit + `,"name"]}`)
	assert.NoError(t, err)
}
