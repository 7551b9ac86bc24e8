package main

import (
	"fmt"
	"html"
	"math"
	"strings"

	"github.com/veltra-depots/ampgrant/internal/testbed/bench"
	"github.com/veltra-depots/ampgrant/internal/testbed/verify"
)

// The geometry of a panel, in pixels.
const (
	panelWidth, panelHeight = 900, 300
	plotLeft, plotRight     = 75.0, 875.0
	plotTop, plotBottom     = 45.0, 255.0
)

// decadeCount makes the vertical axis run from 1 ms to 10 s. Other values are drawn on its ends.
const decadeCount = 4

var figures = []struct {
	name, color string
	get         func(verify.SeriesBucket) verify.Distribution
}{
	{"convergence", "#0072b2", func(bucket verify.SeriesBucket) verify.Distribution { return bucket.ConvergenceMs }},
	{"safety cut", "#d55e00", func(bucket verify.SeriesBucket) verify.Distribution { return bucket.SafetyCutMs }},
}

func drawResults(results []bench.Result) string {
	svg := &strings.Builder{}
	fmt.Fprintf(svg, `<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="13">`+"\n", panelWidth, panelHeight*len(results))
	svg.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	for index, result := range results {
		fmt.Fprintf(svg, `<g transform="translate(0 %d)">`+"\n", index*panelHeight)
		drawPanel(svg, result)
		svg.WriteString("</g>\n")
	}
	return svg.String() + "</svg>\n"
}

func drawPanel(svg *strings.Builder, result bench.Result) {
	durationSeconds := max(math.Round(result.DurationSeconds), 1)
	title := fmt.Sprintf("%s, %d chargers: p99 of the changes submitted in each interval", result.Workload, result.ChargerCount)
	drawText(svg, plotLeft, plotTop-18, "start", title)
	drawAxes(svg, durationSeconds)
	for index, figure := range figures {
		legendX := plotRight - float64(len(figures)-index)*105
		fmt.Fprintf(svg, `<g fill="%s">`+"\n", figure.color)
		drawText(svg, legendX, plotTop-18, "start", "● "+figure.name)
		for _, bucket := range result.Series {
			if latency := figure.get(bucket); latency.Count > 0 {
				fmt.Fprintf(svg, `<circle cx="%.1f" cy="%.1f" r="2"/>`+"\n", getX(bucket.StartSeconds, durationSeconds), getY(latency.P99))
			}
		}
		svg.WriteString("</g>\n")
	}
}

func drawAxes(svg *strings.Builder, durationSeconds float64) {
	for decade := range decadeCount + 1 {
		y := getY(math.Pow10(decade))
		drawGridLine(svg, plotLeft, y, plotRight, y)
		drawText(svg, plotLeft-8, y+4, "end", fmt.Sprintf("%.0f ms", math.Pow10(decade)))
	}
	for seconds := 0.0; seconds <= durationSeconds; seconds += math.Ceil(durationSeconds / 12) {
		x := getX(seconds, durationSeconds)
		drawGridLine(svg, x, plotTop, x, plotBottom)
		drawText(svg, x, plotBottom+20, "middle", fmt.Sprintf("%.0f s", seconds))
	}
}

func drawGridLine(svg *strings.Builder, x1, y1, x2, y2 float64) {
	fmt.Fprintf(svg, `<path d="M%.1f %.1fL%.1f %.1f" stroke="#ddd"/>`+"\n", x1, y1, x2, y2)
}

func drawText(svg *strings.Builder, x, y float64, anchor, text string) {
	fmt.Fprintf(svg, `<text x="%.1f" y="%.1f" text-anchor="%s">%s</text>`+"\n", x, y, anchor, html.EscapeString(text))
}

func getX(seconds, durationSeconds float64) float64 {
	return plotLeft + (plotRight-plotLeft)*seconds/durationSeconds
}

func getY(latencyMs float64) float64 {
	return plotBottom - (plotBottom-plotTop)*min(math.Log10(max(latencyMs, 1))/decadeCount, 1)
}
