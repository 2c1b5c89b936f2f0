//go:build !linux

package cli

func useHugePagesWhenLarge() {}
