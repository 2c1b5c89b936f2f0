// Command coppice runs and operates the nodes of a Coppice fleet.
package main

import (
	"os"

	"github.com/portmere/coppice/internal/cli"
)

func main() { os.Exit(cli.Main()) }
