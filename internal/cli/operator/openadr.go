package operator

import (
	"context"
	"errors"
	"fmt"
	"log"
	"os"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/openadr"
)

// clientNamePattern lacks the colon that ends the prefix of a client's rules, so no client takes another's for its own.
var clientNamePattern = regexp.MustCompile(`^[A-Za-z0-9._-]{1,64}$`)

func newOpenADRCommand() *cobra.Command {
	s := new(session)
	follower := openadr.Client{Server: new(openadr.Server)}
	var secretFile string
	var percents []string
	var pollInterval time.Duration
	command := &cobra.Command{
		Use:   "openadr NAME",
		Short: "Follow a utility's OpenADR 3 program until stopped",
		Long: `Save a program's events as utility caps and prices, and report the demand. It needs only a utility token.
NAME identifies this client's rules and reports, so give each client its own. A failure lifts no cap.`,
		Example: `  ampgrant openadr north-grid --server https://vtn.example.com/openadr3/3.1.0 --client-id veltra --client-secret-file vtn.secret \
    --program depot-flex --depot north`,
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.StringVar(&follower.Server.URL, "server", "", "`URL` of the utility's server, before /programs")
	flags.StringVar(&follower.Server.ClientID, "client-id", "", "OAuth client `id` at that server")
	flags.StringVar(&secretFile, "client-secret-file", "", "`file` with that client's secret")
	flags.StringVar(&follower.Server.TokenURL, "token-url", "", "`URL` of the token endpoint (default: the one that the server names)")
	flags.StringVar(&follower.ProgramName, "program", "", "`name` of the program")
	flags.StringSliceVar(&follower.Targets, "targets", nil, "of the events with targets, follow those with one of these `targets`")
	flags.StringVar(&follower.Scope.Depot, "depot", "", "`id` of the depot to which the events apply")
	flags.StringToStringVar(&follower.Scope.Labels, "labels", nil, "apply them to the sum of the depots with these `key=value` labels")
	flags.StringSliceVar(&percents, "simple-percents", nil, "`percents` of each depot's rating at the levels 1, 2 and 3 of SIMPLE, such as 75,50,0")
	flags.DurationVar(&pollInterval, "poll-interval", 30*time.Second, "`duration` between two polls")
	for _, name := range []string{"server", "client-id", "client-secret-file", "program"} {
		cobra.CheckErr(command.MarkFlagRequired(name))
	}
	command.MarkFlagsOneRequired("depot", "labels")
	command.MarkFlagsMutuallyExclusive("depot", "labels")
	setFlagCompletion(command, "depot", s.completeIDs(listDepotIDs))
	return s.bindCommand(command, func(ctx context.Context, arguments []string) (err error) {
		if follower.Name, follower.API = arguments[0], s.api; !clientNamePattern.MatchString(follower.Name) {
			return newExitError(ExitUsage, "NAME %q must have at most 64 letters, digits, periods, hyphens and underscores", follower.Name)
		}
		if pollInterval < 100*time.Millisecond {
			return newExitError(ExitUsage, "--poll-interval %v must be at least 100ms", pollInterval)
		}
		secret, secretErr := readSecretFile("client-secret-file", secretFile)
		follower.SimplePercents, err = parseSimplePercents(percents)
		if err := errors.Join(secretErr, err, openadr.CheckURL("--server", follower.Server.URL)); err != nil {
			return &exitError{code: ExitUsage, cause: err}
		}
		follower.Server.ClientSecret = secret
		logger := log.New(command.ErrOrStderr(), "", 0)
		follower.LogChange = func(text string) { logger.Println(time.Now().Format(time.RFC3339), EscapeText(text)) }
		follower.Run(ctx, pollInterval)
		return nil
	})
}

func parseSimplePercents(texts []string) (percents []int32, err error) {
	for _, text := range texts {
		percent, err := strconv.ParseInt(strings.TrimSpace(text), 10, 32)
		if err != nil || len(texts) != 3 || percent < 0 || percent > 100 || len(percents) > 0 && int32(percent) > percents[len(percents)-1] {
			return nil, fmt.Errorf("--simple-percents %q must be three whole numbers from 100 down to 0", texts)
		}
		percents = append(percents, int32(percent))
	}
	return percents, nil
}

// readSecretFile omits path from its error, because that may be a secret which was passed by mistake.
func readSecretFile(flagName, path string) (string, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return "", fmt.Errorf("read --%s: %w", flagName, errors.Unwrap(err))
	}
	return strings.TrimRight(strings.TrimPrefix(string(content), "\ufeff"), "\r\n"), nil
}
