package operator

import (
	"context"
	"errors"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

func newSessionsCommand() *cobra.Command {
	s := new(session)
	var filter client.SessionFilter
	var isCSV bool
	command := &cobra.Command{
		Use:     "sessions",
		Short:   "List or export charging sessions",
		Long:    "List the charging sessions that started in a period, with their energy and cost. The table has each depot's local time.",
		Example: "  ampgrant sessions --depot north\n  ampgrant sessions --vehicle van-12 --from -720h --ended --csv > van-12.csv",
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	period := addPeriodFlags(command, "24 hours")
	flags.StringVar(&filter.Depot, "depot", "", "only the depot with this `id`")
	flags.StringVar(&filter.Charger, "charger", "", "only the charger with this `id`")
	flags.StringVar(&filter.Vehicle, "vehicle", "", "only the vehicle with this `id`")
	flags.BoolVar(&filter.EndedOnly, "ended", false, "omit running sessions")
	flags.Uint32Var(&filter.Limit, "limit", 1000, "`count` of sessions; --csv has all")
	flags.BoolVar(&isCSV, "csv", false, "print CSV")
	setFlagCompletion(command, "depot", s.completeIDs(listDepotIDs))
	s.bindCommand(command, func(ctx context.Context, _ []string) error {
		if err := s.resolvePeriod(ctx, period, client.Scope{Depot: filter.Depot, Charger: filter.Charger}, &filter.From, &filter.Until); err != nil {
			return err
		}
		if isCSV {
			return s.api.DownloadSessionsCSV(ctx, filter, command.OutOrStdout())
		}
		list, err := listSessions(ctx, s.api, filter)
		if err != nil {
			return err
		}
		return s.printResult(list, func(r *report) { r.addSessions(list) })
	})
	command.MarkFlagsMutuallyExclusive("csv", "json")
	command.MarkFlagsMutuallyExclusive("csv", "limit")
	return command
}

// listSessions joins pages until it has filter.Limit sessions.
func listSessions(ctx context.Context, api *client.Client, filter client.SessionFilter) (*client.SessionList, error) {
	if filter.Limit == 0 {
		return nil, errors.New("--limit is 0; it must be at least 1")
	}
	for sessions, maxCount := []client.ChargingSession{}, int(filter.Limit); ; {
		filter.Limit = uint32(min(maxCount-len(sessions), client.MaxSessionPageCount))
		page, err := api.ListSessions(ctx, filter)
		if err != nil {
			return nil, err
		}
		if sessions = append(sessions, page.Sessions...); page.NextAfter == "" || len(sessions) >= maxCount {
			page.Sessions = sessions
			return page, nil
		}
		filter.From, filter.Until, filter.After = page.From, page.Until, page.NextAfter
	}
}

func (r *report) addSessions(list *client.SessionList) {
	if len(list.Sessions) == 0 {
		r.addLine("No session started from %s until %s.", list.From.Format(time.RFC3339), list.Until.Format(time.RFC3339))
	} else {
		r.startTable("DEPOT", "CHARGER", "CONNECTOR", "VEHICLE", "START", "DURATION", "STATE", "ENERGY", "COST")
	}
	hasGap := false
	for _, session := range list.Sessions {
		duration := ""
		if !session.End.IsZero() {
			duration = session.End.Sub(session.Start).Round(time.Second).String()
		}
		state := string(session.State)
		if session.HasGap {
			state, hasGap = state+", gap", true
		}
		r.addRow(session.Depot, session.Charger, session.Connector, session.Vehicle, session.Start.In(client.LoadLocation(session.TimeZone)).Format(minuteLayout),
			duration, state, formatEnergy(session.EnergyWh), formatEnergyCost(session.Energy))
	}
	if hasGap {
		r.addLine("Next to a gap, sessions may be missing or merged, because their charger was cut off.")
	}
	if list.NextAfter != "" {
		r.addLine("There may be more; raise --limit or use --csv.")
	}
	r.addRetention(list.RetainedFrom)
}
