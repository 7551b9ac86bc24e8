package wire

// Merge returns the one of l and other that may start first. Either may be nil, which stands for no lost cap.
func (l *LostCaps) Merge(other *LostCaps) *LostCaps {
	if l == nil || other != nil && other.FirstStartUnixMicros < l.FirstStartUnixMicros {
		return other
	}
	return l
}

// HasCap reports whether the rule limits a depot, a circuit or a charger. A total does so through its budgets.
func (r *Rule) HasCap() bool {
	return r.MaxAmps != nil || r.MaxPercent != nil || r.MaxWatts != nil || r.ChargerMaxAmps != nil
}
