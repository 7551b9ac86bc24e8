// Command tune compares variants of the planner.
package main

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/veltra-depots/ampgrant/internal/controller/core/chargeplan"
	"github.com/veltra-depots/ampgrant/internal/testbed/night"
)

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func parallel(count int, run func(int)) {
	var group sync.WaitGroup
	slots := make(chan int, 8)
	for index := range count {
		slots <- 0
		group.Go(func() { run(index); <-slots })
	}
	group.Wait()
}

func main() {
	generate := flag.Int("generate", 0, "")
	first := flag.Int("first", 1, "")
	directory := flag.String("d", "/tmp/planner-data/train", "")
	loads := flag.String("l", "92,110", "")
	objective := flag.String("o", "", "")
	base := flag.String("b", "X=1", "")
	verbose := flag.Int("v", 0, "")
	match := flag.String("m", "*", "")
	flag.Parse()
	if *generate > 0 {
		check(os.MkdirAll(*directory, 0o755))
		parallel(*generate*5, func(i int) {
			load := []int{45, 70, 92, 100, 110}[i%5]
			data, err := json.Marshal(night.Generate(uint64(*first+i/5), load))
			check(err)
			check(os.WriteFile(fmt.Sprintf("%s/s%03d.%d.json", *directory, *first+i/5, load), data, 0o644))
		})
		return
	}
	defaults := chargeplan.P
	nights := map[string][]*night.Night{}
	for load := range strings.SplitSeq(*loads, ",") {
		paths, _ := filepath.Glob(*directory + "/" + *match + load + ".json")
		for _, path := range paths {
			n, err := night.ReadFile(path)
			check(err)
			n.Name = filepath.Base(path)
			nights[load] = append(nights[load], n)
		}
	}
	for _, variant := range flag.Args() {
		chargeplan.P = defaults
		for _, m := range regexp.MustCompile(`(\w+)=(-?\d+)`).FindAllStringSubmatch(variant, -1) {
			check(json.Unmarshal([]byte(fmt.Sprintf(`{%q:%s}`, m[1], m[2])), &chargeplan.P))
		}
		line := ""
		for load := range strings.SplitSeq(*loads, ",") {
			list := nights[load]
			results, alerts, lines := make([]*night.Figures, len(list)), make([]*chargeplan.Plan, len(list)), make([]string, len(list))
			ever := make([]float64, len(list))
			var times []time.Duration
			var mutex sync.Mutex
			parallel(len(list), func(i int) {
				var planner chargeplan.Planner
				n := list[i]
				wasShed := map[string]bool{}
				controller := &night.CoreController{Objective: chargeplan.Objective(*objective), ComputePlan: func(s *chargeplan.Snapshot) *chargeplan.Plan {
					start := time.Now()
					compute := planner.ComputePlan
					if strings.Contains(variant, "order") {
						compute = planner.ComputeOrder
					}
					has := func(word string) bool { return strings.Contains(variant, word) }
					if has("stop23") && s.Now.ToTime().Sub(n.StartTime) >= 660*time.Minute {
						return nil
					}
					if has("nocal") {
						s.Completions = nil
					}
					if has("noroster") {
						s.Sessions = slices.DeleteFunc(s.Sessions, func(x chargeplan.Session) bool { return x.IsExpected })
					}
					for k := range s.Sessions {
						x := &s.Sessions[k]
						switch {
						case has("nobattery"):
							x.BatteryWh = 0
						case has("small"):
							x.BatteryWh = x.BatteryWh * 60 / 100
						case has("large"):
							x.BatteryWh = x.BatteryWh * 150 / 100
						case has("nodraw"):
							x.MeasuredMilliamps = 0
						case has("wholeamps"):
							x.MeasuredMilliamps = (x.MeasuredMilliamps + 500) / 1000 * 1000
						case has("noneed"):
							x.NeededWh = 0
						case has("noresume"):
							x.CannotResume = true
						case has("halfknown") && x.Charger%2 == 0:
							x.Departure = 0
						}
					}
					plan := compute(s)
					mutex.Lock()
					times = append(times, time.Since(start))
					mutex.Unlock()
					if s.Now.ToTime().Sub(n.StartTime) <= 600*time.Minute {
						alerts[i] = plan
					}
					count := 0
					if plan.IsInfeasible {
						ever[i] = 1
					}
					for _, v := range plan.Vehicles {
						if v.IsShed {
							count++
							wasShed[v.SessionID] = true
						}
					}
					if minute := int(s.Now.ToTime().Sub(n.StartTime).Minutes()); *verbose > 2 && minute%30 == 0 {
						lines[i] += fmt.Sprintf("     m%d shed %d deficit %d sessions %d\n", minute, count, plan.DeficitWh/1000, len(plan.Vehicles))
					}
					return plan
				}}
				if variant == "today" {
					controller.ComputePlan = nil
				}
				trace, err := night.Run(n, controller)
				check(err)
				f, err := night.Score(n, trace)
				check(err)
				results[i] = f
				if *verbose > 0 {
					deficit, named, hit := int64(0), 0, 0
					if alerts[i] != nil {
						deficit = alerts[i].DeficitWh / 1000
						for _, v := range alerts[i].Vehicles {
							if v.ShortfallWh > 0 {
								named++
								if slices.ContainsFunc(f.ShortSessions, func(s int) bool { return fmt.Sprint(s) == v.SessionID }) {
									hit++
								}
							}
						}
					}
					lines[i] += fmt.Sprintf("  %s n=%d short %d stranded %d missing %.0f (opt %.0f of %.0f) deficit22 %d named %d hit %d stops %.1f price %.1f peak %.1f curt %d\n", n.Name, f.SessionCount, f.ShortCount, f.StrandedCount, f.MissingKWh, n.Optimum.MissingKWh, n.Optimum.RequestedKWh, deficit, named, hit,
						float64(f.StopCount)/float64(f.SessionCount), 100*(f.CostEUR/f.DeliveredKWh/(n.Optimum.CostEUR/(n.Optimum.RequestedKWh-n.Optimum.MissingKWh))-1), 100*(f.PeakKW/n.Optimum.PeakKW-1), len(n.Curtailments))
				}
				for _, index := range f.ShortSessions {
					if s := n.Sessions[index]; *verbose > 1 {
						changes := trace.Limits[index]
						lines[i] += fmt.Sprintf("     %d A%d t%d arr %d(%d) dep %d(%d) e %.0f(%.0f) shed %v %v\n", index, s.DemandMaxAmps, s.TargetPercent, s.ArrivalMinute, s.Declared.ArrivalMinute, s.DepartureMinute, s.Declared.DepartureMinute, s.EnergyWh/1000, s.Declared.EnergyWh/1000, wasShed[fmt.Sprint(index)], changes[:min(len(changes), 7)])
					}
				}
			})
			var count, short, stranded, stops, changes, missing, optimumMissing, price, peak, alerted, named, hit, everCount float64
			for i, f := range results {
				o := list[i].Optimum
				fmt.Print(lines[i])
				everCount += ever[i]
				count, short, stranded, stops, changes = count+float64(f.SessionCount), short+float64(f.ShortCount), stranded+float64(f.StrandedCount), stops+float64(f.StopCount), changes+float64(f.ChangeCount)
				missing, optimumMissing = missing+f.MissingKWh, optimumMissing+o.MissingKWh
				price += f.CostEUR/f.DeliveredKWh/(o.CostEUR/(o.RequestedKWh-o.MissingKWh)) - 1
				peak += f.PeakKW/o.PeakKW - 1
				if alerts[i] != nil {
					if alerts[i].IsInfeasible {
						alerted++
					}
					for _, v := range alerts[i].Vehicles {
						if v.ShortfallWh > 0 {
							named++
							if slices.ContainsFunc(f.ShortSessions, func(s int) bool { return fmt.Sprint(s) == v.SessionID }) {
								hit++
							}
						}
					}
				}
			}
			slices.Sort(times)
			times = append(times, 0)
			k := float64(len(list))
			line += fmt.Sprintf(" |%s: sh %5.2f st %5.2f stop %.2f ch %4.1f", load, 100*short/count, 100*stranded/count, stops/count, changes/count)
			if *objective != "" || variant == "today" {
				line += fmt.Sprintf(" pr %4.1f pk %4.1f", 100*price/k, 100*peak/k)
			} else {
				line += fmt.Sprintf(" kWh %4.0f/%.0f al %.0f/%.0f/%.0f", missing/k, optimumMissing/k, alerted, everCount, k)
			}
			if *base == "X=0" {
				line += fmt.Sprintf(" named %.0f hit %.0f of %.0f p99 %.1f", named, hit, short, times[len(times)*99/100].Seconds()*1000)
			}
		}
		fmt.Printf("%-42s%s\n", variant, line)
	}
}
