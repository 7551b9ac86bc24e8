package night

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

// Controller is the system under test.
type Controller interface {
	// Start is called once, before the first minute.
	Start(setup *Setup) error
	// SetLimits is called for each minute in turn. It sets limitAmps, which is indexed by session
	// and has the previous minute's values. Only those of demanding sessions count.
	SetLimits(observation *Observation, limitAmps []int) error
}

// Setup is what a controller knows from the start.
type Setup struct {
	StartTime time.Time
	Depot     *topology.Depot
	Prices    Prices
	// Roster is indexed by session.
	Roster []RosterEntry
}

// Observation is what a controller knows at the start of a minute. It is valid during the call only.
type Observation struct {
	Minute       int
	BaseLoadAmps int
	// Curtailments has those announced so far, in the order of their announcement.
	Curtailments []Curtailment
	// Sessions is indexed like Setup.Roster.
	Sessions []SessionStatus
}

// SessionState is the progress of a session.
type SessionState int

// A session passes through these states in order. It skips Charged if it leaves with less than its need.
const (
	Expected SessionState = iota
	Demanding
	Charged
	Departed
)

// SessionStatus is what a charger reports.
type SessionStatus struct {
	State       SessionState
	DeliveredWh float64
	// DrawAmps is the current of the previous minute.
	DrawAmps float64
}

// Trace has, for each session, the changes of its limit as pairs of a minute and amperes. A limit starts at 0.
type Trace struct {
	Limits [][][2]int `json:"limits"`
}

// Run simulates the night under controller.
func Run(ctx context.Context, n *Night, controller Controller) (*Trace, error) {
	setup := &Setup{StartTime: n.StartTime, Depot: n.getDepot(), Prices: n.Prices}
	trace := &Trace{Limits: make([][][2]int, len(n.Sessions))}
	for index, session := range n.Sessions {
		setup.Roster, trace.Limits[index] = append(setup.Roster, session.RosterEntry), [][2]int{}
	}
	if err := controller.Start(setup); err != nil {
		return nil, fmt.Errorf("start the controller: %w", err)
	}
	vehicles, limitAmps := n.listVehicles(newTree(n.getDepot())), make([]int, len(n.Sessions))
	observation := &Observation{Sessions: make([]SessionStatus, len(n.Sessions))}
	curtailments := slices.SortedStableFunc(slices.Values(n.Curtailments), func(a, b Curtailment) int { return a.AnnounceMinute - b.AnnounceMinute })
	for minute := range n.DurationMinutes {
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		observation.Minute, observation.BaseLoadAmps = minute, n.getBaseLoadAmps(minute)
		for len(curtailments) > 0 && curtailments[0].AnnounceMinute <= minute {
			observation.Curtailments, curtailments = append(observation.Curtailments, curtailments[0]), curtailments[1:]
		}
		for index := range vehicles {
			observation.Sessions[index] = vehicles[index].getStatus(minute)
		}
		if err := controller.SetLimits(observation, limitAmps); err != nil {
			return nil, fmt.Errorf("minute %d: %w", minute, err)
		}
		for index := range vehicles {
			v := &vehicles[index]
			if v.drawAmps = 0; !v.isDemanding(minute) {
				continue
			}
			if limitAmps[index] != v.limitAmps {
				v.limitAmps, trace.Limits[index] = limitAmps[index], append(trace.Limits[index], [2]int{minute, limitAmps[index]})
			}
			v.chargeOneMinute()
		}
	}
	return trace, nil
}

func (v *vehicle) getStatus(minute int) SessionStatus {
	status := SessionStatus{State: Departed, DeliveredWh: v.deliveredWh, DrawAmps: v.drawAmps}
	switch {
	case minute < v.ArrivalMinute:
		status.State = Expected
	case v.isDemanding(minute):
		status.State = Demanding
	case v.isPlugged(minute):
		status.State = Charged
	}
	return status
}
