package operator

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/google/renameio/v2"
	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/pkg/client"
)

func newEventsCommand() *cobra.Command {
	s := new(session)
	var filter client.EventFilter
	var cursorPath, webhookURL string
	command := &cobra.Command{
		Use:   "events",
		Short: "Follow rule changes, plugs, faults and vehicles at risk, or post them to a webhook",
		Long: `Print each event until the command is stopped. It reconnects by itself, and misses none without printing a gap.
With --webhook it posts each event as JSON, in order, and repeats it until the answer is 2xx. If ` + webhookSecretVariable + `
is set, the header ` + signatureHeader + ` has sha256= and the body's HMAC in hexadecimal.`,
		Example: "  ampgrant events --depot north\n  ampgrant events --type vehicle.at_risk,charger --webhook https://hooks.example.com/depots --cursor-file events.cursor",
		Args:    cobra.NoArgs,
	}
	flags := command.Flags()
	flags.StringSliceVar(&filter.Types, "type", nil, "only these `types`, such as vehicle.plugged, or those with a first part such as rule")
	flags.StringVar(&filter.Depot, "depot", "", "only the depot with this `id`")
	flags.StringVar(&filter.Charger, "charger", "", "only the charger with this `id`")
	flags.StringVar(&filter.Tier, "tier", "", "of the rules that are saved or deleted, only those of this `tier`")
	flags.StringVar(&filter.After, "after", "", "resume after the event with this `cursor` (default now)")
	flags.StringVar(&cursorPath, "cursor-file", "", "resume from the cursor in this `file` if it exists, and keep it current")
	flags.StringVar(&webhookURL, "webhook", "", "post each event to this `URL`")
	setFlagCompletion(command, "depot", s.completeIDs(listDepotIDs))
	s.bindCommand(command, func(ctx context.Context, _ []string) (err error) {
		warn := func(err error) { command.PrintErrln("Warning:", EscapeText(err.Error())) }
		hook, err := newWebhook(webhookURL, warn)
		if err != nil {
			return &exitError{code: ExitUsage, cause: err}
		}
		handler := client.EventHandler{HandleInterruption: warn, HandleEvent: func(event client.Event) error {
			if err := hook.postEvent(ctx, event); err != nil {
				return err
			}
			return printEvent(command.OutOrStdout(), event, s.isJSON)
		}}
		if cursorPath != "" {
			if filter.After, err = readCursor(cursorPath); err != nil {
				return err
			}
			handler.HandleCursor = func(cursor string) error { return writeCursor(cursorPath, cursor) }
		}
		if err = s.api.FollowEvents(ctx, filter, handler); errors.Is(err, context.Canceled) {
			return nil
		}
		return err
	})
	command.MarkFlagsMutuallyExclusive("after", "cursor-file")
	return command
}

// readCursor returns "" if the file does not exist.
func readCursor(path string) (string, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	cursor := strings.TrimSpace(strings.TrimPrefix(string(content), "\ufeff"))
	if err == nil && cursor == "" {
		err = fmt.Errorf("%s is empty; delete it to start from now", path)
	}
	return cursor, err
}

func writeCursor(path, cursor string) error {
	return renameio.WriteFile(path, []byte(cursor+"\n"), 0o600, renameio.WithTempDir(filepath.Dir(path)))
}

func printEvent(output io.Writer, event client.Event, isJSON bool) error {
	if isJSON {
		return json.NewEncoder(output).Encode(event)
	}
	lines := []string{formatEvent(event)}
	for _, late := range event.LateEvents {
		lines = append(lines, "  late: "+formatEvent(late))
	}
	_, err := fmt.Fprintln(output, strings.Join(lines, "\n"))
	return err
}

func formatEvent(event client.Event) string {
	words := []string{event.Time.Local().Format(time.RFC3339), string(event.Type)}
	add := func(name string, value any, isSet bool) {
		if isSet {
			words = append(words, fmt.Sprint(name, "=", value))
		}
	}
	add("depot", event.Depot, event.Depot != "")
	add("charger", event.Charger, event.Charger != "")
	add("connector", event.Connector, event.Connector != 0)
	add("vehicle", event.Vehicle, event.Vehicle != "")
	add("rule", event.Rule, event.Rule != "")
	add("version", event.Version, event.Version != 0)
	add("token", event.Token, event.Token != "")
	add("excess_amps", event.ExcessAmps, event.ExcessAmps != 0)
	add("condition", event.Condition, event.Condition != "")
	add("departure_time", event.DepartureTime.Local().Format(time.RFC3339), !event.DepartureTime.IsZero())
	add("shortfall_wh", event.ShortfallWh, event.ShortfallWh != 0)
	add("detail", fmt.Sprintf("%q", event.Detail), event.Detail != "")
	return EscapeText(strings.Join(words, " "))
}
