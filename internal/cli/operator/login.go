package operator

import (
	"context"
	"crypto/rand"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"time"

	"github.com/spf13/cobra"
	"golang.org/x/oauth2"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

const loginTimeout = 10 * time.Minute

func newLoginCommand() *cobra.Command {
	s := &session{connection: connectionOptions{needsNoToken: true}}
	var request client.SignOnRequest
	var port uint16
	command := &cobra.Command{
		Use:     "login",
		Short:   "Sign on with the identity provider in a browser, and print a token",
		Example: "  export AMPGRANT_TOKEN=$(ampgrant login --api-url https://ampgrant.example.com:7400)",
		Args:    cobra.NoArgs,
	}
	command.Flags().StringVar(&request.Role, "role", "", "one of your `roles` (default: the most privileged)")
	command.Flags().Uint16Var(&port, "port", 7499, "`port` on 127.0.0.1 to which the browser returns")
	setFlagCompletion(command, "role", completeChoices(token.Roles...))
	return s.bindCommand(command, func(ctx context.Context, _ []string) error {
		settings, err := s.api.GetSignOnSettings(ctx)
		if err != nil {
			return err
		}
		if settings.AuthorizationURL == "" {
			return newExitError(ExitUsage, "this cluster has no single sign-on; ask an admin for a token")
		}
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
		if err != nil {
			return newExitError(ExitUsage, "--port: %v", err)
		}
		defer listener.Close()
		state := rand.Text()
		request.RedirectURI, request.CodeVerifier, request.Nonce = "http://"+listener.Addr().String()+"/callback", oauth2.GenerateVerifier(), rand.Text()
		command.PrintErrf("Open this address in a browser on this machine:\n\n  %s&%s\n\n", EscapeText(settings.AuthorizationURL), url.Values{
			"redirect_uri": {request.RedirectURI}, "state": {state}, "nonce": {request.Nonce},
			"code_challenge": {oauth2.S256ChallengeFromVerifier(request.CodeVerifier)}, "code_challenge_method": {"S256"},
		}.Encode())
		if request.Code, err = waitForCode(ctx, listener, state); err != nil {
			return err
		}
		created, err := s.api.SignOn(ctx, request)
		if err != nil {
			return err
		}
		command.PrintErrf("Signed on as %s with the role %s, until %s.\n", EscapeText(created.ID), EscapeText(created.Role), formatExpiry(created.ExpiresAt))
		return s.printMessage(created, "%s", created.Bearer)
	})
}

// waitForCode ignores each request without state, which any web page could send.
func waitForCode(ctx context.Context, listener net.Listener, state string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, loginTimeout)
	defer cancel()
	answers := make(chan url.Values, 1)
	server := http.Server{ReadHeaderTimeout: 5 * time.Second, Handler: http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Query().Get("state") != state {
			http.NotFound(w, r)
			return
		}
		fmt.Fprintln(w, "You can close this tab. The result is in your terminal.")
		select {
		case answers <- r.URL.Query():
		default:
		}
	})}
	go func() { _ = server.Serve(listener) }() // It ends with the listener.
	select {
	case <-ctx.Done():
		return "", fmt.Errorf("the browser has not returned: %w", ctx.Err())
	case answer := <-answers:
		shutdownCtx, cancel := context.WithTimeout(ctx, time.Second)
		defer cancel()
		_ = server.Shutdown(shutdownCtx) // It lets the browser get its page.
		if answer.Get("code") == "" {
			return "", fmt.Errorf("the identity provider has refused the sign-on: %s %s", answer.Get("error"), answer.Get("error_description"))
		}
		return answer.Get("code"), nil
	}
}

func newLogoutCommand() *cobra.Command {
	s := new(session)
	return s.bindCommand(&cobra.Command{
		Use: "logout", Short: "Revoke the token of your sign-on", Example: "  ampgrant logout", Args: cobra.NoArgs,
	}, func(ctx context.Context, _ []string) error {
		result, err := s.api.SignOut(ctx)
		if err != nil {
			return err
		}
		return s.printMessage(result, "Signed out.")
	})
}
