package pki

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"
)

// peerWatch is a registration of AfterDistrust.
type peerWatch struct {
	peer   Peer
	notify func(error)
	// ownKeyID is the key with which this node has authenticated to the peer.
	ownKeyID KeyID
}

// SetRevokedKeys replaces the list of revoked keys, each of which is a KeyID.
func (c *Credentials) SetRevokedKeys(keyIDs [][]byte) {
	revoked := make(map[KeyID]bool, len(keyIDs))
	for _, id := range keyIDs {
		if len(id) == len(KeyID{}) {
			revoked[KeyID(id)] = true
		}
	}
	if previous := c.revokedKeys.Swap(&revoked); !maps.Equal(*previous, revoked) {
		c.notifyDistrustedPeers()
	}
}

// CheckPeer returns an error if the peer's key is revoked, or if it has a
// certificate whose CA is no longer trusted.
func (c *Credentials) CheckPeer(peer Peer) error {
	if keyID := KeyID(peer.DeviceID); (*c.revokedKeys.Load())[keyID] {
		return fmt.Errorf("key %s of %q is revoked", keyID, peer.Name)
	}
	if _, isTrusted := c.current.Load().isPreviousCA[peer.CAKeyID]; !isTrusted && peer.CAKeyID != (KeyID{}) {
		return fmt.Errorf("the CA of the certificate of %q is no longer trusted", peer.Name)
	}
	return nil
}

// AfterDistrust calls notify once, as soon as CheckPeer fails for peer, so that the
// caller can close its connection. That may be before AfterDistrust returns. The caller
// calls stop when the connection has ended, also from within notify.
func (c *Credentials) AfterDistrust(peer Peer, notify func(cause error)) (stop func()) {
	watch := &peerWatch{peer, notify, c.GetKeyID()}
	c.mutex.Lock()
	c.watches[watch] = struct{}{}
	c.mutex.Unlock()
	// The key may have been revoked since the handshake.
	c.notifyIfDistrusted(watch)
	return func() { c.removeWatch(watch) }
}

func (c *Credentials) removeWatch(watch *peerWatch) (existed bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	_, existed = c.watches[watch]
	delete(c.watches, watch)
	return existed
}

func (c *Credentials) listWatches() []*peerWatch {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Collect(maps.Keys(c.watches))
}

func (c *Credentials) notifyIfDistrusted(watch *peerWatch) {
	err := c.CheckPeer(watch.peer)
	// Each node reconnects when it gets a new key. Otherwise the revocation of the old
	// keys, or the end of their CA, would break all links of the cluster at once.
	if err == nil && slices.Contains(NodeRoles, watch.peer.Role) && watch.ownKeyID != c.GetKeyID() {
		err = errors.New("this node has a new key")
	}
	if err != nil && c.removeWatch(watch) {
		watch.notify(err)
	}
}

func (c *Credentials) notifyDistrustedPeers() {
	for _, watch := range c.listWatches() {
		c.notifyIfDistrusted(watch)
	}
}

// FindConnectedPeer returns a peer of AfterDistrust that has the key keyID.
func (c *Credentials) FindConnectedPeer(keyID KeyID) (peer Peer, exists bool) {
	for _, watch := range c.listWatches() {
		if KeyID(watch.peer.DeviceID) == keyID {
			return watch.peer, true
		}
	}
	return Peer{}, false
}

// ListConnectedNodes returns the nodes among the peers of AfterDistrust, once for each key.
func (c *Credentials) ListConnectedNodes() []Peer {
	peers := map[KeyID]Peer{}
	for _, watch := range c.listWatches() {
		if slices.Contains(NodeRoles, watch.peer.Role) {
			peers[KeyID(watch.peer.DeviceID)] = watch.peer
		}
	}
	return slices.Collect(maps.Values(peers))
}

// ListPreviousCAChargers returns the sorted ids of the connected chargers that the last step of a rotation may
// lock out. Those withPassword have no certificate, so nothing shows whether they have been updated.
func (c *Credentials) ListPreviousCAChargers() (withCertificate, withPassword []string) {
	current := c.current.Load()
	changesCertificate := !c.showsOtherCertificate.Load() && slices.Contains(slices.Collect(maps.Values(current.isPreviousCA)), true)
	for _, watch := range c.listWatches() {
		switch peer := watch.peer; {
		case peer.IsStandby:
		case current.isPreviousCA[peer.CAKeyID]:
			withCertificate = append(withCertificate, peer.Name)
		case changesCertificate && peer.Role == RoleCharger && peer.CAKeyID == KeyID{}:
			withPassword = append(withPassword, peer.Name)
		}
	}
	slices.Sort(withCertificate)
	slices.Sort(withPassword)
	return withCertificate, withPassword
}

// GetChargerExpiryTime returns when the first certificate of a connected charger expires.
func (c *Credentials) GetChargerExpiryTime() (earliest time.Time, exists bool) {
	for _, watch := range c.listWatches() {
		if watch.peer.Role != RoleCharger || watch.peer.ExpiryTime.IsZero() {
			continue
		}
		if !exists || watch.peer.ExpiryTime.Before(earliest) {
			earliest, exists = watch.peer.ExpiryTime, true
		}
	}
	return earliest, exists
}
