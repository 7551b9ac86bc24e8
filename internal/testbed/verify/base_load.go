package verify

// addMaxBaseLoads sets the worst-case base load of each circuit: its max_base_load_amps,
// or the sum over its children if that is more.
func (d *depot) addMaxBaseLoads(circuits []circuitJSON) {
	var sumLoad func(circuit circuitJSON) int32
	childrenByID := map[string][]circuitJSON{}
	sumLoad = func(circuit circuitJSON) (amps int32) {
		for _, child := range childrenByID[circuit.ID] {
			amps += sumLoad(child)
		}
		amps = max(amps, circuit.MaxBaseLoadAmps)
		d.nodes[d.circuitNodes[circuit.ID]].maxBaseLoadAmps = amps
		return amps
	}
	for _, circuit := range circuits {
		childrenByID[circuit.Parent] = append(childrenByID[circuit.Parent], circuit)
	}
	sumLoad(childrenByID[""][0])
}

// subtractBaseLoad returns what a rating or a cap on the node leaves for chargers.
func (n *node) subtractBaseLoad(amps int32) int32 {
	if amps == unsetAmount {
		return amps
	}
	return max(amps-n.maxBaseLoadAmps, 0)
}
