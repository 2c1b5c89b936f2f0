package faults

import (
	"context"
	"crypto/md5"
	"crypto/sha512"
	"encoding/base64"
	"fmt"
	"math/big"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/test/faults/history"
)

const (
	documentCount      = 240
	totalDocumentCount = documentCount + 600
	// The ranks of the Zipf distribution move this often, which bounds the width of a hot document.
	hotSetDuration = 6 * time.Second
)

func formatDocumentID(index int) string { return fmt.Sprintf("order-%03d", index) }

// listHomeChannels returns the channels with which a document is created.
func listHomeChannels(index int) []string {
	if index%20 == 18 {
		return []string{privateChannel}
	}
	return listCrewChannels(index % crewCount)
}

// isReassignable is false for half of the documents, so that no drop can excuse their loss.
func isReassignable(index int) bool { return index%2 == 1 }

// editor is one client that reads a document and then writes to it.
type editor struct {
	*caller
	load       *Load
	name       string
	random     *rand.Rand
	ranks      *rand.Zipf
	writeCount int
}

func (e *editor) generatePercent(percent int) bool { return e.random.IntN(100) < percent }

// isHome reports whether the editor's node may create the document.
func (e *editor) isHome(index int) bool {
	return len(e.node.Channels) == 0 || slices.Contains(e.node.Channels, listHomeChannels(index)[0])
}

func (e *editor) runStep(ctx context.Context) {
	offset := 7 * int(time.Duration(e.recorder.getTime())/hotSetDuration)
	index := (int(e.ranks.Uint64()) + offset) % documentCount
	id := formatDocumentID(index)
	if e.generatePercent(15) {
		e.readWinner(ctx, id)
		return
	}
	leaves, err := e.readLeaves(ctx, id, e.generatePercent(10))
	if err != nil {
		sleep(ctx, 100*time.Millisecond)
		return
	}
	live := slices.DeleteFunc(leaves, func(leaf history.Leaf) bool { return leaf.Deleted })
	switch {
	case e.generatePercent(30):
	case len(live) == 0:
		if e.isHome(index) && e.credential == "" && (!isReassignable(index) || e.generatePercent(10)) {
			e.writeEdits(ctx, id, []history.Edit{e.buildEdit("", listHomeChannels(index))}, nil)
		}
	case e.credential != "" && e.generatePercent(20):
		e.writeEdits(ctx, id, []history.Edit{e.buildEdit(live[0].Revision, []string{privateChannel})}, nil)
	default:
		e.random.Shuffle(len(live), func(i, j int) { live[i], live[j] = live[j], live[i] })
		e.editDocument(ctx, index, live)
	}
}

// buildEdit returns an edit with a unique body.
func (e *editor) buildEdit(parent string, channels []string) history.Edit {
	e.writeCount++
	name := fmt.Sprintf("%s/%d", e.name, e.writeCount)
	hash := sha512.Sum512([]byte(name))
	body := fmt.Sprintf(`{"channels":["%s"],"text":"%s","write":"%s"}`, strings.Join(channels, `","`), new(big.Int).SetBytes(hash[:]).Text(4), name)
	return history.Edit{Parent: parent, Content: history.Content{Body: body}}
}

// isForwarded reports whether a depot holds the document only to forward it: it has never been in the depot's
// channels, so the depot's grant forbids moving it. A device can read only documents that have been.
func (e *editor) isForwarded(ctx context.Context, id string) bool {
	if !e.node.ForwardsForeignDocuments || e.credential != "" {
		return false
	}
	var tree struct {
		ChannelHistory []string `json:"channel_history"`
	}
	e.send(ctx, "", id, http.MethodGet, client.JoinPath(database, "_tree", id), nil, &tree) // A failure leaves it empty.
	return !slices.ContainsFunc(tree.ChannelHistory, func(channel string) bool { return slices.Contains(e.node.Channels, channel) })
}

