//go:build amd64 || arm64

package prefetch

import "unsafe"

//go:noescape
func requestLines(start unsafe.Pointer, sizeBytes uintptr)
