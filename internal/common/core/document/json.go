package document

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
	"go.yaml.in/yaml/v4"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
)

// These bound the memory of a JSON document's tree.
const (
	minNodeLimit = 10_000
	// minBytesPerNode is below what a list of short, distinct ids needs.
	minBytesPerNode = 4
)

// jsonReaders lets a request reuse the tree of an earlier one.
var jsonReaders = sync.Pool{New: func() any { return new(jsonReader) }}

// jsonReader builds the tree that the YAML parser would build.
type jsonReader struct {
	tokens jsontext.Decoder
	// text is a copy of the document. Values share its memory.
	text           string
	remainingNodes int
	// line is the line that contains text[lineOffset].
	line       int
	lineOffset int64
	// nodes has the tree's nodes up to usedNodeCount, and then those of earlier trees.
	nodes         []*yaml.Node
	usedNodeCount int
}

// readDocument returns a tree that is valid until the next call.
func (r *jsonReader) readDocument(text []byte) (*yaml.Node, error) {
	// The decoder reports duplicates itself, with their path.
	r.tokens.Reset(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true))
	r.text, r.line, r.lineOffset = string(text), 1, 0
	r.remainingNodes, r.usedNodeCount = minNodeLimit+len(text)/minBytesPerNode, 0
	root, err := r.readNode(0)
	if err != nil {
		return nil, err
	}
	if _, err := r.tokens.ReadToken(); !errors.Is(err, io.EOF) {
		return nil, &invalid.Error{Line: r.line, Message: "syntax error: data follows the JSON value"}
	}
	return root, nil
}

func (r *jsonReader) readNode(depth int) (*yaml.Node, error) {
	startOffset := r.tokens.InputOffset()
	token, err := r.tokens.ReadToken()
	if err != nil {
		return nil, r.convertError(err)
	}
	node := r.newNode()
	node.Kind, node.Line = yaml.ScalarNode, r.advanceLine(r.tokens.InputOffset())
	if r.remainingNodes--; r.remainingNodes < 0 {
		return nil, newError(node, "the document has too many values for its size")
	}
	switch token.Kind() {
	case '{':
		node.Kind = yaml.MappingNode
		return node, r.readChildren(node, '}', depth+1)
	case '[':
		node.Kind = yaml.SequenceNode
		return node, r.readChildren(node, ']', depth+1)
	case '"':
		node.Tag = stringTag
	case 'n':
		node.Tag = nullTag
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

func (r *jsonReader) newNode() *yaml.Node {
	if r.usedNodeCount == len(r.nodes) {
		r.nodes = append(r.nodes, new(yaml.Node))
	}
	node := r.nodes[r.usedNodeCount]
	r.usedNodeCount++
	*node = yaml.Node{Content: node.Content[:0]}
	return node
}

func (r *jsonReader) readChildren(parent *yaml.Node, closer jsontext.Kind, depth int) error {
	if depth > MaxNesting {
		return newError(parent, "values are nested more than %d deep", MaxNesting)
	}
	parent.Content = slices.Grow(parent.Content, 8)
	for r.tokens.PeekKind() != closer {
		child, err := r.readNode(depth)
		if err != nil {
			return err
		}
		parent.Content = append(parent.Content, child)
	}
	if _, err := r.tokens.ReadToken(); err != nil {
		return r.convertError(err)
	}
	return nil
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
		r.advanceLine(syntaxError.ByteOffset)
	}
	return &invalid.Error{Line: r.line, Message: "syntax error: " + strings.TrimPrefix(err.Error(), "jsontext: ")}
}