// editDocument extends live[0].
func (e *editor) editDocument(ctx context.Context, index int, live []history.Leaf) {
	id, parent := formatDocumentID(index), live[0]
	channels := parent.ListChannels()
	if isReassignable(index) && e.node.CanReassign && e.generatePercent(12) && !e.isForwarded(ctx, id) {
		channels = listCrewChannels(e.random.IntN(crewCount))
	}
	edits, uploads := []history.Edit{e.buildEdit(parent.Revision, channels)}, map[string][]byte{}
	edits[0].Deleted = e.generatePercent(3)
	if !edits[0].Deleted {
		edits[0].Attachments = e.chooseAttachments(parent.Attachments, uploads)
	} else if e.generatePercent(40) {
		edits[0].Body = "{}" // as DELETE writes it
	}
	if !edits[0].Deleted && e.generatePercent(40) {
		edits = append(edits, buildTombstones(live[1:])...)
	}
	keepsAll := len(edits) > 1 && e.generatePercent(75) && e.addLeafAttachments(&edits[0], live)
	revision := e.sendEdits(ctx, id, edits, uploads, keepsAll)
	// A burst advances one branch past every revs_limit before other nodes see it.
	if !edits[0].Deleted && e.generatePercent(5) {
		for range 8 {
			if revision != "" {
				revision = e.writeEdits(ctx, id, []history.Edit{e.buildEdit(revision, channels)}, nil)
			}
		}
	}
	if e.generatePercent(10) {
		e.writeEdits(ctx, id, []history.Edit{e.buildEdit(parent.Revision, channels)}, nil) // stale
	}
}

func buildTombstones(losers []history.Leaf) (edits []history.Edit) {
	for _, loser := range losers {
		edits = append(edits, history.Edit{Parent: loser.Revision, Content: history.Content{Deleted: true, Body: "{}"}})
	}
	return edits
}

// addLeafAttachments gives edit the attachments of every leaf, as a resolution does by default. A name
// derives from the content, so none is renamed. It returns false, and changes nothing, if another load wrote one.
func (e *editor) addLeafAttachments(edit *history.Edit, leaves []history.Leaf) bool {
	attachments := slices.Clone(edit.Attachments)
	for _, leaf := range leaves {
		for _, attachment := range leaf.Attachments {
			original, found := e.load.attachmentsByDigest.Load(attachment.Digest)
			if !found {
				return false
			}
			attachments = append(attachments, original.(history.Attachment))
		}
	}
	slices.SortFunc(attachments, compareAttachmentNames)
	edit.Attachments = slices.Compact(attachments)
	return true
}

func compareAttachmentNames(a, b history.Attachment) int { return strings.Compare(a.Name, b.Name) }

// chooseAttachments keeps or removes the parent's attachments, and may add one to uploads.
func (e *editor) chooseAttachments(inherited []history.Attachment, uploads map[string][]byte) (attachments []history.Attachment) {
	if e.generatePercent(80) {
		for _, attachment := range inherited {
			if original, found := e.load.attachmentsByDigest.Load(attachment.Digest); found {
				attachments = append(attachments, original.(history.Attachment))
			}
		}
	}
	if len(attachments) < 2 && e.generatePercent(6) {
		data := make([]byte, 16+e.random.IntN(20_000))
		if e.generatePercent(3) {
			data = make([]byte, 700_000)
		}
		for index := range data {
			data[index] = byte(e.random.Uint32())
		}
		digest := md5.Sum(data)
		attachment := history.Attachment{
			Name: fmt.Sprintf("photo-%x", digest[:4]), Digest: "md5-" + base64.StdEncoding.EncodeToString(digest[:]), SHA256: computeSHA256(data),
		}
		e.load.attachmentsByDigest.Store(attachment.Digest, attachment)
		attachments, uploads[attachment.Name] = append(attachments, attachment), data
	}
	slices.SortFunc(attachments, compareAttachmentNames)
	return attachments
}
