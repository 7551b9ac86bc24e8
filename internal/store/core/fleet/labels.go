package fleet

import (
	"iter"
	"slices"
	"strings"
)

// FormatLabels returns the pairs in order, for a message or a map key.
func FormatLabels(labels map[string]string) string {
	var pairs []string
	for key, value := range labels {
		pairs = append(pairs, key+"="+value)
	}
	slices.Sort(pairs)
	return strings.Join(pairs, ",")
}

// labelIndex lists the depots that have each label. It is replaced, never modified.
type labelIndex struct {
	topologyRevision uint64
	summaries        map[[2]string][]*ConfigSummary
}

// UpdateLabelIndex rebuilds the index after a change of the topology.
func (f *Fleet) UpdateLabelIndex() {
	if f.labels.summaries != nil && f.labels.topologyRevision == f.TopologyRevision {
		return
	}
	f.labels = labelIndex{f.TopologyRevision, map[[2]string][]*ConfigSummary{}}
	for _, depot := range f.SortedDepots {
		for key, value := range depot.Summary.GetLabels() {
			f.labels.summaries[[2]string{key, value}] = append(f.labels.summaries[[2]string{key, value}], depot.Summary)
		}
	}
}

// IterateLabeledDepots yields the depots that have all the labels. It is not read-only:
// it rebuilds the index after a change of the topology.
func (f *Fleet) IterateLabeledDepots(labels map[string]string) iter.Seq[*ConfigSummary] {
	f.UpdateLabelIndex()
	var candidates []*ConfigSummary
	for key, value := range labels {
		labeled := f.labels.summaries[[2]string{key, value}]
		if len(labeled) == 0 {
			return slices.Values(labeled)
		}
		if candidates == nil || len(labeled) < len(candidates) {
			candidates = labeled
		}
	}
	return func(yield func(*ConfigSummary) bool) {
		for _, summary := range candidates {
			if HasLabels(summary.Labels, labels) && !yield(summary) {
				return
			}
		}
	}
}

// HasLabeledDepot is not read-only unless the label index is current.
func (f *Fleet) HasLabeledDepot(labels map[string]string) bool {
	for range f.IterateLabeledDepots(labels) {
		return true
	}
	return false
}
