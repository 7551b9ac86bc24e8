package main

import (
	"context"
	"crypto/ed25519"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"
)

var tokenRoles = []string{"admin", "safety", "utility", "operator", "viewer"}

type provisionOptions struct {
	binary, initDirectory        string
	seed                         uint64
	depotCount, chargersPerDepot int
}

// site holds all that the recorder needs of one cluster, secrets included.
type site struct {
	Fleet      *fleet            `json:"fleet"`
	Tokens     map[string]string `json:"tokens"`
	GatewayCA  []byte            `json:"gateway_ca"`
	Identities []*identity       `json:"identities"`
}

type identity struct {
	Device      deviceID           `json:"device"`
	Key         ed25519.PrivateKey `json:"key"`
	Certificate []byte             `json:"certificate"`
}

// provisionSite generates a fleet, and has "ampgrant init charger" certify a key for each
// device. The first charger of each depot also gets a spare device.
func provisionSite(ctx context.Context, options provisionOptions) (*site, error) {
	if options.depotCount < len(regions) || options.chargersPerDepot < 4 {
		return nil, fmt.Errorf("--depots %d, --chargers-per-depot %d: expected at least 2 and 4", options.depotCount, options.chargersPerDepot)
	}
	s := &site{Fleet: generateFleet(rand.New(rand.NewPCG(options.seed, 0)), options.depotCount, options.chargersPerDepot), Tokens: map[string]string{}}
	var err error
	if s.GatewayCA, err = os.ReadFile(filepath.Join(options.initDirectory, "charger-issuer", "node-ca.crt")); err != nil {
		return nil, err
	}
	for _, role := range tokenRoles {
		token, err := os.ReadFile(filepath.Join(options.initDirectory, "tokens", role+".token"))
		if err != nil {
			return nil, err
		}
		s.Tokens[role] = strings.TrimSpace(string(token))
	}
	for _, d := range s.Fleet.Depots {
		s.Identities = append(s.Identities, &identity{Device: deviceID{Charger: d.Chargers[0].ID, IsSpare: true}})
		for _, c := range d.Chargers {
			s.Identities = append(s.Identities, &identity{Device: deviceID{Charger: c.ID}})
		}
	}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, i := range s.Identities {
		group.Go(func() error { return i.issueCertificate(ctx, options) })
	}
	return s, group.Wait()
}

func (i *identity) issueCertificate(ctx context.Context, options provisionOptions) error {
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	encodedKey, err := x509.MarshalPKIXPublicKey(publicKey)
	if err != nil {
		return err
	}
	command := exec.CommandContext(ctx, options.binary, "init", "charger", i.Device.Charger, "/dev/stdin", "--output-dir", options.initDirectory)
	command.Stdin = strings.NewReader(string(pem.EncodeToMemory(&pem.Block{Type: "PUBLIC KEY", Bytes: encodedKey})))
	command.Stderr = os.Stderr
	output, err := command.Output()
	if err != nil {
		return fmt.Errorf("init charger %s: %w", i.Device.Charger, err)
	}
	block, _ := pem.Decode(output)
	if block == nil {
		return fmt.Errorf("init charger %s printed no PEM block", i.Device.Charger)
	}
	i.Key, i.Certificate = privateKey, block.Bytes
	return nil
}

// newTLSConfig follows "Provision a charger" in docs/credentials.md.
func (i *identity) newTLSConfig(gatewayCA *x509.CertPool) *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		ServerName:         "gateway.ampgrant",
		RootCAs:            gatewayCA,
		Certificates:       []tls.Certificate{{Certificate: [][]byte{i.Certificate}, PrivateKey: i.Key}},
		ClientSessionCache: tls.NewLRUClientSessionCache(1),
	}
}

func parseCertificatePool(data []byte) (*x509.CertPool, error) {
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(data) {
		return nil, errors.New("the CA file holds no PEM certificate")
	}
	return pool, nil
}

func writeSite(path string, s *site) error {
	data, err := json.Marshal(s)
	if err != nil {
		return err
	}
	return os.WriteFile(path, data, 0o600)
}

func readSite(path string) (*site, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	s := &site{}
	if err := json.Unmarshal(data, s); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return s, nil
}
