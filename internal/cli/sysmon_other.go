//go:build !linux

package cli

func slowSysmon() {}
