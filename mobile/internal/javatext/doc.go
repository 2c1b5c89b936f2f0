// Package javatext keeps the Java binding from altering text.
//
// gobind converts an unpaired surrogate to U+FFFD, which Go cannot tell from that character. This package
// wraps the conversion at link time, so that the string arrives as invalid UTF-8, and is refused.
package javatext
