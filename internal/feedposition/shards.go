package feedposition

import (
	"slices"
	"strconv"
	"strings"
)

// The token of a sharded database is the sum of its shards' sequences, by which clients show progress, and then "-_" and
// the tokens of the shards, separated by underscores. Each shard thus resumes on any of its replicas.
const shardMarker, shardSeparator = "-_", "_"

// JoinShards returns the token of a sharded database whose shards are at tokens, as its sequence and the text after that.
func JoinShards(tokens []string) (sum uint64, suffix string) {
	for _, token := range tokens {
		sequenceText, _, _ := strings.Cut(token, "-")
		sequence, _ := strconv.ParseUint(sequenceText, 10, 64) // The shard refuses a malformed token.
		sum += sequence
	}
	return sum, shardMarker + strings.Join(tokens, shardSeparator)
}

// SplitShards inverts JoinShards. The token of any other database, and a bare integer, restart every shard.
func SplitShards(token string, shardCount int) ([]string, error) {
	sequenceText, _, _ := strings.Cut(token, "-")
	if _, err := strconv.ParseUint(sequenceText, 10, 64); err != nil {
		return nil, ErrMalformed
	}
	joined, isSharded := strings.CutPrefix(token, sequenceText+shardMarker)
	tokens := strings.Split(joined, shardSeparator)
	if !isSharded || len(tokens) != shardCount {
		return slices.Repeat([]string{"0"}, shardCount), nil
	}
	return tokens, nil
}
