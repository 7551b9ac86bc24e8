package api

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/veltra-depots/ampgrant/internal/common/node"
	"github.com/veltra-depots/ampgrant/internal/common/pki"
	"github.com/veltra-depots/ampgrant/internal/common/wire"
	"github.com/veltra-depots/ampgrant/internal/common/wire/rpc"
)

// directory is an immutable, indexed copy of the store's directory.
type directory struct {
	// entries is nil until the store has sent a directory.
	entries     *wire.Directory
	tokens      map[string]*wire.Token
	depots      map[string]*wire.DepotEntry
	controllers map[string]rpc.ControllerClient // by name
	// sites has the site nodes that own a depot, by name.
	sites map[string]rpc.ControllerClient
	// replaced is closed once there is a newer directory.
	replaced chan struct{}
}

// getOwner returns nil if the depot has no owner.
func (d *directory) getOwner(depotID string) rpc.ControllerClient {
	return d.getController(d.depots[depotID].GetOwner())
}

// getController returns nil unless a controller, or a site that owns a depot, has this name.
func (d *directory) getController(name string) rpc.ControllerClient {
	return cmp.Or(d.controllers[name], d.sites[name])
}

// directoryCache holds the latest directory and a connection to each controller in it.
type directoryCache struct {
	node    *node.Node
	store   siteStore
	current atomic.Pointer[directory]
	// connections is keyed by address and used by the watch's goroutine only.
	connections map[string]*node.ClientPair
}

func newDirectoryCache(localNode *node.Node, store siteStore) *directoryCache {
	cache := &directoryCache{node: localNode, store: store}
	cache.current.Store(&directory{replaced: make(chan struct{})})
	return cache
}

func (c *directoryCache) getLatest() *directory {
	return c.current.Load()
}

// waitUntil returns the first directory that satisfies condition, or the latest
// one after directoryLagTimeout.
func (c *directoryCache) waitUntil(ctx context.Context, condition func(*directory) bool) *directory {
	ctx, cancel := context.WithTimeout(ctx, directoryLagTimeout)
	defer cancel()
	for {
		current := c.getLatest()
		if condition(current) {
			return current
		}
		select {
		case <-current.replaced:
		case <-ctx.Done():
			return c.getLatest()
		}
	}
}

func (c *directoryCache) update(entries *wire.Directory) {
	next := &directory{
		entries:     entries,
		tokens:      indexByID(entries.Tokens),
		depots:      indexByID(entries.Depots),
		controllers: c.connectControllers(entries.Controllers),
		sites:       newSiteClients(c.store, entries.Depots),
		replaced:    make(chan struct{}),
	}
	close(c.current.Swap(next).replaced)
}

// connectControllers dials the new addresses and closes the unlisted ones.
func (c *directoryCache) connectControllers(entries []*wire.ControllerEntry) map[string]rpc.ControllerClient {
	clients := make(map[string]rpc.ControllerClient, len(entries))
	connections := make(map[string]*node.ClientPair, len(entries))
	for _, entry := range entries {
		connection := cmp.Or(connections[entry.Address], c.connections[entry.Address])
		delete(c.connections, entry.Address)
		if connection == nil {
			var err error
			if connection, err = c.node.DialPair(entry.Address, pki.RoleController); err != nil {
				c.node.Logger.Warn("cannot dial controller", "controller", entry.Name, "address", entry.Address, "error", err)
				continue
			}
		}
		connections[entry.Address] = connection
		clients[entry.Name] = rpc.NewControllerClient(ownerConnection{connection})
	}
	c.close()
	c.connections = connections
	return clients
}

// close must not run concurrently with update.
func (c *directoryCache) close() {
	for _, connection := range c.connections {
		connection.Close()
	}
	c.connections = nil
}

func indexByID[T interface{ GetId() string }](items []T) map[string]T {
	index := make(map[string]T, len(items))
	for _, item := range items {
		index[item.GetId()] = item
	}
	return index
}
