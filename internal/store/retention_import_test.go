package store

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/revtree"
	"github.com/portmere/coppice/internal/shard"
	"github.com/portmere/coppice/internal/store/layout"
	"github.com/portmere/coppice/test/bubbletest"
	"github.com/portmere/coppice/test/require"
)

// buildRetention returns a former channel, unless channel is "".
func buildRetention(photo revtree.Attachment, id, channel string) Retention {
	key := fmt.Appendf(nil, "%s%s%s", layout.RetainedPrefix, photo.SHA256, id)
	if channel != "" {
		key = fmt.Appendf(nil, "%s%s%s%s", layout.FormerChannelPrefix, photo.SHA256, layout.AppendField(nil, id), channel)
	}
	return Retention{Key: key, Seconds: time.Now().Unix()}
}

func TestDepotUploadsOnlyRetentionsThatItsGrantsCover(t *testing.T) {
	f := openFixture(t, Options{Directory: fixtureDirectory, FS: vfs.NewMem()})
	f.put("own", "text", "crew")
	photo := f.putAttachments("foreign", "other", "pixels")[0]
	crew := []string{"crew"}
	depot := Access{Name: "depot", Read: crew, Write: crew, Tier: TierDepot}
	for _, test := range []struct {
		name, id, channel, content string
		access                     Access
		expected                   error
	}{
		{"tablet", "own", "", "pixels", Access{Name: "tablet", Read: crew, Write: crew}, ErrForbidden},
		{"read-only depot", "own", "", "pixels", Access{Name: "reader", Read: crew, Tier: TierDepot}, ErrForbidden},
		{"read-only admin", "own", "", "pixels", Access{Name: "reader", ReadAll: true, Tier: TierHub}, ErrForbidden},
		{"foreign document", "foreign", "", "pixels", depot, ErrForbidden},
		{"foreign channel", "own", "other", "pixels", depot, ErrForbidden},
		{"digest without content", "own", "", "", depot, ErrInvalidArgument},
		{"former channel without content", "own", "crew", "", depot, ErrInvalidArgument},
		{"former channel", "own", "crew", "pixels", depot, nil},
		{"content", "own", "", "pixels", depot, nil},
	} {
		handle, retention := f.db.WithAccess(test.access), buildRetention(photo, test.id, test.channel)
		isMatched := func() bool {
			missing, err := handle.MatchRetentions(t.Context(), []Retention{retention})
			return err == nil && len(missing) == 0
		}
		if isMatched() {
			t.Errorf("%s: matched before the upload, expected it to be missing or refused", test.name)
		}
		if err := handle.ImportRetention(t.Context(), retention, strings.NewReader(test.content)); !errors.Is(err, test.expected) {
			t.Errorf("%s: ImportRetention = %v, expected %v", test.name, err, test.expected)
		}
		if actual := isMatched(); actual != (test.expected == nil) {
			t.Errorf("%s: matched = %t after the upload, expected %t", test.name, actual, !actual)
		}
	}
}

func TestMatchExtendsARetentionWithoutAnUpload(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		server, _, retained := openRetainingServer(t, ProfileServer)
		time.Sleep(AttachmentRetention - time.Hour)
		depot := server.db.WithAccess(Access{Name: "depot", Read: []string{"crew"}, WriteAll: true, Tier: TierDepot})
		missing, err := depot.MatchRetentions(t.Context(), []Retention{buildRetention(retained[0], "order", "")})
		if err != nil || len(missing) > 0 {
			t.Fatalf("MatchRetentions = %v, %v; expected nothing missing", missing, err)
		}
		time.Sleep(48 * time.Hour)
		require.NoError(t, server.db.Compact(t.Context()))
		server.requireFiles(retained[0])
	})
}

func TestGatewayRetainsAttachmentsAsLongAsAHub(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		gateway := openFixture(t, Options{Directory: fixtureDirectory, FS: vfs.NewMem(), Profile: ProfileDepot, ShardLayout: shard.Layout{Database: "orders", Count: 2}})
		require.NoError(t, gateway.db.NoteOnDemandNodes())
		photos := gateway.putAttachments("order", "crew", "pixels")
		gateway.putAttachments("order", "crew")
		time.Sleep(depotRetention + 48*time.Hour)
		require.NoError(t, gateway.db.Compact(t.Context()))
		gateway.requireFiles(photos...)
	})
}
