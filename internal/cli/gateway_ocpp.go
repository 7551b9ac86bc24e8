package cli

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"

	"github.com/spf13/cobra"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/passwordfile"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/gateway"
	"github.com/veltra-depots/ampgrant/internal/gateway/core/ocpp/csms"
	"github.com/veltra-depots/ampgrant/internal/gateway/ocppserver"
	"github.com/veltra-depots/ampgrant/internal/provision"
)

// ocppOptions holds the gateway's flags for OCPP.
type ocppOptions struct {
	listenAddress, passwordsPath, certificatePath, keyPath string
	// rsaCertificatePath serves chargers that have only OCPP's TLS_RSA suites. It is empty by default, because those
	// lack forward secrecy. Set it once such a charger fails its handshake (journal/ocpp-conformance.md).
	rsaCertificatePath, rsaKeyPath string
	upstream                       upstreamOptions
}

type upstreamOptions struct {
	url, passwordsPath, caPath, certificatePath, keyPath string
	policy                                               csms.Policy
}

func (o *ocppOptions) addFlags(command *cobra.Command) {
	flags := command.Flags()
	flags.StringVar(&o.listenAddress, "ocpp-listen", "", "`address` to which OCPP chargers connect")
	flags.StringVar(&o.passwordsPath, "ocpp-passwords", "", "`file` that \"ampgrant init charger-password\" writes, beside the passwords of \"ampgrant password create\"")
	flags.StringVar(&o.certificatePath, "ocpp-tls-cert", "", "certificate chain `file` for OCPP chargers (default: the gateway's own)")
	flags.StringVar(&o.keyPath, "ocpp-tls-key", "", "key `file` of --ocpp-tls-cert")
	flags.StringVar(&o.rsaCertificatePath, "ocpp-rsa-cert", "", "RSA certificate chain `file` for OCPP chargers that lack ECDSA (default: refuse them)")
	flags.StringVar(&o.rsaKeyPath, "ocpp-rsa-key", "", "key `file` of --ocpp-rsa-cert")
	flags.StringVar(&o.upstream.url, "csms", "", "relay OCPP chargers to the CSMS at this wss:// `URL` (default: answer them)")
	flags.StringVar(&o.upstream.passwordsPath, "csms-passwords", "", "`file` with a charger id and its password at the CSMS on each line")
	flags.StringVar(&o.upstream.caPath, "csms-ca", "", "`file` with the CAs of the CSMS (default: the system's)")
	flags.StringVar(&o.upstream.certificatePath, "csms-tls-cert", "", "client certificate `file` for the CSMS")
	flags.StringVar(&o.upstream.keyPath, "csms-tls-key", "", "key `file` of --csms-tls-cert")
	flags.StringSliceVar(&o.upstream.policy.AllowedActions, "csms-allow-actions", nil, "`actions` of the CSMS to relay although they could lift a limit")
	flags.StringSliceVar(&o.upstream.policy.AllowedSettings, "csms-allow-settings", nil, "further configuration keys, components and Component.Variable (`names`) that the CSMS may change")
	command.MarkFlagsRequiredTogether("ocpp-tls-cert", "ocpp-tls-key")
	command.MarkFlagsRequiredTogether("ocpp-rsa-cert", "ocpp-rsa-key")
	command.MarkFlagsRequiredTogether("csms-tls-cert", "csms-tls-key")
}

