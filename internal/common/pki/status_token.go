package pki

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"
)

// A status token proves that its signer had the key of an api node. Such a key can already query the
// controllers, so the token needs no list from the store. After its prefix, it is the base64url
// encoding of an Ed25519 signature, the expiry in Unix seconds, and the signer's certificate.
const (
	statusTokenPrefix = "status/signed."
	// statusTokenContext keeps the signature distinct from those of TLS.
	statusTokenContext = "ampgrant status token 1\x00"
	expiryBytes        = 8
	// MaxStatusTokenValidity bounds what a leaked status token is worth.
	MaxStatusTokenValidity = 24 * time.Hour
	// maxSignerClockLead lets a token of the highest validity come from a clock that is ahead.
	maxSignerClockLead = 5 * time.Minute
)

// IsStatusToken reports whether bearer has the form of a result of SignStatusToken.
func IsStatusToken(bearer string) bool {
	return strings.HasPrefix(bearer, statusTokenPrefix)
}

// SignStatusToken needs the credentials of an api node.
func (c *Credentials) SignStatusToken(expiryTime time.Time) (string, error) {
	current := c.current.Load()
	if err := current.identity.CheckRole(RoleAPI); err != nil {
		return "", err
	}
	return signStatusToken(current.node.PrivateKey, current.node.Leaf, expiryTime)
}

func signStatusToken(privateKey any, certificate *x509.Certificate, expiryTime time.Time) (string, error) {
	key, isEd25519 := privateKey.(ed25519.PrivateKey)
	if !isEd25519 {
		return "", fmt.Errorf("the node's key has type %T, expected Ed25519", privateKey)
	}
	content := append(binary.BigEndian.AppendUint64(nil, uint64(expiryTime.Unix())), certificate.Raw...)
	signature := ed25519.Sign(key, append([]byte(statusTokenContext), content...))
	return statusTokenPrefix + base64.RawURLEncoding.EncodeToString(slices.Concat(signature, content)), nil
}

// VerifyStatusToken returns the api node that has signed bearer, and when the token expires.
func (c *Credentials) VerifyStatusToken(bearer string, now time.Time) (signer Peer, expiryTime time.Time, err error) {
	decoded, err := base64.RawURLEncoding.DecodeString(strings.TrimPrefix(bearer, statusTokenPrefix))
	if err != nil || len(decoded) < ed25519.SignatureSize+expiryBytes {
		return signer, expiryTime, errors.New("it is malformed")
	}
	signature, content := decoded[:ed25519.SignatureSize], decoded[ed25519.SignatureSize:]
	certificate, err := x509.ParseCertificate(content[expiryBytes:])
	if err != nil {
		return signer, expiryTime, errors.New("its certificate is malformed")
	}
	if key, isEd25519 := certificate.PublicKey.(ed25519.PublicKey); !isEd25519 || !ed25519.Verify(key, append([]byte(statusTokenContext), content...), signature) {
		return signer, expiryTime, errors.New("its signature is invalid")
	}
	chains, err := certificate.Verify(x509.VerifyOptions{Roots: c.current.Load().nodePool, CurrentTime: now})
	if err != nil {
		return signer, expiryTime, err
	}
	if signer, err = getIdentity(chains[0]); err != nil {
		return signer, expiryTime, err
	}
	expiryTime = time.Unix(int64(binary.BigEndian.Uint64(content)), 0).UTC()
	if !expiryTime.After(now) {
		return signer, expiryTime, fmt.Errorf("it expired at %s", expiryTime.Format(time.RFC3339))
	}
	if expiryTime.Sub(now) > MaxStatusTokenValidity+maxSignerClockLead {
		return signer, expiryTime, fmt.Errorf("it is valid for more than %v", MaxStatusTokenValidity)
	}
	return signer, expiryTime, errors.Join(signer.CheckRole(RoleAPI), c.CheckPeer(signer))
}
