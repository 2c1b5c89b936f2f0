package replicate

import (
	"os"
	"strings"
)

// isDisabled turns one mechanism off, to measure what it gains. See journal/sync-protocol.md.
func isDisabled(mechanism string) bool { return strings.Contains(disabledMechanisms, mechanism) }

var disabledMechanisms = os.Getenv("SYNC_DISABLE")
