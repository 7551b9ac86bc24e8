package night

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"time"

	"github.com/veltra-depots/ampgrant/internal/common/core/topology"
)

const generatedMinutes = 24 * 60

// vehicleModel is a kind of vehicle, with the range of its battery.
type vehicleModel struct {
	maxAmps                      int
	minBatteryKWh, maxBatteryKWh float64
	isSinglePhase                bool
}

var (
	vanModels   = []vehicleModel{{16, 50, 115, false}, {16, 50, 115, false}, {32, 70, 115, false}}
	smallVan    = vehicleModel{32, 40, 75, true}
	busModels   = []vehicleModel{{72, 250, 400, false}, {145, 300, 450, false}, {217, 350, 500, false}}
	truckModels = []vehicleModel{{32, 100, 200, false}, {63, 180, 320, false}, {145, 300, 550, false}}
)

// generator holds the random choices that apply to a whole night. Minute 0 is noon.
type generator struct {
	*rand.Rand
	models                                []vehicleModel
	singlePhaseFraction, twoShiftFraction float64
	targetPercents                        []int
	// Arrivals are normally distributed, and each vehicle leaves in one of the waves.
	arrivalMean, arrivalDeviation float64
	departureWaves                []int
	// The ratio of a true need to the declared need is normally distributed.
	needRatioMean, needRatioDeviation float64
}

// Generate returns a night of 24 hours from noon. The seed decides the depot: its tree, vehicles, timetable, errors of
// declaration, base load, tariff and curtailments. The fleet is loadPercent of the largest that a controller that
// knows the future can serve, and has at least one vehicle. Optimum is that of EstimateOptimum.
func Generate(seed uint64, loadPercent int) *Night {
	g := newGenerator(seed)
	meanAmps := 0
	for _, model := range g.models {
		meanAmps += model.maxAmps / len(g.models)
	}
	ratingAmps := pick(g, 250, 400, 630, 800, 1000, 1600)
	if meanAmps > 40 {
		ratingAmps = pick(g, 1000, 1600, 2000, 2500)
	}
	n := &Night{
		Name: fmt.Sprintf("seed-%d-load-%d", seed, loadPercent), Description: "A generated night.",
		StartTime: time.Date(2027, time.January, 11, 12, 0, 0, 0, time.UTC), DurationMinutes: generatedMinutes,
		BaseLoad: g.generateBaseLoad(ratingAmps), Prices: g.generatePrices(), Curtailments: g.generateCurtailments(ratingAmps),
	}
	circuits, leaves := g.generateCircuits(ratingAmps, slices.Max(n.BaseLoad.Amps), meanAmps <= 40)
	// No vehicle type needs less than 1 A on average, which bounds the fleet.
	var chargers []topology.Charger
	var sessions []Session
	sessionCounts := []int{0}
	for index := range ratingAmps * max(loadPercent, 100) / 100 {
		charger, own := g.generateVehicle(fmt.Sprintf("c%04d", index), leaves[index%len(leaves)])
		chargers, sessions = append(chargers, charger), append(sessions, own...)
		sessionCounts = append(sessionCounts, len(sessions))
	}
	setFleetSize := func(count int) {
		n.Topology = topology.Fleet{Depots: []topology.Depot{{ID: "depot", Circuits: circuits, Chargers: chargers[:count]}}}
		n.Sessions = sessions[:sessionCounts[count]]
	}
	isInfeasible := func(count int) bool {
		setFleetSize(count)
		return n.computeMissingKWh() > 0.1
	}
	upperCount := 32
	for upperCount < ratingAmps && !isInfeasible(upperCount) {
		upperCount *= 2
	}
	largestCount := sort.Search(min(upperCount, ratingAmps), func(count int) bool { return isInfeasible(count + 1) })
	setFleetSize(max(largestCount*loadPercent/100, 1))
	n.Optimum = EstimateOptimum(n)
	return n
}

func pick[T any](g *generator, values ...T) T { return values[g.IntN(len(values))] }

func (g *generator) getUniform(low, high float64) float64 { return low + (high-low)*g.Float64() }

// getNormal is truncated at 3 deviations.
func (g *generator) getNormal(mean, deviation float64) float64 {
	return mean + deviation*min(max(g.NormFloat64(), -3), 3)
}

