// Command ampgrant runs every role of the control plane, and the operator's client.
package main

import (
	"os"
	_ "time/tzdata" // Depots' time zones must load on hosts without a zone database.

	_ "golang.org/x/crypto/x509roots/fallback" // The container image has no CAs of its own.

	"github.com/veltra-depots/ampgrant/internal/cli"
)

func main() {
	os.Exit(cli.Execute(os.Args[1:]))
}
