package interop

import (
	"fmt"
	"testing"
)

// A replicator that follows rapid edits receives one id several times in a batch, and requests
// revisions and attachments that have been superseded.
func TestContinuousReplicationFollowsHotDocuments(t *testing.T) {
	const documentCount, editCount = 4, 60
	forEachRoute(t, func(t *testing.T, replicator, sourceServer, targetServer *server) {
		source, target := sourceServer.createDatabase(t), targetServer.createDatabase(t)
		replicator.replicate(t, source, target, object{"continuous": true})
		t.Run("edit", func(t *testing.T) {
			for documentIndex := range documentCount {
				id := fmt.Sprint("hot-", documentIndex)
				t.Run(id, func(t *testing.T) {
					t.Parallel()
					for index := range editCount {
						switch index % 10 {
						case 2:
							source.putDocument(t, id, object{"_attachments": object{"plan": newAttachment("text/plain", fmt.Append(nil, index))}})
						case 3:
							addAttachment(t, source, id, "photo", generateBytes(byte(index), 40_000*documentIndex))
						case 5:
							source.writeDocuments(t, false, newBranch(id, fmt.Sprint(index), 0, 1, object{}))
						case 8:
							source.putDocument(t, id, object{"_deleted": true})
						default:
							source.putDocument(t, id, object{"index": index})
						}
					}
				})
			}
		})
		waitUntil(t, func() error { return compareDatabases(t.Context(), source, target, documentCount) })
		replicator.replicate(t, source, target, object{"continuous": true, "cancel": true})
	})
}
