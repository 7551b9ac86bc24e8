package operator

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/testbed/localcluster"
	"github.com/veltra-depots/ampgrant/pkg/client"
)

// DefaultDevDirectory is where `ampgrant dev` keeps its cluster by default.
const DefaultDevDirectory = "ampgrant-data"

type connectionOptions struct {
	// apiURLs is a list with commas.
	apiURLs, manifestFile, tokenFile, caFile string
	requestTimeout                           time.Duration
	needsNoToken                             bool
}

func (o *connectionOptions) addFlags(flags *pflag.FlagSet) {
	flags.Func("api-url", "`URLs` of api nodes, repeated or separated by commas ($AMPGRANT_API_URL)", func(text string) error {
		o.apiURLs = strings.TrimPrefix(o.apiURLs+","+text, ",")
		return nil
	})
	cobra.CheckErr(flags.SetAnnotation("api-url", RepeatableAnnotation, nil))
	flags.StringVar(&o.tokenFile, "token-file", "", "`file` with the bearer token ($AMPGRANT_TOKEN_FILE, or the token in $AMPGRANT_TOKEN)")
	flags.StringVar(&o.caFile, "ca-file", "", "PEM `file` of the api's CA, instead of the system's ($AMPGRANT_CA_FILE)")
	flags.StringVar(&o.manifestFile, "cluster", "",
		"cluster.json `file` of 'ampgrant dev' ($AMPGRANT_CLUSTER; default "+DefaultDevDirectory+"/cluster.json)")
	flags.DurationVar(&o.requestTimeout, "request-timeout", 30*time.Second, "limit of each attempt of a request, or of each pause of a download")
}

// newClient returns a client whose attempts may take waitTimeout longer than the flag allows.
func (o *connectionOptions) newClient(waitTimeout time.Duration) (*client.Client, error) {
	apiURLs, bearer, err := o.resolveEndpoint()
	if err != nil {
		return nil, err
	}
	for _, apiURL := range apiURLs {
		if err := validateAPIURL(apiURL); err != nil {
			return nil, err
		}
	}
	if o.needsNoToken {
		bearer = ""
	} else if _, _, ok := token.Split(bearer); !ok {
		return nil, errors.New("no token of the form ID.SECRET in --token-file, $AMPGRANT_TOKEN_FILE or $AMPGRANT_TOKEN")
	}
	authorities, err := loadAuthorities(cmp.Or(o.caFile, os.Getenv("AMPGRANT_CA_FILE")))
	if err != nil {
		return nil, err
	}
	transport := http.DefaultTransport.(*http.Transport).Clone()
	transport.TLSClientConfig = &tls.Config{RootCAs: authorities, MinVersion: tls.VersionTLS12}
	api := client.New(apiURLs[0], bearer, apiURLs[1:]...)
	api.HTTPClient = client.WithHealthChecks(&http.Client{Transport: transport, Timeout: o.requestTimeout + waitTimeout})
	return api, nil
}

// resolveEndpoint prefers flags to the environment. It never pairs a manifest's
// token with another URL, or the environment's token with a manifest's URL, since
// that would send a secret to the wrong cluster.
func (o *connectionOptions) resolveEndpoint() (apiURLs []string, bearer string, err error) {
	if o.apiURLs != "" && o.manifestFile != "" {
		return nil, "", errors.New("--api-url and --cluster exclude each other")
	}
	tokenFile := o.tokenFile
	apiURLs = strings.Fields(strings.ReplaceAll(cmp.Or(o.apiURLs, os.Getenv("AMPGRANT_API_URL")), ",", " "))
	if len(apiURLs) > 0 && o.manifestFile == "" {
		tokenFile, bearer = cmp.Or(tokenFile, os.Getenv("AMPGRANT_TOKEN_FILE")), os.Getenv("AMPGRANT_TOKEN")
	} else {
		manifest, err := o.readManifest()
		if err != nil {
			return nil, "", err
		}
		apiURLs, bearer = listAPIURLs(manifest), manifest.Tokens[token.RoleAdmin]
	}
	if tokenFile != "" {
		bearer, err = ReadTokenFile(tokenFile)
	}
	return apiURLs, strings.TrimSpace(bearer), err
}

// listAPIURLs returns api_url and, if that is an api node's own, those of the others.
func listAPIURLs(manifest *localcluster.Manifest) []string {
	scheme, _, _ := strings.Cut(manifest.APIURL, "://")
	var apiURLs []string
	for _, node := range manifest.Nodes {
		if node.Role == localcluster.RoleAPI {
			apiURLs = append(apiURLs, scheme+"://"+node.Address)
		}
	}
	if len(apiURLs) == 0 || apiURLs[0] != manifest.APIURL {
		return []string{manifest.APIURL}
	}
	return apiURLs
}

func (o *connectionOptions) readManifest() (*localcluster.Manifest, error) {
	path := cmp.Or(o.manifestFile, os.Getenv("AMPGRANT_CLUSTER"))
	if path == "" {
		if os.Getenv("AMPGRANT_TOKEN")+os.Getenv("AMPGRANT_TOKEN_FILE") != "" && o.tokenFile == "" {
			return nil, errors.New("$AMPGRANT_TOKEN and $AMPGRANT_TOKEN_FILE require --api-url or $AMPGRANT_API_URL")
		}
		path = filepath.Join(DefaultDevDirectory, localcluster.ManifestFileName)
	}
	manifest, err := localcluster.ReadManifest(path)
	if _, isUnreadable := errors.AsType[*fs.PathError](err); isUnreadable {
		return nil, fmt.Errorf("%w; run 'ampgrant dev' in this directory, or set --api-url and --token-file", err)
	}
	return manifest, err
}

func validateAPIURL(apiURL string) error {
	parsed, err := url.Parse(apiURL)
	if err != nil || parsed.Host == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return fmt.Errorf("API URL %q must have the form https://HOST:PORT", apiURL)
	}
	if strings.ContainsAny(apiURL, "?#") {
		return fmt.Errorf("API URL %q must not have a query or a fragment; remove everything from the ? or #", apiURL)
	}
	if host := parsed.Hostname(); parsed.Scheme == "http" && host != "localhost" && !net.ParseIP(host).IsLoopback() {
		return fmt.Errorf("API URL %q must use https, because a token is sent unencrypted only over loopback", apiURL)
	}
	return nil
}

// loadAuthorities returns nil, which selects the system's CAs, if caFile is empty.
func loadAuthorities(caFile string) (*x509.CertPool, error) {
	if caFile == "" {
		return nil, nil
	}
	content, err := os.ReadFile(caFile)
	if err != nil {
		return nil, fmt.Errorf("read the CA file: %w", err)
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(content) {
		return nil, fmt.Errorf("CA file %q has no PEM certificate", caFile)
	}
	return authorities, nil
}

// ReadTokenFile returns the bearer token in the file that --token-file names. An
// error omits path, which may be a token that was passed by mistake.
func ReadTokenFile(path string) (bearer string, err error) {
	content, err := os.ReadFile(path)
	if pathError, ok := errors.AsType[*fs.PathError](err); ok {
		return "", fmt.Errorf("read the token file: %w", pathError.Err)
	}
	return strings.TrimSpace(string(content)), err
}
