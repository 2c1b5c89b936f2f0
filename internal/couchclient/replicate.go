package couchclient

import (
	"context"
	"errors"
)

// Replicate is declared so that dependent packages compile. The next commit implements it.
func Replicate(context.Context, Options) (Statistics, error) {
	return Statistics{}, errors.ErrUnsupported
}
