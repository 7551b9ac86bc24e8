package ocpp

// ListBillingCopies returns the billing messages that the CSMS has not accepted, in order.
func (s *Session) ListBillingCopies() (copies []Frame) {
	for _, r := range s.proxy.requests {
		if r.isBilling && !r.isOfOtherVersion && s.grants.encoding != nil {
			copies = append(copies, s.buildUpstreamFrame(r))
		}
	}
	return copies
}
