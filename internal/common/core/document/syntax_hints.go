package document

import (
	"bytes"
	"errors"
	"regexp"
	"strings"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
)

// A YAML parser reports the consequences of a comment in JSON or of an invisible character, often in another line.

var (
	// oddSpacePattern matches the spaces that YAML takes for text, such as the no-break space of a web page.
	oddSpacePattern = regexp.MustCompile(`[^\P{Zs} ]`)
	// oddSeparatorPattern matches such a space in a line's indentation, after the dash of a list or after its first key.
	oddSeparatorPattern = regexp.MustCompile(`(?m)^[ \t-]*(?:\w+:)?([^\P{Zs} ])[\t\p{Zs}]*[^\s\p{Zs}#]`)
	tabIndentPattern    = regexp.MustCompile(`(?m)^ *(\t)[\t ]*[^\s#]`)
)

const (
	syntaxErrorPrefix = "syntax error: "
	commentMessage    = syntaxErrorPrefix + "JSON has no comments; remove this one"
)

// startsComment reports whether a comment of JavaScript or YAML starts at offset.
func startsComment(text string, offset int64) bool {
	rest := text[min(int(offset), len(text)):]
	return len(rest) > 0 && rest[0] == '#' || len(rest) > 1 && rest[0] == '/' && (rest[1] == '/' || rest[1] == '*')
}

// checkJSONComment refuses a text that is JSON up to a comment of JavaScript, which YAML would take for a value.
func checkJSONComment(text []byte) error {
	decoder := jsontext.NewDecoder(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true))
	_, err := decoder.ReadValue()
	offset := len(text) - len(bytes.TrimLeft(text[decoder.InputOffset():], " \t\r\n"))
	if syntaxError, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		offset = int(syntaxError.ByteOffset)
	}
	if rest := text[offset:]; bytes.HasPrefix(rest, []byte("//")) || bytes.HasPrefix(rest, []byte("/*")) {
		return &invalid.Error{Line: findLineNumber(text, offset), Message: commentMessage + ", or start it with # as in YAML"}
	}
	return nil
}

func findLineNumber(text []byte, offset int) int {
	return 1 + bytes.Count(text[:min(offset, len(text))], []byte{'\n'})
}

// explainWhitespace adds to the errors of a YAML text the invisible characters that may have caused them.
// It runs only after a failure, because a valid text may have any of them in its values.
func explainWhitespace(text []byte, err error) error {
	first, ok := errors.AsType[*invalid.Error](err)
	if !ok {
		return err
	}
	isSyntaxError, match := strings.HasPrefix(first.Message, syntaxErrorPrefix), oddSeparatorPattern.FindSubmatchIndex(text)
	// Tabs may indent the lines within braces.
	if match == nil && isSyntaxError && !bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")) {
		match = tabIndentPattern.FindSubmatchIndex(text)
	}
	if match != nil {
		cause := &invalid.Error{
			Line:    findLineNumber(text, match[0]),
			Message: syntaxErrorPrefix + "the line has " + nameWhitespace(text[match[2]:match[3]]) + " where YAML needs plain spaces; replace each one in the file",
		}
		if isSyntaxError {
			return cause
		}
		return invalid.Join(cause, err)
	}
	errorsByLine, lineNumber := map[int][]*invalid.Error{}, 0
	for _, each := range first.ListAll() {
		errorsByLine[each.Line] = append(errorsByLine[each.Line], each)
	}
	for line := range bytes.Lines(text) {
		if lineNumber++; len(errorsByLine[lineNumber]) == 0 {
			continue
		}
		if space := oddSpacePattern.Find(line); space != nil {
			for _, each := range errorsByLine[lineNumber] {
				each.Message += "; the line has " + nameWhitespace(space) + ", which YAML does not take for a space"
			}
		}
	}
	return err
}

func nameWhitespace(character []byte) string {
	switch string(character) {
	case "\t":
		return "a tab"
	case "\u00a0", "\u202f":
		return "a no-break space"
	}
	return "a typographic space"
}
