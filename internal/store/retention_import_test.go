package store

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/portmere/coppice/internal/document"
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
	user := Access{Name: "user", Read: crew, Write: crew}
	for _, test := range []struct {
		name, id, channel, content string
		access                     Access
		expected                   error
	}{
		{"tablet", "own", "", "pixels", Access{Name: "tablet", Read: crew, Write: crew, KeyID: "key"}, ErrForbidden},
		{"read-only user", "own", "", "pixels", Access{Name: "reader", Read: crew}, ErrForbidden},
		{"user with a foreign document", "foreign", "", "pixels", user, ErrForbidden},
		{"user with a foreign channel", "own", "other", "pixels", user, ErrForbidden},
		{"user with a digest without content", "own", "", "", user, ErrInvalidArgument},
		{"user with a former channel without content", "own", "crew", "", user, ErrInvalidArgument},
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

func TestRetentionKeyObeysTheLimitsOfIDsAndChannels(t *testing.T) {
	const content = "pixels"
	photo := revtree.Attachment{SHA256: sha256.Sum256([]byte(content))}
	handle := newFixture(t).db.WithAccess(Access{Name: "user", ReadAll: true, WriteAll: true})
	for _, test := range []struct {
		idBytes, channelBytes int
		expected              error
	}{
		{document.MaxIDBytes, 0, nil},
		{document.MaxIDBytes, document.MaxChannelBytes, nil},
		{document.MaxIDBytes + 1, 0, ErrInvalidArgument},
		{document.MaxIDBytes + 1, 1, ErrInvalidArgument},
		{1, document.MaxChannelBytes + 1, ErrInvalidArgument},
	} {
		retention := buildRetention(photo, strings.Repeat("i", test.idBytes), strings.Repeat("c", test.channelBytes))
		_, matchError := handle.MatchRetentions(t.Context(), []Retention{retention})
		importError := handle.ImportRetention(t.Context(), retention, strings.NewReader(content))
		if !errors.Is(matchError, test.expected) || !errors.Is(importError, test.expected) {
			t.Errorf("id of %d bytes, channel of %d: MatchRetentions = %v, ImportRetention = %v; expected %v",
				test.idBytes, test.channelBytes, matchError, importError, test.expected)
		}
	}
}

func TestPeerCopiesARetentionOfAnAbsentDocument(t *testing.T) {
	const content = "pixels"
	photo, database := revtree.Attachment{SHA256: sha256.Sum256([]byte(content)), Length: int64(len(content))}, newFixture(t).db
	require.NoError(t, database.WithAccess(FullAccess).ImportRetention(t.Context(), buildRetention(photo, "absent", ""), strings.NewReader(content)))
	for _, test := range []struct {
		access   Access
		id       string
		expected error
	}{
		{FullAccess, "absent", nil},
		{FullAccess, "other", ErrAbsentOnServer},
		{Access{Name: "depot", Tier: TierDepot, Read: []string{"crew-1"}, WriteAll: true}, "absent", ErrAbsentOnServer},
		{Access{Name: "reader", ReadAll: true}, "absent", ErrAbsentOnServer},
	} {
		served, err := database.WithAccess(test.access).ServeOnDemand(t.Context(), AttachmentRequest{ID: test.id, Attachment: photo}, false)
		if !errors.Is(err, test.expected) {
			t.Errorf("ServeOnDemand(%q) for %q = %v, expected %v", test.id, test.access.Name, err, test.expected)
		} else if err == nil {
			require.NoError(t, served.Close())
		}
	}
}

func TestRetentionUploadContinuesAfterARestart(t *testing.T) {
	const content = "pixels"
	photo := revtree.Attachment{SHA256: sha256.Sum256([]byte(content))}
	for _, channel := range []string{"", "crew"} {
		f := newFixture(t)
		f.put("own", "text", "crew")
		retention := buildRetention(photo, "own", channel)
		getDepot := func() *Handle {
			return f.db.WithAccess(Access{Name: "depot", Read: []string{"crew"}, Write: []string{"crew"}, Tier: TierDepot})
		}
		sendPart := func(offset int64, part string, expectedBytes int64, expectedError error) {
			t.Helper()
			sentBytes, err := getDepot().ImportRetentionPart(t.Context(), retention, int64(len(content)), offset, strings.NewReader(part))
			if sentBytes != expectedBytes || !errors.Is(err, expectedError) {
				t.Fatalf("ImportRetentionPart(%d, %q) = %d, %v; expected %d, %v", offset, part, sentBytes, err, expectedBytes, expectedError)
			}
			stored, err := f.db.GetMetadata(string(retention.Key))
			require.NoError(t, err)
			requireEqual(t, "is stored", stored != nil, sentBytes == int64(len(content)))
		}
		sendPart(0, "pixelz", 0, ErrInvalidArgument)
		sendPart(0, "pix", 3, nil)
		f.reopen()
		sendPart(0, "", 3, nil)
		sendPart(4, "ls", 3, nil)
		sendPart(3, "els", 6, nil)
		requireEqual(t, "lease count", f.db.blobIndex.leases.count.Load(), 0)
		_, err := getDepot().ImportRetentionPart(t.Context(), buildRetention(photo, "own", "other"), int64(len(content)), 0, strings.NewReader(""))
		require.ErrorIs(t, err, ErrForbidden)
	}
}

// Bug 1440.
func TestRetentionUploadWaitsForARequestThatCannotBeInterruptedYet(t *testing.T) {
	bubbletest.Run(t, func(t *testing.T) {
		const content = "pixels"
		photo := revtree.Attachment{SHA256: sha256.Sum256([]byte(content)), Length: int64(len(content)), RequiresProof: true}
		f := newFixture(t)
		f.put("own", "text", "crew")
		retention := buildRetention(photo, "own", "")
		depot := f.db.WithAccess(Access{Name: "depot", Read: []string{"crew"}, Write: []string{"crew"}, Tier: TierDepot})
		holder, err := depot.ResumeDownload(string(retention.Key), photo)
		require.NoError(t, err)
		defer holder.Close()
		time.AfterFunc(time.Second, func() { holder.AllowInterrupt(func() {}) })

		sentBytes, err := depot.ImportRetentionPart(t.Context(), retention, photo.Length, 0, strings.NewReader(content))
		require.NoError(t, err)
		requireEqual(t, "sent bytes", sentBytes, photo.Length)
	})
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
