package pki

import (
	"bytes"
	"crypto"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"slices"
	"strings"
)

var (
	pemStart   = []byte("-----BEGIN ")
	errNoBlock = errors.New("no PEM block found")
)

// ParsePublicKey returns the key in a PEM public key, certificate signing request or certificate.
// content may also hold the certificates of CAs and the private key, but no further public key.
func ParsePublicKey(content []byte) (crypto.PublicKey, error) {
	blocks, err := decodeAllBlocks(content)
	if err != nil {
		return nil, err
	}
	if subjectBlocks := slices.DeleteFunc(slices.Clone(blocks), isPrivateBlock); len(subjectBlocks) > 0 {
		blocks = subjectBlocks
	}
	if blocks = removeAuthorities(blocks); len(blocks) == 0 {
		return nil, errors.New("the file has only a CA's certificate, expected that of a device or node")
	}
	var publicKey crypto.PublicKey
	keyIDs := map[KeyID]bool{}
	for _, block := range blocks {
		if publicKey, err = parsePublicKeyBlock(block); err != nil {
			return nil, err
		}
		keyID, err := ComputeKeyID(publicKey)
		if err != nil {
			return nil, err
		}
		keyIDs[keyID] = true
	}
	if len(keyIDs) > 1 {
		return nil, fmt.Errorf("the file has more than one key; put each of the %d in a file of its own", len(keyIDs))
	}
	return publicKey, nil
}

// decodeAllBlocks skips no block. pem.Decode skips one that is damaged, and one that does not
// start its line, as after a byte order mark or a joined file without a final line break.
func decodeAllBlocks(content []byte) (blocks []*pem.Block, err error) {
	for index, text := range bytes.Split(content, pemStart)[1:] {
		block, rest := pem.Decode(slices.Concat(pemStart, text))
		if rest = bytes.TrimSpace(rest); block == nil || len(rest) > 0 && bytes.HasPrefix(pemStart, rest) {
			return nil, fmt.Errorf("PEM block %d is incomplete or damaged", index+1)
		}
		blocks = append(blocks, block)
	}
	if len(blocks) == 0 {
		return nil, errNoBlock
	}
	return blocks, nil
}

// isPrivateBlock reports whether block is a private key or its parameters.
func isPrivateBlock(block *pem.Block) bool {
	return strings.HasSuffix(block.Type, "PRIVATE KEY") || strings.HasSuffix(block.Type, "PARAMETERS")
}

// removeAuthorities drops the certificates that may sign only certificates, or have signed another one
// in blocks. IsCA alone does not tell, because OpenSSL sets it in a device's self-signed certificate.
func removeAuthorities(blocks []*pem.Block) []*pem.Block {
	certificates := map[*pem.Block]*x509.Certificate{}
	for _, block := range blocks {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil {
			certificates[block] = certificate
		}
	}
	return slices.DeleteFunc(blocks, func(block *pem.Block) bool {
		issuer := certificates[block]
		if issuer == nil || !issuer.IsCA {
			return false
		}
		for _, other := range certificates {
			if getKeyID(other) != getKeyID(issuer) && bytes.Equal(other.RawIssuer, issuer.RawSubject) && other.CheckSignatureFrom(issuer) == nil {
				return true
			}
		}
		return issuer.KeyUsage != 0 && issuer.KeyUsage&x509.KeyUsageDigitalSignature == 0
	})
}

func parsePublicKeyBlock(block *pem.Block) (crypto.PublicKey, error) {
	switch block.Type {
	case publicKeyBlock:
		return x509.ParsePKIXPublicKey(block.Bytes)
	case "RSA " + publicKeyBlock:
		return x509.ParsePKCS1PublicKey(block.Bytes)
	case signingRequestBlock, "NEW " + signingRequestBlock:
		signingRequest, err := x509.ParseCertificateRequest(block.Bytes)
		if err != nil {
			return nil, err
		}
		return signingRequest.PublicKey, signingRequest.CheckSignature()
	case certificateBlock:
		certificate, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, err
		}
		return certificate.PublicKey, nil
	default:
		return nil, fmt.Errorf("PEM block has type %q, expected %q, %q or %q", block.Type, publicKeyBlock, signingRequestBlock, certificateBlock)
	}
}
