package document

import "go.yaml.in/yaml/v4"

// ParseTree is Parse for a tree without aliases that the reader of another format
// has built from byteCount bytes.
func ParseTree(root *yaml.Node, byteCount int, target any, validate func() error) (notices []string, err error) {
	return decodeTree(root, target, byteCount, validate)
}
