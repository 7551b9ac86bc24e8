package ocppserver

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/time/rate"

	"github.com/veltra-depots/ampgrant/internal/common/passwordfile"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/csms"
	"github.com/veltra-depots/ampgrant/internal/gateway/wsconn"
	"github.com/veltra-depots/ampgrant/internal/store/recordclient"
)

const (
	upstreamDialTimeout = 10 * time.Second
	maxUpstreamBackoff  = 30 * time.Second
	upstreamLogInterval = 10 * time.Second
)

// Upstream is the fleet's CSMS. Each charger has its own connection to it, under its own id.
type Upstream struct {
	Policy csms.Policy
	// Outbox takes the billing messages that the CSMS does not.
	Outbox recordclient.Outbox
	// Passwords, if not nil, holds the chargers' passwords at the CSMS. They differ from
	// those at the gateway, or the CSMS could acknowledge cuts in a charger's name.
	Passwords *passwordfile.File

	url    string
	client *wsconn.Client
	pacer  *dialPacer
	// logLimiter spares the log a line for each charger during an outage.
	logLimiter rate.Sometimes
	// versionsByCharger has the latest choice for each charger that offers several versions. It applies during an outage.
	versionsByCharger sync.Map
}

// NewUpstream returns the CSMS whose chargers' URLs are baseURL and their ids.
func NewUpstream(baseURL string, tlsConfig *tls.Config) (*Upstream, error) {
	parsed, err := url.Parse(baseURL)
	if err != nil {
		return nil, err
	}
	address, _ := netip.ParseAddr(parsed.Hostname()) // A name is not a loopback address.
	isLocal := parsed.Scheme == "ws" && (address.IsLoopback() || parsed.Hostname() == "localhost")
	if (parsed.Scheme != "wss" && !isLocal) || parsed.Host == "" || parsed.RawQuery != "" {
		return nil, fmt.Errorf("URL %q must start with wss://, or ws:// for a loopback address, and have no query", parsed.Redacted())
	}
	return &Upstream{url: strings.TrimSuffix(baseURL, "/"), client: wsconn.NewClient(tlsConfig), pacer: newDialPacer(), logLimiter: rate.Sometimes{Interval: upstreamLogInterval}}, nil
}

// ShareUplink limits the repeated dials in progress, because they cross the link on which a site gets its cuts. It must precede all dials.
func (u *Upstream) ShareUplink() {
	u.pacer.maxDialCount = maxUplinkDialCount
}

func (u *Upstream) dial(ctx context.Context, chargerID string, versions []string) (*upstreamSocket, error) {
	defer u.pacer.beginDial()()
	ctx, cancel := context.WithTimeout(ctx, upstreamDialTimeout)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, u.url+"/"+url.PathEscape(chargerID), nil)
	if err != nil {
		return nil, err
	}
	if user := request.URL.User; user != nil {
		password, _ := user.Password()
		request.SetBasicAuth(user.Username(), password)
	}
	if u.Passwords != nil {
		passwords, err := u.Passwords.ListSecrets(chargerID)
		if len(passwords) > 0 {
			request.SetBasicAuth(chargerID, passwords[len(passwords)-1])
		} else if err != nil {
			return nil, err
		}
	}
	opened, response, err := u.client.Dial(request, versions) //nolint:bodyclose // It has no body.
	if err != nil {
		err = classifyDialError(err, response, versions)
	}
	if u.pacer.recordDial(err); err != nil {
		return nil, err
	}
	socket := newUpstreamSocket(opened, parseVersion(response.Header.Get("Sec-WebSocket-Protocol")))
	if socket.version == "" {
		socket.discard()
		return nil, fmt.Errorf("%w of %v", errVersionRefused, versions)
	}
	return socket, nil
}

// refusalError is a failed handshake that lasts until someone corrects a credential, the URL or the machine's limits.
type refusalError struct{ error }

var errNoLocalPort = refusalError{errors.New("connect: cannot assign requested address, usually because all ports of net.ipv4.ip_local_port_range are in use")}

// classifyDialError takes a response that may be nil.
func classifyDialError(err error, response *http.Response, versions []string) error {
	certificateError, isCertificateInvalid := errors.AsType[*tls.CertificateVerificationError](err)
	operationError, isOperationError := errors.AsType[*net.OpError](err)
	switch {
	case errors.Is(err, syscall.EADDRNOTAVAIL):
		return errNoLocalPort
	case isCertificateInvalid:
		return refusalError{certificateError}
	case isOperationError && operationError.Op == "remote error": // crypto/tls returns the peer's alert this way.
		return refusalError{operationError}
	case response == nil:
	case errors.Is(err, wsconn.ErrUnofferedSubprotocol):
		return fmt.Errorf("%w of %v: %w", errVersionRefused, versions, err)
	case response.StatusCode == http.StatusSwitchingProtocols:
		return refusalError{err}
	case response.StatusCode < http.StatusInternalServerError:
		return refusalError{fmt.Errorf("the CSMS answers the upgrade with HTTP status %d", response.StatusCode)}
	}
	return err
}
