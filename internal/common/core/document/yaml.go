package document

import (
	"bytes"
	"errors"
	"fmt"
	"io"

	"go.yaml.in/yaml/v4"

	"github.com/veltra-depots/ampgrant/internal/common/core/invalid"
)

const (
	stringTag = "!!str"
	nullTag   = "!!null"
	mergeTag  = "!!merge"
)

// readYAML returns the only document of text that is not empty.
func readYAML(text []byte) (*yaml.Node, error) {
	stream := yaml.NewDecoder(bytes.NewReader(text))
	var root *yaml.Node
	for {
		var document yaml.Node
		err := stream.Decode(&document)
		switch {
		case errors.Is(err, io.EOF) && root != nil:
			return root, nil
		case errors.Is(err, io.EOF):
			return nil, &invalid.Error{Line: 1, Message: "the document is empty"}
		case err != nil:
			return nil, convertYAMLError(err, text)
		case document.Content[0].Tag == nullTag:
			continue
		case root != nil:
			return nil, &invalid.Error{Line: document.Line, Message: "a file holds one YAML document, and a second one starts here"}
		}
		root = document.Content[0]
	}
}

func convertYAMLError(err error, text []byte) error {
	loadError, ok := errors.AsType[*yaml.LoadError](err)
	if !ok {
		return &invalid.Error{Message: syntaxErrorPrefix + err.Error()}
	}
	syntaxError := &invalid.Error{Line: loadError.Mark.Line, Message: syntaxErrorPrefix + loadError.Message}
	if syntaxError.Line == 0 {
		// An encoding error has only a byte offset.
		syntaxError.Line = findLineNumber(text, loadError.Mark.Index)
	}
	if start := loadError.ContextMark.Line; start != 0 && start != syntaxError.Line {
		syntaxError.Message += fmt.Sprintf(" (%s that starts on line %d)", loadError.ContextMsg, start)
	}
	// Quoting makes a tab or a no-break space visible.
	if line := getLine(text, syntaxError.Line); len(line) > 0 {
		syntaxError.Message += fmt.Sprintf("; the line starts with %.40q", line)
	}
	return syntaxError
}

// getLine returns the line with the 1-based number, without its terminator.
func getLine(text []byte, number int) []byte {
	for line := range bytes.Lines(text) {
		if number--; number == 0 {
			return bytes.TrimRight(line, "\r\n")
		}
	}
	return nil
}

// yamlConverter builds a tree in which an alias shares the children of its anchor.
type yamlConverter struct {
	anchoredChildren map[*yaml.Node][]Node
	nodeCount        int
}

func (c *yamlConverter) convertNode(source *yaml.Node) Node {
	c.nodeCount++
	if source.Kind == yaml.AliasNode {
		source = source.Alias
	}
	node := Node{Value: source.Value, Line: int32(source.Line)}
	switch {
	case source.Tag == nullTag:
		node.Kind = kindNull
	case source.Kind == yaml.MappingNode:
		node.Kind, node.Children = KindMapping, c.convertChildren(source, 2)
	case source.Kind == yaml.SequenceNode:
		node.Kind, node.Children = KindList, c.convertChildren(source, 1)
	case source.Tag == stringTag:
		node.Kind = kindString
	}
	return node
}

// convertChildren takes a nodesPerChild of 2 for the keys and values of a mapping.
func (c *yamlConverter) convertChildren(source *yaml.Node, nodesPerChild int) []Node {
	if children, isConverted := c.anchoredChildren[source]; isConverted {
		return children
	}
	children := make([]Node, len(source.Content)/nodesPerChild)
	// An alias among the children may refer to source itself.
	if source.Anchor != "" {
		c.anchoredChildren[source] = children
	}
	for index := range children {
		if source.Kind == yaml.MappingNode {
			children[index] = c.convertEntry(source.Content[2*index], source.Content[2*index+1])
		} else {
			children[index] = c.convertNode(source.Content[index])
		}
	}
	return children
}

func (c *yamlConverter) convertEntry(sourceKey, sourceValue *yaml.Node) Node {
	key, entry := c.convertNode(sourceKey), c.convertNode(sourceValue)
	entry.Key, entry.KeyLine = key.Value, key.Line
	if !key.isScalar() {
		entry.keyKind = keyCollection
	} else if sourceKey.ShortTag() == mergeTag {
		entry.keyKind = keyMerge
	}
	return entry
}
