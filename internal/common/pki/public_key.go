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

var pemStart = []byte("-----BEGIN ")

// ParsePublicKey returns the key in a PEM public key, certificate signing request or certificate.
// content may also hold the certificates of CAs and the private key, but no further public key.
func ParsePublicKey(content []byte) (crypto.PublicKey, error) {
	blocks, err := decodeAllBlocks(content)
	if err != nil {
		return nil, err
	}
	if subjectBlocks := slices.DeleteFunc(slices.Clone(blocks), isAuxiliaryBlock); len(subjectBlocks) > 0 {
		blocks = subjectBlocks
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
		block, _ := pem.Decode(slices.Concat(pemStart, text))
		if block == nil {
			return nil, fmt.Errorf("PEM block %d is incomplete or damaged", index+1)
		}
		blocks = append(blocks, block)
	}
	if len(blocks) == 0 {
		return nil, errors.New("no PEM block found")
	}
	return blocks, nil
}

// isAuxiliaryBlock reports whether block is a CA's certificate, a private key or its parameters.
func isAuxiliaryBlock(block *pem.Block) bool {
	if block.Type == certificateBlock {
		certificate, err := x509.ParseCertificate(block.Bytes)
		return err == nil && certificate.IsCA
	}
	return strings.HasSuffix(block.Type, "PRIVATE KEY") || strings.HasSuffix(block.Type, "PARAMETERS")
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
