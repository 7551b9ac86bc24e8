package maxflow_test

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan/maxflow"
)

type testArc struct {
	tail, head maxflow.Node
	capacity   int64
	arc        maxflow.Arc
}

// findMinimumCut tries every source side. It returns the least capacity, and the intersection of the sides that have it as a bit set.
func findMinimumCut(nodeCount int, arcs []testArc) (minCapacity int64, smallestSide int) {
	minCapacity = math.MaxInt64
	for side := range 1 << nodeCount {
		if side&(1<<maxflow.Source) == 0 || side&(1<<maxflow.Sink) != 0 {
			continue
		}
		capacity := int64(0)
		for _, a := range arcs {
			if side&(1<<a.tail) != 0 && side&(1<<a.head) == 0 {
				capacity += a.capacity
			}
		}
		if capacity < minCapacity {
			minCapacity, smallestSide = capacity, side
		} else if capacity == minCapacity {
			smallestSide &= side
		}
	}
	return minCapacity, smallestSide
}

func TestFlowEqualsBruteForceCutAfterEachChange(t *testing.T) {
	var graph maxflow.Graph
	rapid.Check(t, func(t *rapid.T) {
		nodeCount := rapid.IntRange(2, 8).Draw(t, "nodeCount")
		graph.Reset()
		graph.AddNodes(nodeCount - 2)
		arcs := make([]testArc, rapid.IntRange(1, 30).Draw(t, "arcCount"))
		for index := range arcs {
			tail := rapid.IntRange(0, nodeCount-1).Draw(t, "tail")
			head := (tail + rapid.IntRange(1, nodeCount-1).Draw(t, "offset")) % nodeCount
			a := testArc{tail: maxflow.Node(tail), head: maxflow.Node(head), capacity: rapid.Int64Range(0, 20).Draw(t, "capacity")}
			a.arc = graph.AddArc(a.tail, a.head, a.capacity)
			arcs[index] = a
		}
		flow := int64(0)
		for range 5 {
			flow += graph.Augment()
			expectedFlow, expectedSide := findMinimumCut(nodeCount, arcs)
			require.Equal(t, expectedFlow, flow)
			balances, expectedBalances := make([]int64, nodeCount), make([]int64, nodeCount)
			expectedBalances[maxflow.Source], expectedBalances[maxflow.Sink] = -flow, flow
			for _, a := range arcs {
				require.GreaterOrEqual(t, min(graph.GetFlow(a.arc), graph.GetResidual(a.arc)), int64(0))
				require.Equal(t, a.capacity, graph.GetFlow(a.arc)+graph.GetResidual(a.arc))
				balances[a.tail] -= graph.GetFlow(a.arc)
				balances[a.head] += graph.GetFlow(a.arc)
			}
			require.Equal(t, expectedBalances, balances)
			for node := range nodeCount {
				require.Equal(t, expectedSide&(1<<node) != 0, graph.IsOnSourceSide(maxflow.Node(node)), "node %d", node)
			}

			if rapid.Bool().Draw(t, "clearsFlow") {
				graph.ClearFlow()
				flow = 0
			}
			changed, capacity := &arcs[rapid.IntRange(0, len(arcs)-1).Draw(t, "changed")], rapid.Int64Range(0, 40).Draw(t, "newCapacity")
			changed.capacity = max(capacity, graph.GetFlow(changed.arc))
			graph.SetCapacity(changed.arc, capacity)
		}
	})
}
