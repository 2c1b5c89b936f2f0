// Package plot draws catch-up latency by percentile, as SVG on standard output, from the result
// files of the storm and fleet benchmarks. Each argument is LABEL=FILE.
package plot

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"html"
	"math"
	"strings"

	"github.com/portmere/coppice/bench/harness"
)

// Coordinates of the plot area. The horizontal axis is logarithmic in latency, and the vertical
// one in the fraction of catch-ups that took longer.
const (
	left, right, top, bottom       = 60, 740, 20, 320
	minimumSeconds, maximumSeconds = 0.01, 100.0
	tailDecadeCount                = 3
	legendRowHeight                = 18
)

var colors = []string{"#0072b2", "#009e73", "#e69f00", "#cc79a7", "#56b4e9", "#d55e00", "#000000"}

// Command draws the plot.
var Command = harness.Command{Name: "plot", Description: "draw the latencies of LABEL=FILE arguments as SVG", Declare: declareFlags, HasArguments: true}

func declareFlags(flags *flag.FlagSet) harness.RunFunc {
	return func(context.Context) error {
		image, err := drawPlot(flags.Args())
		fmt.Print(image)
		return err
	}
}

func computeX(seconds float64) float64 {
	seconds = min(max(seconds, minimumSeconds), maximumSeconds)
	return left + (right-left)*math.Log(seconds/minimumSeconds)/math.Log(maximumSeconds/minimumSeconds)
}

func computeY(percent float64) float64 {
	return bottom + (bottom-top)*math.Log10(1-percent/100)/tailDecadeCount
}

func drawPlot(arguments []string) (string, error) {
	if len(arguments) == 0 {
		return "", errors.New("expected LABEL=FILE arguments")
	}
	var image strings.Builder
	fmt.Fprintf(&image, `<svg xmlns="http://www.w3.org/2000/svg" width="770" height="%d" font-family="sans-serif" font-size="12">`+"\n",
		bottom+55+legendRowHeight*len(arguments))
	image.WriteString(`<rect width="100%" height="100%" fill="white"/>` + "\n")
	for _, seconds := range []float64{0.01, 0.03, 0.1, 0.3, 1, 3, 10, 30, 100} {
		x := computeX(seconds)
		fmt.Fprintf(&image, `<path d="M%.1f %dV%d" stroke="#ddd"/><text x="%.1f" y="%d" text-anchor="middle">%g s</text>`+"\n", x, top, bottom, x, bottom+16, seconds)
	}
	for _, percent := range []float64{0, 50, 90, 99, 99.9} {
		y := computeY(percent)
		fmt.Fprintf(&image, `<path d="M%d %.1fH%d" stroke="#ddd"/><text x="%d" y="%.1f" text-anchor="end">p%g</text>`+"\n", left, y, right, left-6, y+4, percent)
	}
	fmt.Fprintf(&image, `<text x="%d" y="%d" text-anchor="middle">time from reconnect until both directions are durable</text>`+"\n", (left+right)/2, bottom+34)
	for index, argument := range arguments {
		label, path, _ := strings.Cut(argument, "=")
		var report harness.Report
		if err := harness.LoadJSON(path, &report); err != nil {
			return "", err
		}
		latencies := report.ListLatencies()
		if len(latencies) == 0 {
			return "", fmt.Errorf("%s has no catch-ups", path)
		}
		color, legendY := colors[index%len(colors)], bottom+56+legendRowHeight*index
		fmt.Fprintf(&image, `<polyline fill="none" stroke="%s" stroke-width="2" points="`, color)
		// The curve ends at the highest percentile that the sample size supports.
		for decades := 0.0; decades <= min(tailDecadeCount, math.Log10(float64(len(latencies)))); decades += 1.0 / 32 {
			percent := 100 * (1 - math.Pow(10, -decades))
			fmt.Fprintf(&image, "%.1f,%.1f ", computeX(harness.ComputePercentile(latencies, percent)), computeY(percent))
		}
		fmt.Fprintf(&image, `"/>`+"\n"+`<path d="M%d %dh24" stroke="%s" stroke-width="2"/><text x="%d" y="%d">%s</text>`+"\n",
			left, legendY-4, color, left+30, legendY, html.EscapeString(label))
	}
	return image.String() + "</svg>\n", nil
}
