package provision

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/common/pki"
)

// The file of a replaced certificate has the id of its key between these.
const replacedPrefix, replacedSuffix = "replaced-", ".crt"

// Renewal is the result of Renew or Rotate.
type Renewal struct {
	// ReplacedKeys maps the name of each node that has a new key to the ids of all its earlier ones.
	// Any of them may be in use, since an earlier renewal may have failed or not been installed.
	ReplacedKeys map[string][]pki.KeyID
	// ChangedNodes lists the nodes whose credentials must be installed again.
	ChangedNodes []string
	// IsIssuerChanged is set if the charger issuer was written too.
	IsIssuerChanged bool
	// IncludesGateway is set if a node that Renew was given is one.
	IncludesGateway bool
}

// Renew gives the named nodes new keys and certificates. If one is a gateway, the other
// gateways get the new ticket secret.
func Renew(directory Directory, names []string, options pki.LeafOptions) (*Renewal, error) {
	return renewNodes(directory, names, options, false)
}

// RenewLeaked is Renew, and also makes native chargers refuse the earlier certificates of the named gateways.
func RenewLeaked(directory Directory, names []string, options pki.LeafOptions) (*Renewal, error) {
	return renewNodes(directory, names, options, true)
}

func renewNodes(directory Directory, names []string, options pki.LeafOptions, isLeaked bool) (*Renewal, error) {
	authority, nodes, err := loadAuthorityAndNodes(directory)
	if err != nil {
		return nil, err
	}
	includesGateway := false
	for _, name := range names {
		index := slices.IndexFunc(nodes, func(node issuedNode) bool { return node.Name == name })
		if index < 0 {
			return nil, fmt.Errorf(`node %q has no certificate in %q; issue one with "ampgrant init node"`, name, directory.GetCredentialsPath(name))
		}
		if nodes[index].Role == pki.RoleSite && isLeaked {
			return nil, fmt.Errorf(`chargers accept the old key of the site %q under its names; issue other names with "ampgrant init site %s --name NEW"`, name, nodes[index].DepotID)
		}
		if err := checkExclusiveHosts(directory, nodes[index].Role, name, options.Hosts); err != nil {
			return nil, err
		}
		if nodes[index].Role != pki.RoleGateway {
			continue
		}
		if includesGateway = true; isLeaked {
			if err := authority.RevokeGateway(name); err != nil {
				return nil, err
			}
		}
	}
	renewal := &Renewal{ReplacedKeys: map[string][]pki.KeyID{}, IncludesGateway: includesGateway}
	if includesGateway {
		if err := authority.PrepareGatewayRenewal(); err != nil {
			return nil, err
		}
		if err := renewal.saveAuthority(directory, authority); err != nil {
			return nil, err
		}
	}
	for _, node := range nodes {
		if slices.Contains(names, node.Name) {
			err = renewal.reissueNode(directory, authority, node, false, options)
		} else if includesGateway && node.Role == pki.RoleGateway {
			err = renewal.reissueNode(directory, authority, node, true, pki.LeafOptions{})
		}
		if err != nil {
			return nil, err
		}
	}
	return renewal, nil
}

// Rotate takes a step in the replacement of the CAs, and rewrites all credentials. The
// nodes get new keys with their first certificates from the new CA.
func Rotate(directory Directory, step pki.RotationStep) (*Renewal, error) {
	authority, nodes, err := loadAuthorityAndNodes(directory)
	if err != nil {
		return nil, err
	}
	if err := authority.Rotate(step); err != nil {
		return nil, err
	}
	renewal := &Renewal{ReplacedKeys: map[string][]pki.KeyID{}}
	if err := renewal.saveAuthority(directory, authority); err != nil {
		return nil, err
	}
	for _, node := range nodes {
		if err := renewal.reissueNode(directory, authority, node, step != pki.StepIssue, pki.LeafOptions{KeepsValidity: true}); err != nil {
			return nil, err
		}
	}
	return renewal, nil
}

func (r *Renewal) saveAuthority(directory Directory, authority *pki.Authority) error {
	if err := authority.Update(directory.GetAuthorityPath()); err != nil {
		return err
	}
	r.IsIssuerChanged = true
	return authority.GetChargerIssuer().Save(directory.GetChargerIssuerPath())
}

// reissueNode first saves a certificate whose key it replaces, for a later revocation.
func (r *Renewal) reissueNode(directory Directory, authority *pki.Authority, node issuedNode, keepKey bool, options pki.LeafOptions) error {
	if !keepKey {
		keyID := pki.KeyID(node.DeviceID)
		path := filepath.Join(directory.GetNodePath(node.Name), replacedPrefix+keyID.String()+replacedSuffix)
		if err := os.WriteFile(path, node.certificate, 0o600); err != nil {
			return err
		}
		keyIDs, err := listReplacedKeys(directory.GetNodePath(node.Name))
		if err != nil {
			return err
		}
		r.ReplacedKeys[node.Name] = keyIDs
	}
	r.ChangedNodes = append(r.ChangedNodes, node.Name)
	return authority.ReissueNode(directory.GetCredentialsPath(node.Name), keepKey, options)
}

func listReplacedKeys(nodePath string) (keyIDs []pki.KeyID, err error) {
	entries, err := os.ReadDir(nodePath)
	for _, entry := range entries {
		text, hasPrefix := strings.CutPrefix(entry.Name(), replacedPrefix)
		if keyID, err := pki.ParseKeyID(strings.TrimSuffix(text, replacedSuffix)); hasPrefix && err == nil {
			keyIDs = append(keyIDs, keyID)
		}
	}
	return keyIDs, err
}

// issuedNode is a node whose credentials are in the directory.
type issuedNode struct {
	pki.Peer
	certificate []byte
}

func loadAuthorityAndNodes(directory Directory) (*pki.Authority, []issuedNode, error) {
	authority, err := pki.LoadAuthority(directory.GetAuthorityPath())
	if err != nil {
		return nil, nil, err
	}
	entries, err := os.ReadDir(string(directory))
	if err != nil {
		return nil, nil, err
	}
	var nodes []issuedNode
	for _, entry := range entries {
		if !entry.IsDir() {
			continue
		}
		peer, certificate, err := pki.ReadNodeCertificate(directory.GetCredentialsPath(entry.Name()))
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err != nil {
			return nil, nil, err
		}
		// A copy such as gateway-1.old is not a node.
		if peer.Name == entry.Name() {
			nodes = append(nodes, issuedNode{peer, certificate})
		}
	}
	return authority, nodes, nil
}
