//go:build !unix

package cluster

import (
	"errors"
	"fmt"
	"os"
)

func setProcessPaused(*os.Process, bool) error {
	return fmt.Errorf("pause or resume a process: %w", errors.ErrUnsupported)
}
