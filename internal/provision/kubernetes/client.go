package kubernetes

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"time"
)

// DefaultAccountDirectory is where a pod finds the credentials of its service account.
const DefaultAccountDirectory = "/var/run/secrets/kubernetes.io/serviceaccount"

const (
	requestTimeout = 30 * time.Second
	// maxAnswerBytes is above the largest secret in base64.
	maxAnswerBytes = 2 << 20
)

var errNotFound = errors.New("not found")

// Client reads and deletes the secrets of a pod's namespace. The official client would double the binary's dependencies for these two calls.
type Client struct {
	secretsURL, token string
	http              *http.Client
}

// NewClient returns the client of the pod that this process runs in. It makes no request.
func NewClient(accountDirectory string) (*Client, error) {
	files := map[string][]byte{}
	for _, name := range []string{"token", "namespace", "ca.crt"} {
		var err error
		if files[name], err = os.ReadFile(filepath.Join(accountDirectory, name)); err != nil {
			return nil, fmt.Errorf("read the pod's service account: %w", err)
		}
	}
	host, port, authorities := os.Getenv("KUBERNETES_SERVICE_HOST"), os.Getenv("KUBERNETES_SERVICE_PORT"), x509.NewCertPool()
	if host == "" || port == "" || !authorities.AppendCertsFromPEM(files["ca.crt"]) {
		return nil, errors.New("$KUBERNETES_SERVICE_HOST, $KUBERNETES_SERVICE_PORT or the service account's ca.crt is missing; this command runs in a pod")
	}
	return &Client{
		secretsURL: "https://" + net.JoinHostPort(host, port) + "/api/v1/namespaces/" + url.PathEscape(string(files["namespace"])) + "/secrets/",
		token:      string(files["token"]),
		http:       &http.Client{Timeout: requestTimeout, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities, MinVersion: tls.VersionTLS12}}},
	}, nil
}

func (c *Client) getSecretData(ctx context.Context, name string) (map[string][]byte, error) {
	var secret struct{ Data map[string][]byte }
	err := c.sendRequest(ctx, http.MethodGet, name, &secret)
	return secret.Data, err
}

func (c *Client) deleteSecret(ctx context.Context, name string) error {
	// The answer is the secret itself if a finalizer keeps it.
	var answer struct{ Kind string }
	if err := c.sendRequest(ctx, http.MethodDelete, name, &answer); err != nil || answer.Kind == "Status" {
		return err
	}
	return fmt.Errorf("secret %s is still there after its deletion; remove its finalizers", name)
}

func (c *Client) sendRequest(ctx context.Context, method, secretName string, result any) error {
	request, err := http.NewRequestWithContext(ctx, method, c.secretsURL+url.PathEscape(secretName), nil)
	if err != nil {
		return err
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := c.http.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK, http.StatusAccepted:
		return json.NewDecoder(io.LimitReader(response.Body, maxAnswerBytes)).Decode(result)
	case http.StatusNotFound:
		return errNotFound
	}
	return fmt.Errorf("%s of secret %s: the API server answers %s", method, secretName, response.Status)
}
