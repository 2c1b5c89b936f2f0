//go:build !unix

package server

import "math"

func getOpenFileLimit() (int, error) { return math.MaxInt32, nil }