func roundToFiveMinutes(minute float64) int { return 5 * int(math.Round(minute/5)) }

func newGenerator(seed uint64) *generator {
	g := &generator{Rand: rand.New(rand.NewPCG(seed, 0))}
	g.models = pick(g, vanModels, vanModels, vanModels, vanModels, busModels, truckModels, slices.Concat(vanModels, vanModels, vanModels, busModels[:2]))
	if g.models[0].maxAmps == vanModels[0].maxAmps {
		g.singlePhaseFraction, g.twoShiftFraction = pick(g, 0, 0, 0.15, 0.35), pick(g, 0, 0, 0, 0.3)
	}
	g.targetPercents = pick(g, []int{100}, []int{90, 100}, []int{80, 90, 100}, []int{80, 90})
	g.arrivalMean, g.arrivalDeviation = g.getUniform(330, 540), g.getUniform(45, 130)
	firstWave, spacing := pick(g, 990, 1020, 1080, 1140), pick(g, 20, 30, 60, 90)
	for wave := range 1 + g.IntN(4) {
		g.departureWaves = append(g.departureWaves, firstWave+wave*spacing)
	}
	g.needRatioMean, g.needRatioDeviation = pick(g, 1, 1, 1, 1, 1, 1, 0.95, 1.07), g.getUniform(0.05, 0.1)
	return g
}

// generateCircuits returns a tree of one to three levels, and the ids of its leaves.
func (g *generator) generateCircuits(ratingAmps, baseLoadAmps int, allowsSmallCircuits bool) (circuits []topology.Circuit, leaves []string) {
	circuits = []topology.Circuit{{ID: "transformer", RatingAmps: int32(ratingAmps), MaxBaseLoadAmps: int32(baseLoadAmps)}}
	if g.IntN(6) == 0 {
		return circuits, []string{"transformer"}
	}
	panelAmps, childCount := min(pick(g, 400, 400, 630), ratingAmps), pick(g, 0, 2, 3)
	for panel := range int(math.Ceil(g.getUniform(0.95, 1.7) * float64(ratingAmps) / float64(panelAmps))) {
		panelID := fmt.Sprintf("p%d", panel)
		circuits = append(circuits, topology.Circuit{ID: panelID, Parent: "transformer", RatingAmps: int32(panelAmps)})
		if childCount == 0 || !allowsSmallCircuits {
			leaves = append(leaves, panelID)
			continue
		}
		for child := range childCount {
			id := fmt.Sprintf("%s-c%d", panelID, child)
			circuits, leaves = append(circuits, topology.Circuit{ID: id, Parent: panelID, RatingAmps: int32(panelAmps / 2)}), append(leaves, id)
		}
	}
	return circuits, leaves
}

// generateBaseLoad returns a load that is lower between the evening and the morning.
func (g *generator) generateBaseLoad(ratingAmps int) BaseLoad {
	load := BaseLoad{IntervalMinutes: 15}
	dayAmps, nightFraction := float64(ratingAmps)*g.getUniform(0.03, 0.14), pick(g, 0.3, 0.4, 0.6, 1)
	eveningMinute, morningMinute := pick(g, 420, 480, 540, 600), pick(g, 1020, 1080, 1140)
	for minute := 0; minute < generatedMinutes; minute += load.IntervalMinutes {
		amps := dayAmps * g.getUniform(0.85, 1.15)
		if minute >= eveningMinute && minute < morningMinute {
			amps *= nightFraction
		}
		load.Amps = append(load.Amps, int(amps))
	}
	return load
}

// generatePrices returns a tariff with two rates, or a market's curve with an evening peak, a night trough and a morning peak.
func (g *generator) generatePrices() Prices {
	prices := Prices{IntervalMinutes: 60}
	hasTwoRates, lowStart, lowEnd := g.IntN(2) == 0, pick(g, 9, 10, 10, 11), pick(g, 17, 18, 18, 19)
	level, swing, troughHour := g.getUniform(130, 220), g.getUniform(0.15, 0.45), g.getUniform(13.5, 16)
	for hour := range generatedMinutes / 60 {
		getBump := func(center, width float64) float64 { return math.Exp(-math.Pow((float64(hour)-center)/width, 2)) }
		price := level * (1 + swing*(getBump(6.5, 2.5)+0.7*getBump(20, 2)-0.8*getBump(troughHour, 3)) + g.getNormal(0, 0.02))
		if hasTwoRates {
			if price = level * (1 + 2*swing); hour >= lowStart && hour < lowEnd {
				price = level
			}
		}
		prices.EURPerMWh = append(prices.EURPerMWh, math.Round(price))
	}
	return prices
}

