package prefetch

import "reflect"

const (
	// depthCount is above the depth of the deepest Node.
	depthCount = 6
	// MaxGroupSize nodes of 8 KiB fit into the second-level cache together, and have enough misses to overlap.
	MaxGroupSize = 16
)

// Node is an object together with those that it points to.
type Node interface {
	// Prefetch requests the objects that are depth pointers away, and for depth 0 the receiver. It reads only those of lower depths.
	Prefetch(depth int)
}

// Nodes requests up to MaxGroupSize nodes, with one pass for each depth.
func Nodes[T Node](nodes []T) {
	for depth := range depthCount {
		for _, node := range nodes {
			node.Prefetch(depth)
		}
	}
}

// Value requests what the pointer in an interface points to. It ignores a value of any other kind.
func Value(value any) {
	if reflected := reflect.ValueOf(value); reflected.Kind() == reflect.Pointer {
		requestLines(reflected.UnsafePointer(), reflected.Type().Elem().Size())
	}
}
