package main

import (
	"context"
	"math/rand/v2"
	"net/http"
	"net/url"
	"reflect"
	"slices"
	"strings"
	"time"
)

// getPermanentChargers returns the chargers of an initial depot that may move but
// are never removed, so that a rule for one of them is always valid.
func getPermanentChargers(d *depot) []charger {
	return d.Chargers[:len(d.Chargers)*3/4]
}

// changeTopology applies a few random changes to the current fleet in one write.
func (r *recorder) changeTopology(ctx context.Context, random *rand.Rand) {
	next := r.currentFleet.clone()
	for range 1 + random.IntN(1+len(next.Depots)/3) {
		r.mutateFleet(random, next)
	}
	next.sortChargers()
	if next.areFallbacksWithinRatings() && !reflect.DeepEqual(next, r.currentFleet) {
		r.putTopology(ctx, next)
	}
}

func (r *recorder) putTopology(ctx context.Context, next *fleet) bool {
	path := "/v1/topology?allow_loosening=true"
	if ids := listRewiredChargers(r.currentFleet, next); len(ids) > 0 {
		path += "&confirm_rewired=" + url.QueryEscape(strings.Join(ids, ","))
	}
	result := r.client.write(ctx, &request{Kind: kindTopologyWrite, Role: "admin", Method: http.MethodPut, Path: path, Topology: next})
	if result.isSuccess() {
		r.currentFleet = next
	}
	return result.isSuccess()
}

// listRewiredChargers returns the chargers of both fleets whose conductors differ. The audit renames nothing. before may be nil.
func listRewiredChargers(before, after *fleet) (ids []string) {
	if before == nil {
		return nil
	}
	oldConductors := map[string][]conductor{}
	for _, d := range before.Depots {
		for _, c := range d.Chargers {
			oldConductors[c.ID] = d.listConductors(&c)
		}
	}
	for _, d := range after.Depots {
		for _, c := range d.Chargers {
			if old, exists := oldConductors[c.ID]; exists && !slices.Equal(old, d.listConductors(&c)) {
				ids = append(ids, c.ID)
			}
		}
	}
	return ids
}

func (r *recorder) mutateFleet(random *rand.Rand, f *fleet) {
	depotIndex := random.IntN(len(f.Depots))
	d, initialDepot := &f.Depots[depotIndex], &r.site.Fleet.Depots[depotIndex]
	if len(d.Chargers) < 2 {
		return
	}
	index := random.IntN(len(d.Chargers))
	switch c := &d.Chargers[index]; random.IntN(9) {
	case 0, 1:
		id := drawElement(random, allCircuits)
		d.findCircuit(id).RatingAmps = initialDepot.findCircuit(id).RatingAmps * (60 + random.Int32N(60)) / 100
	case 2:
		c.Circuit = drawElement(random, allCircuits)
	case 3:
		c.Phases = drawElement(random, phaseSets)
	case 4:
		c.MaxAmps, c.FallbackAmps = 10+random.Int32N(50), drawElement(random, []int32{0, 6, 10})
	case 5:
		d.findCircuit(drawElement(random, leafCircuits)).Parent = drawElement(random, allCircuits[:3])
	case 6:
		moved, destination := *c, &f.Depots[random.IntN(len(f.Depots))]
		d.Chargers = slices.Delete(d.Chargers, index, index+1)
		destination.Chargers = append(destination.Chargers, moved)
	default:
		toggleCharger(f, d, drawElement(random, initialDepot.Chargers[len(getPermanentChargers(initialDepot)):]))
	}
}

// toggleCharger removes c from the fleet, or adds it to d if the fleet lacks it.
func toggleCharger(f *fleet, d *depot, c charger) {
	for depotIndex := range f.Depots {
		chargers := &f.Depots[depotIndex].Chargers
		if index := slices.IndexFunc(*chargers, func(other charger) bool { return other.ID == c.ID }); index >= 0 {
			*chargers = slices.Delete(*chargers, index, index+1)
			return
		}
	}
	d.Chargers = append(d.Chargers, c)
}

// replaceDevice retires the original device of a charger that has a spare, once for each charger.
func (r *recorder) replaceDevice(ctx context.Context, random *rand.Rand) {
	id := drawElement(random, r.site.Fleet.Depots).Chargers[0].ID
	if !r.isRetired[id] {
		r.isRetired[id] = r.client.write(ctx, &request{Kind: kindRetire, Role: "admin", Method: http.MethodPost, Path: "/v1/chargers/" + id + "/retire"}).isSuccess()
	}
}

// changeDemand plugs or unplugs a vehicle. Both devices of a charger report it.
func (r *recorder) changeDemand(random *rand.Rand, chargerID string) {
	var value demand
	if random.IntN(4) != 0 {
		value = demand{drawElement(random, []int32{0, 6, 6, 10}), drawElement(random, []int32{16, 32, 32, 63}), random.Int64N(8000)}
	}
	for _, d := range r.devicesByCharger[chargerID] {
		d.setDemand(value)
	}
}

// impairDevice reboots or disconnects a device, or impairs its link. Some
// impairments outlast a lease.
func (r *recorder) impairDevice(random *rand.Rand) {
	d := drawElement(random, r.devices)
	value := impairment{endTime: time.Now().Add(drawElement(random, []time.Duration{time.Second, 2 * time.Second, 5 * time.Second, 35 * time.Second}))}
	switch random.IntN(7) {
	case 0, 1:
		d.reboot()
		return
	case 2:
		d.disconnect()
		return
	case 3:
		value.uplinkLoss, value.downlinkLoss = float64(random.IntN(2)), float64(random.IntN(2))
	case 4:
		value.duplication, value.maxDelay = 0.5, 3*time.Second
	default:
		value.uplinkLoss, value.downlinkLoss, value.duplication, value.maxDelay = 0.2, 0.2, 0.2, 300*time.Millisecond
	}
	r.record.addEvent(event{Device: d.id, ImpairmentDuration: time.Until(value.endTime) + value.maxDelay})
	d.setImpairment(value)
}

func (r *recorder) readDepotStatus(ctx context.Context, id string) *response {
	return r.client.read(ctx, kindDepotStatus, "/v1/depots/"+id+"/status", "")
}

// areDepotsConverged reports whether the owners see each charger responsive and at its target.
func (r *recorder) areDepotsConverged(ctx context.Context) bool {
	for _, d := range r.site.Fleet.Depots {
		status := r.readDepotStatus(ctx, d.ID)
		if status.Condition != "ok" && status.Condition != "paused" {
			return false
		}
		for _, c := range status.Chargers {
			if c.LimitAmps != c.TargetAmps {
				return false
			}
		}
	}
	return true
}