// generateCurtailments gives one night in four a cap that is known from the start, and one in six a cap without notice.
func (g *generator) generateCurtailments(ratingAmps int) []Curtailment {
	curtailments := []Curtailment{}
	add := func(startMinute, minutes, announceMinute int) {
		curtailments = append(curtailments, Curtailment{"transformer", int(float64(ratingAmps) * g.getUniform(0.4, 0.7)), startMinute, startMinute + minutes, announceMinute})
	}
	if g.IntN(4) == 0 {
		add(300+30*g.IntN(18), pick(g, 60, 120, 180), 0)
	}
	if g.IntN(6) == 0 {
		startMinute := 480 + 30*g.IntN(16)
		add(startMinute, pick(g, 30, 60, 90), startMinute)
	}
	return curtailments
}

func (g *generator) generateVehicle(chargerID, circuitID string) (topology.Charger, []Session) {
	model := pick(g, g.models...)
	charger, wattsPerAmp := topology.Charger{ID: chargerID, Circuit: circuitID}, 3.0*topology.DefaultVoltage
	if g.Float64() < g.singlePhaseFraction {
		model, charger.Phases, wattsPerAmp = smallVan, []int{1 + g.IntN(topology.PhaseCount)}, topology.DefaultVoltage
	}
	charger.MaxAmps = int32(model.maxAmps)
	entry := RosterEntry{
		Charger: chargerID, DemandMaxAmps: model.maxAmps, TargetPercent: pick(g, g.targetPercents...),
		BatteryWh: 1000 * math.Round(g.getUniform(model.minBatteryKWh, model.maxBatteryKWh)),
	}
	departure := pick(g, g.departureWaves...)
	if g.Float64() >= g.twoShiftFraction {
		arrival := min(max(g.getNormal(g.arrivalMean, g.arrivalDeviation), 60), float64(departure-300))
		return charger, []Session{g.generateSession(entry, arrival, departure, wattsPerAmp)}
	}
	eveningDeparture := pick(g, 420, 450, 480)
	return charger, []Session{
		g.generateSession(entry, min(g.getNormal(150, 40), 210), eveningDeparture, wattsPerAmp),
		g.generateSession(entry, max(g.getNormal(700, 40), 600), departure, wattsPerAmp),
	}
}

// generateSession returns a session that can get its need if it shares nothing. 6% arrive late, and 5% leave early.
func (g *generator) generateSession(entry RosterEntry, arrival float64, departure int, wattsPerAmp float64) Session {
	s := Session{RosterEntry: entry, Stay: Stay{ArrivalMinute: roundToFiveMinutes(max(g.getNormal(arrival, 12), 0)), DepartureMinute: departure}}
	if g.Float64() < 0.06 {
		s.ArrivalMinute += roundToFiveMinutes(g.getUniform(30, 150))
	}
	if g.Float64() < 0.05 {
		s.DepartureMinute -= roundToFiveMinutes(g.getUniform(5, 45))
	}
	s.ArrivalMinute = min(s.ArrivalMinute, s.DepartureMinute-60)
	soloWh := 0.0
	for _, energyWh := range s.listSlotEnergies(generatedMinutes/slotMinutes, wattsPerAmp) {
		soloWh += energyWh
	}
	fraction := min(max(g.getNormal(0.57, 0.15), 0.15), float64(entry.TargetPercent-5)/100)
	s.EnergyWh = 100 * math.Floor(min(fraction*s.BatteryWh, g.getUniform(0.75, 0.95)*soloWh)/100)
	s.Declared = Stay{roundToFiveMinutes(arrival), departure, 100 * math.Round(s.EnergyWh/g.getNormal(g.needRatioMean, g.needRatioDeviation)/100)}
	return s
}
