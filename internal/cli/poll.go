package cli

import "time"

const pollInterval = 100 * time.Millisecond
