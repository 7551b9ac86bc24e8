package batching

import (
	"io"
	"time"
)

// ThrottleWriter spreads a background job that writes to output over more time while the CPU is scarce. All stores start
// such jobs at the same entry, and would otherwise take most of a small machine from the safety cuts for that long.
// The job pauses after each stepBytes, which should take it about a millisecond.
func (p *Policy) ThrottleWriter(output io.Writer, stepBytes int) io.Writer {
	return &throttledWriter{policy: p, output: output, stepBytes: stepBytes}
}

type throttledWriter struct {
	policy *Policy
	output io.Writer
	// writtenBytes counts from the latest pause.
	stepBytes, writtenBytes int
}

func (w *throttledWriter) Write(data []byte) (int, error) {
	if w.writtenBytes >= w.stepBytes {
		time.Sleep(w.policy.GetInterval(Safety))
		w.writtenBytes = 0
	}
	w.writtenBytes += len(data)
	return w.output.Write(data)
}
