package pki

import (
	"crypto"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"errors"
)

// KeyID is the SHA-256 of a public key's SubjectPublicKeyInfo. It identifies a device
// (S12), and is what a revocation names, so no other certificate for the key helps.
type KeyID [sha256.Size]byte

func getKeyID(certificate *x509.Certificate) KeyID {
	return sha256.Sum256(certificate.RawSubjectPublicKeyInfo)
}

// ComputeKeyID returns the id of publicKey.
func ComputeKeyID(publicKey crypto.PublicKey) (KeyID, error) {
	der, err := x509.MarshalPKIXPublicKey(publicKey)
	return sha256.Sum256(der), err
}

// ParseKeyID parses the result of String.
func ParseKeyID(text string) (KeyID, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(KeyID{}) {
		return KeyID{}, errors.New("must be 64 hexadecimal digits")
	}
	return KeyID(decoded), nil
}

// String returns the id in hexadecimal.
func (id KeyID) String() string {
	return hex.EncodeToString(id[:])
}
