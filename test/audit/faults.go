package main

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"syscall"
	"time"
)

// pastLease is a fault duration in which every lease expires.
const pastLease = 33 * time.Second

// injector injects one fault at a time into a local cluster.
type injector struct {
	*cluster
	random *rand.Rand
}

// fault leaves nodes stopped or paused; the injector repairs them after the duration.
type fault struct {
	name   string
	inject func(*injector) error
	// isLong makes the fault last past a lease. Other faults last up to 2 s.
	isLong bool
}

var faults = []fault{
	{name: "kill a store", inject: func(i *injector) error { return i.kill(i.drawStore()) }},
	{name: "kill a controller", inject: func(i *injector) error { return i.kill(i.drawNode("controller")) }},
	{name: "kill a gateway and an api", inject: func(i *injector) error { return i.kill(i.drawNode("gateway"), i.drawNode("api")) }},
	{name: "pause a store", inject: func(i *injector) error { return i.pause(i.drawStore()) }},
	{name: "pause a controller", inject: func(i *injector) error { return i.pause(i.drawNode("controller")) }},
	{name: "pause a gateway and an api", inject: func(i *injector) error { return i.pause(i.drawNode("gateway"), i.drawNode("api")) }},
	{name: "pause a store, a controller and a gateway", inject: func(i *injector) error {
		return i.pause(i.drawStore(), i.drawNode("controller"), i.drawNode("gateway"))
	}},
	{name: "terminate one node of each role", inject: func(i *injector) error {
		stopNodes(syscall.SIGTERM, i.drawStore(), i.drawNode("controller"), i.drawNode("gateway"), i.drawNode("api"))
		return nil
	}},
	{name: "wipe a store", inject: (*injector).wipeStore},
	{name: "roll back a store", inject: (*injector).rollBackStore},
	{name: "lose the majority", inject: (*injector).loseMajority},
	{name: "kill all nodes", inject: func(i *injector) error { return i.kill(i.nodes...) }},
	{name: "kill all nodes and remove the runtime directories", inject: func(i *injector) error {
		return errors.Join(i.kill(i.nodes...), os.RemoveAll(i.runtimeDirectory))
	}},
	{name: "lose the majority past a lease", inject: (*injector).loseMajority, isLong: true},
	{name: "pause a controller, a gateway and an api past a lease", isLong: true, inject: func(i *injector) error {
		return i.pause(i.drawNode("controller"), i.drawNode("gateway"), i.drawNode("api"))
	}},
}

// injectFaults injects all faults in random order, again and again, until phase ends.
// It skips a long fault that would outlast phase.
func (i *injector) injectFaults(ctx, phase context.Context) error {
	endTime, _ := phase.Deadline()
	for {
		for _, index := range i.random.Perm(len(faults)) {
			next, duration := faults[index], drawDuration(i.random, 2*time.Second)
			if next.isLong {
				if duration = pastLease; time.Until(endTime) < duration {
					continue
				}
			}
			if !sleep(phase, drawDuration(i.random, 2*time.Second)) {
				return nil
			}
			slog.Info("injecting a fault", "fault", next.name)
			i.record.addEvent(event{Marker: markerFault, Text: next.name})
			if err := next.inject(i); err != nil {
				return err
			}
			sleep(ctx, duration)
			i.record.addEvent(event{Marker: markerMajorityRestored})
			if err := i.repair(ctx); err != nil {
				return err
			}
		}
	}
}

func (i *injector) drawNode(role string) *node {
	return drawElement(i.random, i.getNodes(role))
}

// drawStore returns the leader in at least half of the calls.
func (i *injector) drawStore() *node {
	drawn := i.drawNode("store")
	if i.random.IntN(2) == 0 {
		for _, n := range i.getNodes("store") {
			if bytes.Contains(n.fetchMonitorPage("/metrics"), []byte("\nampgrant_store_is_leader 1")) {
				return n
			}
		}
	}
	return drawn
}

func (i *injector) kill(nodes ...*node) error {
	stopNodes(syscall.SIGKILL, nodes...)
	return nil
}

func (i *injector) pause(nodes ...*node) error {
	for _, n := range nodes {
		n.sendSignal(syscall.SIGSTOP)
	}
	return nil
}

func (i *injector) loseMajority() error {
	stores := i.getNodes("store")
	i.random.Shuffle(len(stores), func(a, b int) { stores[a], stores[b] = stores[b], stores[a] })
	stopNodes(syscall.SIGKILL, stores[:len(stores)/2+1]...)
	i.record.addEvent(event{Marker: markerMajorityLost})
	return nil
}

func (i *injector) wipeStore() error {
	return i.removeData(i.drawStore())
}

// removeData kills a store and removes its data, and in half of the calls its runtime directory.
func (i *injector) removeData(store *node) error {
	stopNodes(syscall.SIGKILL, store)
	if i.random.IntN(2) == 0 {
		if err := os.RemoveAll(store.runtimeDirectory); err != nil {
			return err
		}
	}
	return os.RemoveAll(store.dataDirectory)
}

// rollBackStore gives a store a disk that lacks writes which it has acknowledged. It also
// kills another store, so that with three stores every majority includes the old disk.
func (i *injector) rollBackStore() error {
	store := i.drawStore()
	copyDirectory := filepath.Join(filepath.Dir(store.dataDirectory), "old-data")
	stopNodes(syscall.SIGKILL, store)
	if err := errors.Join(os.CopyFS(copyDirectory, os.DirFS(store.dataDirectory)), store.start()); err != nil {
		return err
	}
	time.Sleep(time.Second)
	stopNodes(syscall.SIGKILL, i.drawStore())
	return errors.Join(i.removeData(store), os.Rename(copyDirectory, store.dataDirectory), store.start())
}
