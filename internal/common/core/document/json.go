package document

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
)

// These bound the memory of a JSON document's tree.
const (
	minNodeLimit = 10_000
	// minBytesPerNode is below what a list of short, distinct ids needs.
	minBytesPerNode = 4
)

// jsonReaders lets a request reuse the buffers of an earlier one.
var jsonReaders = sync.Pool{New: func() any { return new(jsonReader) }}

// jsonReader builds the tree of a JSON document.
type jsonReader struct {
	tokens jsontext.Decoder
	// text is a copy of the document. Values share its memory.
	text           string
	remainingNodes int
	maxChildCount  int
	// line is the line that contains text[lineOffset].
	line       int
	lineOffset int64
	// siblings has the finished children of each collection that is being read.
	siblings []Node
}

func (r *jsonReader) readDocument(text []byte, maxChildCount int) (*Node, error) {
	// The decoder reports duplicates itself, with their path.
	r.tokens.Reset(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true))
	r.text, r.line, r.lineOffset = string(text), 1, 0
	r.maxChildCount = maxChildCount
	r.remainingNodes, r.siblings = minNodeLimit+len(text)/minBytesPerNode, r.siblings[:0]
	root, err := r.readNode(0)
	if err != nil {
		return nil, err
	}
	if _, err := r.tokens.ReadToken(); !errors.Is(err, io.EOF) {
		return nil, &invalid.Error{Line: r.line, Message: "syntax error: data follows the JSON value"}
	}
	return &root, nil
}

func (r *jsonReader) readNode(depth int) (Node, error) {
	startOffset := r.tokens.InputOffset()
	token, err := r.tokens.ReadToken()
	if err != nil {
		return Node{}, r.convertError(err)
	}
	node := Node{Kind: kindJSONLiteral, Line: int32(r.advanceLine(r.tokens.InputOffset()))}
	if r.remainingNodes--; r.remainingNodes < 0 {
		return Node{}, newError(&node, "the document has too many values for its size")
	}
	switch token.Kind() {
	case '{':
		node.Kind = KindMapping
		return r.readChildren(node, '}', depth+1)
	case '[':
		node.Kind = KindList
		return r.readChildren(node, ']', depth+1)
	case '"':
		node.Kind = kindString
	case 'n':
		node.Kind = kindNull
	}
	node.Value = getScalarText(token, r.text[startOffset:r.tokens.InputOffset()])
	return node, nil
}

// getScalarText is token.String without its allocation, unless the token has an
// escape sequence. source is the token and the delimiters before it.
func getScalarText(token jsontext.Token, source string) string {
	if token.Kind() != '"' {
		return strings.TrimLeft(source, ",: \t\r\n")
	}
	if strings.IndexByte(source, '\\') >= 0 {
		return token.String()
	}
	return source[strings.IndexByte(source, '"')+1 : len(source)-1]
}

// readChildren returns parent with its children.
func (r *jsonReader) readChildren(parent Node, closer jsontext.Kind, depth int) (Node, error) {
	if depth > MaxNesting {
		return Node{}, newError(&parent, "values are nested more than %d deep", MaxNesting)
	}
	firstIndex := len(r.siblings)
	for r.tokens.PeekKind() != closer {
		if len(r.siblings)-firstIndex == r.maxChildCount {
			return Node{}, newError(&parent, "a list or mapping has more than %d values", r.maxChildCount)
		}
		child, err := r.readNode(depth)
		if key := child; err == nil && parent.Kind == KindMapping {
			child, err = r.readNode(depth)
			child.Key, child.KeyLine = key.Value, key.Line
		}
		if err != nil {
			return Node{}, err
		}
		r.siblings = append(r.siblings, child)
	}
	if _, err := r.tokens.ReadToken(); err != nil {
		return Node{}, r.convertError(err)
	}
	parent.Children = slices.Clone(r.siblings[firstIndex:])
	r.siblings = slices.Delete(r.siblings, firstIndex, len(r.siblings))
	return parent, nil
}

func (r *jsonReader) advanceLine(offset int64) int {
	if offset > r.lineOffset {
		r.line += strings.Count(r.text[r.lineOffset:offset], "\n")
		r.lineOffset = offset
	}
	return r.line
}

func (r *jsonReader) convertError(err error) error {
	if errors.Is(err, io.EOF) {
		return &invalid.Error{Line: 1, Message: "the document is empty"}
	}
	if syntaxError, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		if r.advanceLine(syntaxError.ByteOffset); startsComment(r.text, syntaxError.ByteOffset) {
			return &invalid.Error{Line: r.line, Message: commentMessage}
		}
	}
	return &invalid.Error{Line: r.line, Message: syntaxErrorPrefix + strings.TrimPrefix(err.Error(), "jsontext: ")}
}
