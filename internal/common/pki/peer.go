// Package pki issues and loads the TLS credentials of nodes and chargers.
//
// A cluster has an Ed25519 certificate authority (CA) for nodes and one for chargers.
// For chargers without Ed25519, it has a P-256 CA for gateways and one for chargers.
// Each signs leaf certificates directly, so a full handshake verifies a single
// certificate signature. A leaf's subject holds the role (organizational unit), the name
// (common name) and a site's depot (locality). A role is valid only under its own CA, so whoever holds
// a charger CA's key cannot create a node.
package pki

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"slices"
	"time"
)

// Role is the kind of process or device that a certificate identifies.
type Role string

// The roles that a certificate can have.
const (
	RoleStore      Role = "store"
	RoleController Role = "controller"
	RoleGateway    Role = "gateway"
	RoleAPI        Role = "api"
	RoleSite       Role = "site"
	RoleCharger    Role = "charger"
)

// NodeRoles lists the roles that the node CA issues.
var NodeRoles = []Role{RoleStore, RoleController, RoleGateway, RoleAPI, RoleSite}

// The common names of the CAs.
const (
	nodeCAName    = "ampgrant node CA"
	chargerCAName = "ampgrant charger CA"
	gatewayCAName = "ampgrant gateway CA"
)

// getServerName returns the DNS name in the certificates of all nodes with this
// role. Clients verify it instead of a host name, so a node may change its
// address and a charger may resume a session at any gateway.
func (r Role) getServerName() string {
	return string(r) + serverNameSuffix
}

// getCAName returns the name of the CA that may issue this role, or "" for an
// unknown role.
func (r Role) getCAName() string {
	switch {
	case r == RoleCharger:
		return chargerCAName
	case slices.Contains(NodeRoles, r):
		return nodeCAName
	default:
		return ""
	}
}

// Peer is the authenticated identity of the other end of a connection.
type Peer struct {
	Role Role
	// Name is the node's name or the charger's id.
	Name string
	// DepotID is the only depot of a site, and empty for other roles.
	DepotID string
	// DeviceID is the KeyID of the certificate's key (S12).
	DeviceID []byte
	// CAKeyID and ExpiryTime are zero for a peer that has authenticated without a certificate.
	CAKeyID    KeyID
	ExpiryTime time.Time
	// IsStandby is set for the standby session of a charger that is connected elsewhere.
	IsStandby bool
}

// GetPeer returns the identity that a full or a resumed handshake has verified.
func GetPeer(state tls.ConnectionState) (Peer, error) {
	if len(state.VerifiedChains) == 0 {
		return Peer{}, errors.New("peer has no verified certificate")
	}
	return getIdentity(state.VerifiedChains[0])
}

// getIdentity reads the identity in a verified chain, which ends at its CA.
func getIdentity(chain []*x509.Certificate) (Peer, error) {
	leaf, ca := chain[0], chain[len(chain)-1]
	peer, err := parseSubject(leaf)
	if err != nil {
		return Peer{}, err
	}
	if peer.Role.getCAName() != ca.Subject.CommonName {
		return Peer{}, fmt.Errorf("certificate of %q has role %q, which %q may not issue", peer.Name, peer.Role, ca.Subject.CommonName)
	}
	peer.CAKeyID, peer.ExpiryTime = getKeyID(ca), leaf.NotAfter
	return peer, nil
}

// parseSubject returns the identity that leaf claims, without CAKeyID and ExpiryTime.
func parseSubject(leaf *x509.Certificate) (Peer, error) {
	name, units := leaf.Subject.CommonName, leaf.Subject.OrganizationalUnit
	if name == "" || len(units) != 1 {
		return Peer{}, fmt.Errorf("certificate subject %q must have a name and exactly one role", leaf.Subject)
	}
	role, keyID := Role(units[0]), getKeyID(leaf)
	depotID, err := parseDepotID(role, leaf)
	return Peer{Role: role, Name: name, DepotID: depotID, DeviceID: keyID[:]}, err
}

func getPeerWithRole(state tls.ConnectionState, allowed ...Role) (Peer, error) {
	peer, err := GetPeer(state)
	if err != nil {
		return Peer{}, err
	}
	return peer, peer.CheckRole(allowed...)
}

// CheckRole returns an error unless the peer has one of the allowed roles.
func (p Peer) CheckRole(allowed ...Role) error {
	if !slices.Contains(allowed, p.Role) {
		return fmt.Errorf("peer %q has role %q, expected one of %v", p.Name, p.Role, allowed)
	}
	return nil
}
