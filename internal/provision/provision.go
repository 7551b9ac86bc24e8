// Package provision creates the files of a new cluster: the certificate
// authorities, each node's credentials, the first tokens and the stores'
// initial data. It is the only code that creates a cluster.
package provision

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/token"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/store"
)

// StoreCounts lists the supported sizes of a new cluster. A single store
// tolerates no failure and is meant for development.
var StoreCounts = []int{1, 3, 5}

// namePattern admits only names that are safe as a directory name.
var namePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$`)

// NodeSpec describes one node of a new cluster.
type NodeSpec struct {
	Role pki.Role
	Name string
	// Address is where other nodes reach a store. Other roles have none.
	Address string
	// Certificate.Hosts applies only to a gateway.
	Certificate pki.LeafOptions
}

// Create writes a new cluster to directory, which must be empty or absent. If it
// fails, it leaves the directory empty.
func Create(directory Directory, nodes []NodeSpec) error {
	if err := validateNodes(nodes); err != nil {
		return err
	}
	entries, err := os.ReadDir(string(directory))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if len(entries) > 0 {
		return fmt.Errorf("directory %q is not empty; refusing to overwrite it", directory)
	}
	if err := writeCluster(directory, nodes); err != nil {
		return errors.Join(err, removeContents(string(directory)))
	}
	return nil
}

// AddNode issues the credentials of a further node. It creates no store data,
// since a further store gets its data from the running cluster. A gateway
// without options.Hosts gets those of the directory's other gateways.
func AddNode(directory Directory, role pki.Role, name string, options pki.LeafOptions) error {
	if err := validateName(name); err != nil {
		return err
	}
	authority, err := pki.LoadAuthority(directory.GetAuthorityPath())
	if err != nil {
		return err
	}
	if role == pki.RoleGateway && len(options.Hosts) == 0 {
		if options.Hosts, err = listGatewayHosts(directory); err != nil {
			return fmt.Errorf("find the other gateways' hosts, since --gateway-hosts is not given: %w", err)
		}
	}
	if err := checkExclusiveHosts(directory, role, name, options.Hosts); err != nil {
		return err
	}
	return writeCredentials(directory, authority, role, name, options)
}

// listGatewayHosts returns the sorted hosts of all gateways in directory.
func listGatewayHosts(directory Directory) (hosts []string, err error) {
	_, nodes, err := loadAuthorityAndNodes(directory)
	if err != nil {
		return nil, err
	}
	for _, node := range nodes {
		if node.Role != pki.RoleGateway {
			continue
		}
		nodeHosts, err := pki.ReadGatewayHosts(directory.GetCredentialsPath(node.Name))
		if err != nil {
			return nil, err
		}
		hosts = append(hosts, nodeHosts...)
	}
	slices.Sort(hosts)
	return slices.Compact(hosts), nil
}

func validateName(name string) error {
	if !namePattern.MatchString(name) {
		return fmt.Errorf("node name %q must be 1 to 63 letters, digits and \"._-\", starting with a letter or digit", name)
	}
	if slices.Contains(reservedNames, name) {
		return fmt.Errorf("node name %q is reserved", name)
	}
	return nil
}

func validateNodes(nodes []NodeSpec) error {
	names, storeAddresses := map[string]bool{}, map[string]bool{}
	for _, node := range nodes {
		if err := validateName(node.Name); err != nil {
			return err
		}
		if names[node.Name] {
			return fmt.Errorf("node name %q is used twice", node.Name)
		}
		names[node.Name] = true
		if node.Role != pki.RoleStore {
			continue
		}
		if !isHostAndPort(node.Address) {
			return fmt.Errorf("address %q of store %q is not HOST:PORT", node.Address, node.Name)
		}
		if storeAddresses[node.Address] {
			return fmt.Errorf("store address %q is used twice", node.Address)
		}
		storeAddresses[node.Address] = true
	}
	if !slices.Contains(StoreCounts, len(storeAddresses)) {
		return fmt.Errorf("store count %d is not one of %v", len(storeAddresses), StoreCounts)
	}
	return nil
}

func isHostAndPort(address string) bool {
	host, port, splitErr := net.SplitHostPort(address)
	number, parseErr := strconv.ParseUint(port, 10, 16)
	return splitErr == nil && parseErr == nil && host != "" && number != 0
}

func writeCluster(directory Directory, nodes []NodeSpec) error {
	authority, err := pki.NewAuthority()
	if err != nil {
		return err
	}
	if err := authority.Save(directory.GetAuthorityPath()); err != nil {
		return err
	}
	if err := authority.GetChargerIssuer().Save(directory.GetChargerIssuerPath()); err != nil {
		return err
	}
	tokens, err := writeTokens(directory)
	if err != nil {
		return err
	}
	members := map[string]string{}
	for _, node := range nodes {
		if err := writeCredentials(directory, authority, node.Role, node.Name, node.Certificate); err != nil {
			return err
		}
		if node.Role == pki.RoleStore {
			members[node.Name] = node.Address
		}
	}
	genesis := store.Genesis{ClusterID: rand.Text(), Members: members, Tokens: tokens}
	for name := range members {
		if err := store.Bootstrap(directory.GetDataPath(name), name, genesis); err != nil {
			return fmt.Errorf("bootstrap store %q: %w", name, err)
		}
	}
	return nil
}

func writeCredentials(directory Directory, authority *pki.Authority, role pki.Role, name string, options pki.LeafOptions) error {
	credentials, err := authority.IssueNode(role, name, options)
	if err != nil {
		return err
	}
	path := directory.GetCredentialsPath(name)
	if _, err := os.Stat(path); err == nil {
		return fmt.Errorf("node %q already has credentials in %q; \"ampgrant init renew\" replaces them", name, path)
	}
	return credentials.Save(path)
}

// writeTokens creates one token for each role, with the role as its id.
func writeTokens(directory Directory) ([]*wire.Token, error) {
	if err := os.MkdirAll(directory.GetTokensPath(), 0o700); err != nil {
		return nil, err
	}
	var records []*wire.Token
	for _, role := range token.Roles {
		bearer, record := token.Generate(role, role)
		if err := pki.WriteSecretFile(directory.GetTokenPath(role), []byte(bearer+"\n")); err != nil {
			return nil, err
		}
		records = append(records, record)
	}
	return records, nil
}

func removeContents(directory string) error {
	entries, _ := os.ReadDir(directory) // An unreadable directory was never written to.
	var errs []error
	for _, entry := range entries {
		errs = append(errs, os.RemoveAll(filepath.Join(directory, entry.Name())))
	}
	return errors.Join(errs...)
}
