package delivery

// isUnresumable reports whether a limit of 0 A may end a transaction that the gateway has no id tag to restart.
func (o *ocpp) isUnresumable() bool {
	config := o.getConfig()
	return o.handover.GetNeedsResumeIdTag() && config.ResumeIDTag == "" && !config.KeepsTransactionAtZero
}

// hasOutdatedResumeIDTag reports whether an edit has changed the id tag since the latest grant.
func (o *ocpp) hasOutdatedResumeIDTag() bool {
	grant := o.frame.GetGrant()
	return grant != nil && grant.Ocpp.ResumeIdTag != o.getConfig().ResumeIDTag
}
