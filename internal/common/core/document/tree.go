package document

import (
	"slices"
	"strconv"
	"strings"
)

// Kind is what a Node holds.
type Kind uint8

// The kinds of a Node.
const (
	// KindLiteral is a scalar without quotes, which may be a number, a boolean or text.
	KindLiteral Kind = iota
	KindMapping
	KindList
	kindString
	kindNull
	// kindJSONLiteral differs from KindLiteral in the syntax of numbers.
	kindJSONLiteral
)

type keyKind uint8

const (
	keyText keyKind = iota
	// keyMerge is YAML's "<<".
	keyMerge
	// keyCollection is a list or a mapping as a key, which YAML allows.
	keyCollection
)

// Node is a value of a document in any format, with its key if it is in a mapping. It takes a
// fifth of the memory of the YAML library's nodes for the same key and value.
type Node struct {
	Key, Value    string
	Children      []Node
	Line, KeyLine int32
	Kind          Kind
	keyKind       keyKind
}

func (n *Node) isScalar() bool {
	return n.Kind != KindMapping && n.Kind != KindList
}

// FindEntry returns nil if the mapping lacks key.
func (n *Node) FindEntry(key string) *Node {
	if index := slices.IndexFunc(n.Children, func(child Node) bool { return child.Key == key }); index >= 0 {
		return &n.Children[index]
	}
	return nil
}

// findLine returns the line of the value at path, or of its nearest ancestor
// that the document contains.
func findLine(node *Node, path string) int {
	for step := range strings.FieldsFuncSeq(path, func(r rune) bool { return r == '.' || r == '[' || r == ']' }) {
		child := findChild(node, step)
		if child == nil {
			break
		}
		node = child
	}
	return int(node.Line)
}

func findChild(node *Node, step string) *Node {
	if node.Kind != KindList {
		return node.FindEntry(step)
	}
	if index, err := strconv.Atoi(step); err == nil && index >= 0 && index < len(node.Children) {
		return &node.Children[index]
	}
	return nil
}
