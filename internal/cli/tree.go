package cli

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/revtree"
)

// revisionTree is the part of GET /{db}/_tree/{id} that is drawn.
type revisionTree struct {
	Leaves []struct { // winner first
		Revision revtree.RevisionID `json:"rev"`
		Deleted  bool               `json:"deleted"`
	} `json:"leaves"`
	DeleteConflict  bool `json:"delete_conflict"`
	ChannelConflict bool `json:"channel_conflict"`
	Revisions       []struct {
		Revision revtree.RevisionID `json:"rev"`
		Parent   revtree.RevisionID `json:"parent"`
	} `json:"revisions"`
}

func newTreeCommand(g *globalOptions) *cobra.Command {
	var showAll bool
	command := g.newClientCommand(&cobra.Command{
		Use:     "tree DATABASE ID",
		GroupID: groupDocuments,
		Short:   "Draw a document's revision tree",
		Example: "  coppice tree orders order-1",
		Args:    validateDocumentArguments(2),
	}, func(ctx context.Context, c *client.Client, arguments []string) error {
		var response jsontext.Value
		if err := c.DoJSON(ctx, http.MethodGet, client.JoinPath(arguments[0], "_tree", arguments[1]), nil, &response); err != nil {
			return fmt.Errorf("get document %q: %w", arguments[1], err)
		}
		var tree revisionTree
		if err := json.Unmarshal(response, &tree); err != nil {
			return err
		}
		return g.printResult(g.command, response, func(w io.Writer) { tree.draw(w, showAll) })
	})
	command.Flags().BoolVar(&showAll, "all", false, "list every revision instead of abbreviating unbranched runs")
	return command
}

// draw prints each root from its oldest revision down. At a fork, the child with the most leaves
// continues the column and the others are indented, so the indentation is at most log2(leaves).
func (t *revisionTree) draw(w io.Writer, showAll bool) {
	output := bufio.NewWriter(w)
	defer output.Flush()
	labels := map[revtree.RevisionID]string{}
	leafCounts := map[revtree.RevisionID]int{}
	for index, leaf := range t.Leaves {
		leafCounts[leaf.Revision] = 1
		switch {
		case leaf.Deleted:
			labels[leaf.Revision] = "  (deleted)"
		case index == 0 && t.DeleteConflict:
			labels[leaf.Revision] = "  (winner, in conflict with a deletion)"
		case index == 0 && t.ChannelConflict:
			labels[leaf.Revision] = "  (winner, in conflict with the current channels)"
		case index == 0:
			labels[leaf.Revision] = "  (winner)"
		default:
			labels[leaf.Revision] = "  (conflict)"
		}
	}
	// Revisions is in generation order, so a reverse pass sees children before parents.
	children := map[revtree.RevisionID][]revtree.RevisionID{}
	for index := len(t.Revisions) - 1; index >= 0; index-- {
		entry := t.Revisions[index]
		leafCounts[entry.Parent] += leafCounts[entry.Revision]
		children[entry.Parent] = append(children[entry.Parent], entry.Revision)
		siblings := children[entry.Parent]
		if last := len(siblings) - 1; leafCounts[siblings[last]] > leafCounts[siblings[0]] {
			siblings[0], siblings[last] = siblings[last], siblings[0]
		}
	}

	var generateBranch func(revision revtree.RevisionID, connector, indent string)
	generateBranch = func(revision revtree.RevisionID, connector, indent string) {
		for {
			fmt.Fprintf(output, "%s* %s%s\n", connector, quoteIfNeeded(revision.String()), labels[revision])
			next := children[revision]
			if len(next) == 0 {
				return
			}
			for _, child := range next[1:] {
				generateBranch(child, indent+"|-", indent+"| ")
			}
			revision, connector = next[0], indent
			end, runLength := revision, 0
			for !showAll && len(children[end]) == 1 {
				end, runLength = children[end][0], runLength+1
			}
			if runLength > 1 {
				fmt.Fprintf(output, "%s: %d revisions\n", indent, runLength)
				revision = end
			}
		}
	}
	for index, root := range children[revtree.RevisionID{}] {
		fmt.Fprint(output, strings.Repeat("\n", min(index, 1)))
		if root.Generation() > 1 {
			fmt.Fprintf(output, "~ pruned below generation %d\n", root.Generation())
		}
		generateBranch(root, "", "")
	}
}
