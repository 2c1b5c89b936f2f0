package workload

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json/jsontext"
	"github.com/zeebo/xxh3"
)

const (
	maximumCorpusBodyBytes = 100_000
	maximumBaseGeneration  = 4
)

// Corpus is the real history of some JSON files, in an order unrelated to their names.
type Corpus []corpusFile

// corpusFile has compact JSON values, each different from the one before.
type corpusFile struct {
	// base has the last versions before the tablets went offline, and missed all later ones.
	base, missed [][]byte
}

// fileVersion is a blob, and the index of the commit that introduced it.
type fileVersion struct {
	commitIndex int
	blobID      string
}

// LoadCorpus reads the first-parent history of the files that match pathspec in a Git repository. The
// tablets go offline at the latest commit after which 30% of the files that then existed have changed.
// Versions that are not valid JSON, or exceed 100 KB, are skipped.
func LoadCorpus(ctx context.Context, directory, pathspec string) (corpus Corpus, err error) {
	histories, commitCount, err := listFileVersions(ctx, directory, pathspec)
	if err != nil {
		return nil, err
	}
	offlineIndex := findOfflineCommit(histories, commitCount)
	var blobIDs []string
	for index, versions := range histories {
		baseCount := countVersionsUntil(versions, offlineIndex)
		histories[index] = versions[max(0, baseCount-maximumBaseGeneration):]
		if baseCount > 0 {
			for _, version := range histories[index] {
				blobIDs = append(blobIDs, version.blobID)
			}
		}
	}
	values, err := readJSONBlobs(ctx, directory, blobIDs)
	if err != nil {
		return nil, err
	}
	for _, versions := range histories {
		var file corpusFile
		var previous []byte
		for _, version := range versions {
			value := values[version.blobID]
			if value == nil || bytes.Equal(value, previous) {
				continue
			}
			previous = value
			if version.commitIndex <= offlineIndex {
				file.base = append(file.base, value)
			} else {
				file.missed = append(file.missed, value)
			}
		}
		if len(file.base) > 0 {
			corpus = append(corpus, file)
		}
	}
	if len(corpus) == 0 {
		return nil, fmt.Errorf("%s has no commit after which %d%% of the JSON files that match %q changed", directory, changedPercent, pathspec)
	}
	return corpus, nil
}

func runGit(ctx context.Context, directory, input string, arguments ...string) ([]byte, error) {
	var diagnostics strings.Builder
	command := exec.CommandContext(ctx, "git", append([]string{"-C", directory}, arguments...)...)
	command.Stdin, command.Stderr = strings.NewReader(input), &diagnostics
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("git %s in %s: %w: %s", arguments[0], directory, err, &diagnostics)
	}
	return output, nil
}

// listFileVersions returns the versions of each file, oldest first. Commit indices start at 1.
func listFileVersions(ctx context.Context, directory, pathspec string) (histories [][]fileVersion, commitCount int, err error) {
	log, err := runGit(ctx, directory, "", "log", "--first-parent", "-m", "--reverse", "--raw", "--no-abbrev", "--no-renames",
		"--diff-filter=AM", "--format=tformat:commit", "--", pathspec)
	versions := map[uint64][]fileVersion{}
	var pathHashes []uint64
	for line := range strings.Lines(string(log)) {
		// A change is ":OLD_MODE NEW_MODE OLD_BLOB NEW_BLOB STATUS", a tab and the path.
		if change, path, isChange := strings.Cut(line, "\t"); isChange {
			hash := xxh3.HashString(path)
			pathHashes, versions[hash] = append(pathHashes, hash), append(versions[hash], fileVersion{commitCount, strings.Fields(change)[3]})
		} else if line == "commit\n" {
			commitCount++
		}
	}
	slices.Sort(pathHashes)
	for _, hash := range slices.Compact(pathHashes) {
		histories = append(histories, versions[hash])
	}
	return histories, commitCount, err
}

func countVersionsUntil(versions []fileVersion, commitIndex int) int {
	count, _ := slices.BinarySearchFunc(versions, commitIndex+1, func(version fileVersion, index int) int { return cmp.Compare(version.commitIndex, index) })
	return count
}

// findOfflineCommit returns zero if no commit qualifies.
func findOfflineCommit(histories [][]fileVersion, commitCount int) int {
	for commitIndex := commitCount; commitIndex > 0; commitIndex-- {
		existingCount, changedCount := 0, 0
		for _, versions := range histories {
			if versions[0].commitIndex <= commitIndex {
				existingCount++
				if versions[len(versions)-1].commitIndex > commitIndex {
					changedCount++
				}
			}
		}
		if 100*changedCount >= changedPercent*existingCount {
			return commitIndex
		}
	}
	return 0
}

// readJSONBlobs returns the compact form of each blob that exists, is valid JSON and is small enough.
func readJSONBlobs(ctx context.Context, directory string, blobIDs []string) (map[string][]byte, error) {
	output, err := runGit(ctx, directory, strings.Join(blobIDs, "\n"), "cat-file", "--batch")
	if err != nil {
		return nil, err
	}
	values, reader := map[string][]byte{}, bufio.NewReader(bytes.NewReader(output))
	for _, blobID := range blobIDs {
		header, _ := reader.ReadString('\n') // "ID blob LENGTH" or "ID missing"
		length, err := strconv.Atoi(strings.TrimSpace(strings.TrimPrefix(header, blobID+" blob")))
		if err != nil {
			continue
		}
		value := make(jsontext.Value, length+len("\n"))
		if _, err := io.ReadFull(reader, value); err != nil {
			return nil, fmt.Errorf("read blob %s in %s: %w", blobID, directory, err)
		}
		if value.IsValid() && value.Compact() == nil && len(value) <= maximumCorpusBodyBytes {
			values[blobID] = value
		}
	}
	return values, nil
}

// listCorpusFiles returns the crew's own share of the corpus, with the most edited files first.
func (f Fleet) listCorpusFiles(crew int) Corpus {
	count := f.CountDocuments(crew)
	files := slices.Clone(f.Corpus[crew*count : (crew+1)*count])
	slices.SortStableFunc(files, func(a, b corpusFile) int { return len(b.missed) - len(a.missed) })
	return files
}

// appendCorpusBody wraps a version of the file. Authors other than the server, for whom the corpus
// has no history, add a note to the version that they fork from.
func (h *History) appendCorpusBody(dst []byte, generation int) []byte {
	file, depth := h.Document.file, generation-h.Document.BaseGeneration
	w := newBodyWriter(dst, newStream(h.crew.fleet.Seed, streamMemberEdits, h.Document.index, newRevisionKey(h.Document, h.author, generation).version))
	w.writeHeader(h.crew.Channels).write(`,"content":`)
	switch {
	case depth <= 0:
		w.write(string(file.base[generation-1]))
	case h.Document.getRevisionAuthor(h.author, generation).Kind == AuthorServer:
		w.write(string(file.missed[depth-1]))
	default:
		branch, _ := h.Document.GetBranch(h.author)
		w.write(string(slices.Concat(file.base, file.missed)[len(file.base)-1+branch.ForkDepth])).write(`,"note":`).writeNote()
	}
	return w.write(`}`).buffer
}
