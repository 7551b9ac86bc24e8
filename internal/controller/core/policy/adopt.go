package policy

// GetBatchCount returns the number of calls of Apply and AdoptRules, including those before a Clone.
func (p *Policy) GetBatchCount() uint64 {
	return p.batchCount
}

// AdoptRules replaces the depot's own rules by those of clone, which has the same layout and is not used again.
// It takes a time proportional to the depot's size and not to its rules.
func (p *Policy) AdoptRules(clone *Policy) {
	clone.setDecisiveRules(p.decisiveWideRules)
	p.rulesByID, p.index, p.batchCount = clone.rulesByID, clone.index, p.batchCount+1
	for circuit := range p.layout.Circuits {
		p.updateCircuit(circuit)
	}
	p.updateAllChargers()
}
