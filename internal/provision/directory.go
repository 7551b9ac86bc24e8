package provision

import (
	"errors"
	"os"
	"path/filepath"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/token"
)

const (
	authorityName     = "authority"
	chargerIssuerName = "charger-issuer"
	tokensName        = "tokens"
	ocppPasswordsName = "ocpp-passwords"
)

// reservedNames are the entries that do not belong to a node.
var reservedNames = []string{authorityName, chargerIssuerName, tokensName, ocppPasswordsName}

// Directory is the path of a cluster's files. It has a subdirectory for each node.
type Directory string

// GetAuthorityPath returns the directory that holds the keys of both CAs.
func (d Directory) GetAuthorityPath() string {
	return filepath.Join(string(d), authorityName)
}

// GetChargerIssuerPath returns the directory for pki.LoadChargerIssuer.
func (d Directory) GetChargerIssuerPath() string {
	return filepath.Join(string(d), chargerIssuerName)
}

// GetOCPPPasswordsPath returns the gateways' value of --ocpp-passwords.
func (d Directory) GetOCPPPasswordsPath() string {
	return filepath.Join(string(d), ocppPasswordsName)
}

// GetTokensPath returns the directory of the first tokens.
func (d Directory) GetTokensPath() string {
	return filepath.Join(string(d), tokensName)
}

// GetTokenPath returns the file that holds the first bearer token of a role.
func (d Directory) GetTokenPath(role string) string {
	return filepath.Join(d.GetTokensPath(), role+".token")
}

// GetNodePath returns the directory of everything that one node needs.
func (d Directory) GetNodePath(name string) string {
	return filepath.Join(string(d), name)
}

// GetCredentialsPath returns a node's value of --credentials.
func (d Directory) GetCredentialsPath(name string) string {
	return filepath.Join(d.GetNodePath(name), "credentials")
}

// GetDataPath returns a node's value of --data-dir.
func (d Directory) GetDataPath(name string) string {
	return filepath.Join(d.GetNodePath(name), "data")
}

// ReadTokens returns the first bearer tokens by role.
func (d Directory) ReadTokens() (map[string]string, error) {
	tokens := map[string]string{}
	for _, role := range token.Roles {
		content, err := os.ReadFile(d.GetTokenPath(role))
		// The first release created no meter token.
		if role == token.RoleMeter && errors.Is(err, os.ErrNotExist) {
			continue
		}
		if err != nil {
			return nil, err
		}
		tokens[role] = strings.TrimSpace(string(content))
	}
	return tokens, nil
}
