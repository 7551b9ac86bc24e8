package verify

// convertTime returns the reference clock's reading when host's clock read now.
// It interpolates between the middles of the windows.
func (m *clockModel) convertTime(host int, now int64) int64 {
	if m.offsets == nil {
		return now
	}
	offsets := m.offsets[host]
	lastWindow := int64(len(offsets) - 1)
	elapsed := min(max(now-m.starts[host]-clockWindow/2, 0), lastWindow*clockWindow)
	window, fraction := elapsed/clockWindow, float64(elapsed%clockWindow)/float64(clockWindow)
	return now - offsets[window] - int64(fraction*float64(offsets[min(window+1, lastWindow)]-offsets[window]))
}

// convertToHostTime is the inverse of convertTime.
func (m *clockModel) convertToHostTime(host int, now int64) int64 {
	// The first estimate is off by the drift during the host's offset, which the second removes.
	estimate := now + now - m.convertTime(host, now)
	return estimate + now - m.convertTime(host, estimate)
}

// correctFile converts the times of a file's span, markers and requests.
func (m *clockModel) correctFile(file *eventFile) {
	correct := func(times ...*int64) {
		for _, now := range times {
			*now = m.convertTime(file.host, *now)
		}
	}
	if file.eventCount > 0 {
		correct(&file.span.start, &file.span.end)
	}
	for i := range file.markers {
		correct(&file.markers[i].time)
	}
	for _, calls := range file.calls {
		for _, w := range calls.writes {
			correct(&w.scheduled, &w.sent, &w.replied)
		}
		for i := range calls.reads {
			correct(&calls.reads[i].sent, &calls.reads[i].replied)
		}
		for i := range calls.pages {
			correct(&calls.pages[i].sent, &calls.pages[i].replied)
		}
		for i := range calls.readings {
			correct(&calls.readings[i].sent, &calls.readings[i].replied)
		}
		for i := range calls.topologyWrites {
			correct(&calls.topologyWrites[i].sent)
		}
	}
}

// correctCharger converts the times of a charger's events. It delays each grant
// by orderTolerance, so that no increase appears before the cut that made room
// for it, but never past the grant's application. It returns the number of
// grants that seemed to be applied before they were sent.
func (m *clockModel) correctCharger(events *chargerEvents, files []*eventFile) (reversedCount int) {
	for i := range events.grants {
		g := &events.grants[i]
		g.time = m.convertTime(files[g.file].host, g.time) + m.orderTolerance
	}
	var previousTime int64
	for i := range events.states {
		s := &events.states[i]
		s.time = max(previousTime, m.convertTime(files[s.file].host, s.time))
		previousTime = s.time
		if g := events.getAppliedGrant(s); g != nil && g.time > s.time {
			if g.time > s.time+2*m.orderTolerance {
				reversedCount++
			}
			g.time = s.time
		}
	}
	return reversedCount
}
