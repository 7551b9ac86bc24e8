package document

import (
	"bytes"
	"errors"
	"io"
	"strings"
	"sync"

	"github.com/go-json-experiment/json/jsontext"
	"go.yaml.in/yaml/v4"

	"github.com/veltra-depots/ampgrant/internal/core/invalid"
)

// minBytesPerNode bounds the memory that a large JSON document needs. Real
// documents have over 6 bytes for each key or value.
const minBytesPerNode = 4

var tokenDecoders = sync.Pool{New: func() any { return new(jsontext.Decoder) }}

// jsonReader builds the tree that the YAML parser would build.
type jsonReader struct {
	tokens         *jsontext.Decoder
	text           []byte
	remainingNodes int
	// line is the line that contains text[lineOffset].
	line       int
	lineOffset int64
}

func readJSON(text []byte) (*yaml.Node, error) {
	tokens := tokenDecoders.Get().(*jsontext.Decoder)
	defer tokenDecoders.Put(tokens)
	// The decoder reports duplicates itself, with their path.
	tokens.Reset(bytes.NewBuffer(text), jsontext.AllowDuplicateNames(true))
	reader := jsonReader{tokens: tokens, text: text, line: 1, remainingNodes: 10_000 + len(text)/minBytesPerNode}
	root, err := reader.readNode(0)
	if err != nil {
		return nil, err
	}
	if _, err := tokens.ReadToken(); !errors.Is(err, io.EOF) {
		return nil, &invalid.Error{Line: reader.line, Message: "syntax error: data follows the JSON value"}
	}
	return root, nil
}

func (r *jsonReader) readNode(depth int) (*yaml.Node, error) {
	token, err := r.tokens.ReadToken()
	if err != nil {
		return nil, r.convertError(err)
	}
	node := &yaml.Node{Kind: yaml.ScalarNode, Line: r.advanceLine(r.tokens.InputOffset())}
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
	node.Value = token.String()
	return node, nil
}

func (r *jsonReader) readChildren(parent *yaml.Node, closer jsontext.Kind, depth int) error {
	if depth > MaxNesting {
		return newError(parent, "values are nested more than %d deep", MaxNesting)
	}
	parent.Content = make([]*yaml.Node, 0, 8)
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
		r.line += bytes.Count(r.text[r.lineOffset:offset], []byte{'\n'})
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
