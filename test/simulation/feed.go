package simulation

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/portmere/coppice/internal/store"
)

// feedConsumer is an application that follows the change feed, and keeps its cursor across crashes.
type feedConsumer struct {
	cursor  uint64
	entries map[string]store.Entry // the latest entry of each document
}

func (c *feedConsumer) addPage(after uint64, page store.Page) error {
	if page.HighWatermark < after {
		return fmt.Errorf("feed moved backwards: it ends at sequence %d, but had shown %d", page.HighWatermark, after)
	}
	for _, entry := range page.Entries {
		if entry.Sequence <= after || entry.Sequence > page.Through {
			return fmt.Errorf("feed out of order: sequence %d after %d in a page through %d", entry.Sequence, after, page.Through)
		}
		after = entry.Sequence
		if entry.Sequence > c.entries[entry.ID].Sequence {
			c.entries[entry.ID] = entry
		}
	}
	c.cursor = max(c.cursor, page.Through)
	return nil
}

// checkDocument compares the consumer's knowledge with the state of a node that has stopped changing.
func (c *feedConsumer) checkDocument(id string, o *observation) error {
	entry, isKnown := c.entries[id]
	if o.leaves == nil && (!isKnown || entry.Dropped) {
		return nil
	}
	if o.leaves == nil || entry.Dropped || entry.Sequence != o.sequence || entry.Digest != o.digest ||
		entry.Winner.String() != o.leaves[0].ID || entry.Deleted != o.leaves[0].Deleted || entry.LeafCount != len(o.leaves) {
		return fmt.Errorf("feed missed a change: last entry %+v, but leaves %v at sequence %d", entry, o.leaves, o.sequence)
	}
	return nil
}

// readFeed follows the feed to its end and checks each document that it lists.
func (p *process) readFeed(*rand.Rand) {
	const pageSize = 3
	handle, err := p.getHandle()
	if !p.checkError("open database", err) {
		return
	}
	for {
		var after uint64
		p.fleet.withLock(func() { after = p.history.feed.cursor })
		page, err := handle.Scan(store.ScanOptions{Cursors: []store.Cursor{{After: after}}, Limit: pageSize})
		if !p.checkError("Scan", err) || !p.withLiveLock(func() { err = p.history.feed.addPage(after, page) }) {
			return
		}
		if err != nil {
			p.reportFailure("%v", err)
			return
		}
		for _, d := range p.fleet.documents {
			if slices.ContainsFunc(page.Entries, func(entry store.Entry) bool { return entry.ID == d.ID }) {
				p.observeDocument(d)
			}
		}
		if page.Complete {
			return
		}
	}
}

// watchChanges checks each document as soon as the feed announces a change.
func (p *process) watchChanges() {
	for !isClosed(p.stopping) && !p.fleet.hasFailed() {
		if handle, err := p.getHandle(); p.checkError("open database", err) {
			p.watchDatabase(handle.Database())
		}
		select { // The store reopens its databases after an I/O error.
		case <-time.After(time.Second):
		case <-p.stopping:
		}
	}
}

func (p *process) watchDatabase(database *store.Database) {
	watcher := database.Watch(nil)
	defer watcher.Close()
	for {
		p.readFeed(nil)
		select {
		case <-watcher.C:
		case <-database.Closed():
			return
		case <-p.stopping:
			return
		}
	}
}