// load opens the listener. It returns nil without --ocpp-listen.
func (o *ocppOptions) load(ctx context.Context, localNode *node.Node) (*gateway.OCPPConfig, error) {
	if o.listenAddress == "" {
		if o.passwordsPath != "" || o.certificatePath != "" || o.rsaCertificatePath != "" || o.upstream.url != "" {
			return nil, errors.New("--ocpp-passwords, --ocpp-tls-cert, --ocpp-rsa-cert and --csms require --ocpp-listen")
		}
		return nil, nil
	}
	config := &gateway.OCPPConfig{}
	certificate, err := watchKeyPair(localNode.WatchCertificates, "ocpp", o.certificatePath, o.keyPath)
	if err != nil {
		return nil, err
	}
	if config.TLSConfig, err = localNode.Credentials.OCPPServerConfig(certificate); err != nil {
		return nil, err
	}
	if certificate, err = watchKeyPair(localNode.WatchCertificates, "ocpp-rsa", o.rsaCertificatePath, o.rsaKeyPath); certificate != nil {
		err = pki.AddRSACertificate(config.TLSConfig, certificate)
	}
	if err != nil {
		return nil, fmt.Errorf("--ocpp-rsa-cert: %w", err)
	}
	if config.Server.Passwords, err = openPasswordFile("--ocpp-passwords", o.passwordsPath, passwordfile.Open); err != nil {
		return nil, err
	}
	if config.Server.Upstream, err = o.upstream.load(localNode); err != nil {
		return nil, err
	}
	listener, err := (&net.ListenConfig{KeepAlive: -1}).Listen(ctx, "tcp", o.listenAddress)
	if err != nil {
		return nil, fmt.Errorf("--ocpp-listen %q: %w", o.listenAddress, err)
	}
	config.Listener = listener.(*net.TCPListener)
	return config, nil
}

// load returns nil without --csms.
func (o *upstreamOptions) load(localNode *node.Node) (*ocppserver.Upstream, error) {
	if o.url == "" {
		// The gateway would otherwise answer billing messages itself, and lose them.
		if o.passwordsPath != "" || o.caPath != "" || o.certificatePath != "" || o.policy.AllowedActions != nil || o.policy.AllowedSettings != nil {
			return nil, errors.New("the flags that start with --csms- require --csms")
		}
		return nil, nil
	}
	tlsConfig := &tls.Config{MinVersion: tls.VersionTLS12}
	if o.caPath != "" {
		content, err := os.ReadFile(o.caPath)
		if tlsConfig.RootCAs = x509.NewCertPool(); !tlsConfig.RootCAs.AppendCertsFromPEM(content) {
			return nil, errors.Join(fmt.Errorf("--csms-ca %q holds no PEM certificate", o.caPath), err)
		}
	}
	// Chargers are limited without the CSMS, so this certificate must not take the gateway out of a load balancer.
	certificate, err := watchKeyPair(localNode.WatchExpiry, "csms", o.certificatePath, o.keyPath)
	if err != nil {
		return nil, err
	}
	if certificate != nil {
		tlsConfig.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return certificate.GetCertificate(nil) }
	}
	upstream, err := ocppserver.NewUpstream(o.url, tlsConfig)
	if err != nil {
		return nil, fmt.Errorf("--csms: %w", err)
	}
	if localNode.Credentials.Role == pki.RoleSite {
		upstream.ShareUplink()
	}
	upstream.Policy = o.policy
	upstream.Passwords, err = openPasswordFile("--csms-passwords", o.passwordsPath, passwordfile.OpenPlain)
	return upstream, err
}

// watchKeyPair returns nil for an empty certificatePath.
func watchKeyPair(watch func(string, node.CertificateSource), name, certificatePath, keyPath string) (*pki.KeyPairFiles, error) {
	if certificatePath == "" {
		return nil, nil
	}
	files, err := pki.LoadKeyPairFiles(certificatePath, keyPath)
	if err == nil {
		watch(name, files)
	}
	return files, err
}

// openPasswordFile returns nil for an empty path.
func openPasswordFile(flagName, path string, open func(path string) (*passwordfile.File, error)) (*passwordfile.File, error) {
	if path == "" {
		return nil, nil
	}
	file, err := open(path)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flagName, err)
	}
	return file, nil
}

func newInitChargerPasswordCommand(directory *string) *cobra.Command {
	return &cobra.Command{
		Use:   "charger-password CHARGER",
		Short: "Create the password of an OCPP charger for security profile 2",
		Long: `Print a new password, and append its hash to ocpp-passwords in --output-dir.

"ampgrant password create" does that through the API, without a file. Otherwise
copy that file to each gateway, as its --ocpp-passwords. A gateway reads it again when
it changes. A password identifies a device, so retire the charger before it gets another.`,
		Example: "  ampgrant init charger-password north-001",
		Args:    cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if err := topology.ValidateChargerID("CHARGER", arguments[0]); err != nil {
				return err
			}
			password, err := passwordfile.AddPassword(provision.Directory(*directory).GetOCPPPasswordsPath(), arguments[0])
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), password)
			return err
		},
	}
}
