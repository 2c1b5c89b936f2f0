package routing

import "slices"

func hasChannel(channels []string, channel string) bool {
	_, isFound := slices.BinarySearch(channels, channel)
	return isFound
}

// subtractChannels returns the members of channels that excluded lacks, or nil.
func subtractChannels(channels, excluded []string) (difference []string) {
	for _, channel := range channels {
		if !hasChannel(excluded, channel) {
			difference = append(difference, channel)
		}
	}
	return difference
}

func isSubset(channels, superset []string) bool {
	return !slices.ContainsFunc(channels, func(channel string) bool { return !hasChannel(superset, channel) })
}

// uniteChannels returns left itself if right adds nothing.
func uniteChannels(left, right []string) []string {
	added := subtractChannels(right, left)
	if len(added) == 0 {
		return left
	}
	added = append(added, left...)
	slices.Sort(added)
	return added
}
