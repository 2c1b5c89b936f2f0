//go:build android || javabinding

package javatext

// #cgo LDFLAGS: -Wl,--wrap=go_seq_from_java_string
import "C"
