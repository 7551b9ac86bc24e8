// Package maxflow computes maximum flows and minimum cuts by Dinic's algorithm. It is
// incremental: after a change of capacities, Augment continues from the present flow.
package maxflow

// Node identifies a node of a Graph.
type Node int32

// Every graph has these nodes.
const (
	Source Node = iota
	Sink
)

// Arc identifies an arc of a Graph. Its reverse arc is Arc^1.
type Arc int32

// NoArc is not the identifier of any arc.
const NoArc Arc = -1

type arcState struct {
	head     Node
	next     Arc
	residual int64
}

// Graph is a flow network. Call Reset before its first use.
type Graph struct {
	arcs []arcState
	// firstArcs, cursors and levels are indexed by node. A level of 0 means unreachable from Source.
	firstArcs, cursors []Arc
	levels             []int32
	queue              []Node
}

// Reset removes all arcs, and all nodes except Source and Sink. It keeps the memory.
func (g *Graph) Reset() {
	g.arcs, g.firstArcs, g.cursors, g.levels = g.arcs[:0], g.firstArcs[:0], g.cursors[:0], g.levels[:0]
	g.AddNodes(2)
}

// AddNodes adds count consecutive nodes, and returns the first.
func (g *Graph) AddNodes(count int) Node {
	first := Node(len(g.firstArcs))
	for range count {
		g.firstArcs, g.cursors, g.levels = append(g.firstArcs, NoArc), append(g.cursors, NoArc), append(g.levels, 0)
	}
	return first
}

// AddArc adds an arc without flow. A node's arcs are searched from the last added to the first.
func (g *Graph) AddArc(tail, head Node, capacity int64) Arc {
	arc := Arc(len(g.arcs))
	g.arcs = append(g.arcs, arcState{head, g.firstArcs[tail], capacity}, arcState{tail, g.firstArcs[head], 0})
	g.firstArcs[tail], g.firstArcs[head] = arc, arc^1
	return arc
}

// GetFlow returns the flow on arc.
func (g *Graph) GetFlow(arc Arc) int64 { return g.arcs[arc^1].residual }

// GetResidual returns the unused capacity of arc.
func (g *Graph) GetResidual(arc Arc) int64 { return g.arcs[arc].residual }

// SetCapacity sets the capacity of arc to capacity, or to its flow if that is higher.
func (g *Graph) SetCapacity(arc Arc, capacity int64) {
	g.arcs[arc].residual = max(capacity-g.GetFlow(arc), 0)
}

// AddFlow adds amount, which may be negative, to the flow on arc. The caller must do so along
// a whole path from Source to Sink, and stay within the capacities.
func (g *Graph) AddFlow(arc Arc, amount int64) {
	g.arcs[arc].residual -= amount
	g.arcs[arc^1].residual += amount
}

// ClearFlow sets the flow on every arc to 0.
func (g *Graph) ClearFlow() {
	for arc := Arc(0); int(arc) < len(g.arcs); arc += 2 {
		g.AddFlow(arc, -g.GetFlow(arc))
	}
}

// Augment makes the flow maximal, and returns its increase. It never lowers the flow on an arc of Source or Sink.
func (g *Graph) Augment() (increase int64) {
	for g.computeLevels() {
		copy(g.cursors, g.firstArcs)
		increase += g.pushFlow(Source, 1<<62)
	}
	return increase
}

// IsOnSourceSide reports whether node is in the smallest source side of a minimum cut, as of the latest Augment.
func (g *Graph) IsOnSourceSide(node Node) bool { return g.levels[node] > 0 }

// computeLevels searches the residual graph breadth first, until it reaches Sink.
func (g *Graph) computeLevels() (reachesSink bool) {
	arcs, levels := g.arcs, g.levels
	clear(levels)
	levels[Source], g.queue = 1, append(g.queue[:0], Source)
	for index := 0; index < len(g.queue); index++ {
		node := g.queue[index]
		if levels[Sink] > 0 && levels[node]+1 >= levels[Sink] {
			break
		}
		for arc := g.firstArcs[node]; arc != NoArc; arc = arcs[arc].next {
			if state := &arcs[arc]; state.residual > 0 && levels[state.head] == 0 {
				levels[state.head], g.queue = levels[node]+1, append(g.queue, state.head)
			}
		}
	}
	return levels[Sink] > 0
}

// pushFlow sends up to limit from node to Sink, along arcs that ascend by one level.
func (g *Graph) pushFlow(node Node, limit int64) (pushed int64) {
	if node == Sink {
		return limit
	}
	arcs, nextLevel, arc := g.arcs, g.levels[node]+1, g.cursors[node]
	for ; arc != NoArc && nextLevel <= g.levels[Sink]; arc = arcs[arc].next {
		if state := &arcs[arc]; state.residual > 0 && g.levels[state.head] == nextLevel {
			amount := g.pushFlow(state.head, min(limit-pushed, state.residual))
			g.AddFlow(arc, amount)
			if pushed += amount; pushed == limit {
				g.cursors[node] = arc
				return pushed
			}
		}
	}
	g.levels[node] = -1 // No further path of this level graph passes through node.
	return pushed
}
