package auth

import (
	"slices"

	"github.com/portmere/coppice/internal/document"
)

// NormalizeChannels validates a channel filter and returns a sorted copy without duplicates.
// It returns nil, which selects every document, if channels is empty or holds AllChannels.
func NormalizeChannels(channels []string) ([]string, error) {
	for _, channel := range channels {
		if err := document.ValidateChannel(channel); err != nil {
			return nil, err
		}
	}
	if slices.Contains(channels, AllChannels) {
		return nil, nil
	}
	return slices.Compact(slices.Sorted(slices.Values(channels))), nil
}
