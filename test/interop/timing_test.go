package interop

import (
	"bytes"
	"crypto/md5"
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/client"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/test/require"
)

// The benchmarks take one sample per run, Coppice and CouchDB in turn, and verify what arrived:
//
//	test/interop/run -run '^$' -bench . -benchtime 1x -server-cores 16-23
var (
	serverCores        = flag.String("server-cores", "", "taskset list of the cores for the servers under test")
	timedDocumentCount = flag.Int("documents", 10_000, "documents in a timed replication")
)

const (
	largeAttachmentBytes = 1 << 30
	// CouchDB 3.3.1 needs minutes to store 1 GiB, and its replicator then fails on it.
	mediumAttachmentBytes = 32 << 20
)

func getPinningPrefix() []string {
	if *serverCores == "" {
		return nil
	}
	return []string{"taskset", "-c", *serverCores}
}

// timedServer is a fresh process, so that its CPU time and peak memory belong to one benchmark.
type timedServer struct {
	*server
	pid int
}

func startTimedServer(b *testing.B, kind string) timedServer {
	if kind == "coppice" {
		node := startNode(b, fmt.Sprint("timed-", databaseCount.Add(1)), "hub", func(n *cluster.Node) {
			n.CommandPrefix, n.Config.Data = getPinningPrefix(), filepath.Join(b.TempDir(), "data")
		})
		return timedServer{newCoppiceServer(node), node.PID()}
	}
	process, err := startCouchDB(b.Context(), b.TempDir(), getPinningPrefix())
	require.NoError(b, err)
	b.Cleanup(process.stop)
	return timedServer{process.server, process.command.Process.Pid}
}

func (s timedServer) readCPUSeconds(b *testing.B) (seconds float64) {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", s.pid))
	require.NoError(b, err)
	for _, field := range strings.Fields(string(status))[13:15] {
		ticks, err := strconv.ParseFloat(field, 64)
		require.NoError(b, err)
		seconds += ticks / 100
	}
	return seconds
}

func (s timedServer) readPeakMebibytes(b *testing.B) float64 {
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", s.pid))
	require.NoError(b, err)
	kibibytes, err := strconv.ParseFloat(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]), 64)
	require.NoError(b, err)
	return kibibytes / 1024
}

// reportRate runs operation once and reports amount per second.
func reportRate(b *testing.B, unit string, amount float64, operation func()) {
	b.ReportMetric(0, "ns/op")
	started := time.Now()
	operation()
	b.ReportMetric(amount/time.Since(started).Seconds(), unit)
}

func storeWorkOrders(b *testing.B, d database) {
	for first := 0; first < *timedDocumentCount; first += 1000 {
		d.writeDocuments(b, true, generateWorkOrders(b, first, min(1000, *timedDocumentCount-first))...)
	}
}

func requireSameWinners(b *testing.B, source, target database) {
	var expected, actual object
	source.call(b, http.MethodGet, "/_all_docs", nil, &expected)
	target.call(b, http.MethodGet, "/_all_docs", nil, &actual)
	if fmt.Sprint(expected["rows"]) != fmt.Sprint(actual["rows"]) {
		b.Fatalf("the target's %v rows differ from the source's %v", actual["total_rows"], expected["total_rows"])
	}
}

func BenchmarkPouchDB(b *testing.B) {
	for _, kind := range []string{"coppice", "couchdb"} {
		b.Run(kind, func(b *testing.B) {
			s := startTimedServer(b, kind)
			source := s.createDatabase(b)
			storeWorkOrders(b, source)
			cpuBefore := s.readCPUSeconds(b)
			var rates map[string]float64
			output := runScript(b, s.server, nil, "--no-deprecation", "javascript/timing.js", source.name)
			require.NoError(b, json.Unmarshal(output, &rates))
			b.ReportMetric(0, "ns/op")
			b.ReportMetric(s.readCPUSeconds(b)-cpuBefore, "server-cpu-s")
			for _, unit := range slices.Sorted(maps.Keys(rates)) {
				b.ReportMetric(rates[unit], unit)
			}
		})
	}
}

// BenchmarkReplicator has each kind of replicator pull from and push to each kind of server.
// Coppice to Coppice is the native protocol, which bench/ measures.
func BenchmarkReplicator(b *testing.B) {
	for _, kinds := range [][2]string{{"couchdb", "coppice"}, {"couchdb", "couchdb"}, {"coppice", "couchdb"}} {
		b.Run(kinds[0]+"_with_"+kinds[1], func(b *testing.B) {
			replicator, peer := startTimedServer(b, kinds[0]), startTimedServer(b, kinds[1])
			source, local, target := peer.createDatabase(b), replicator.createDatabase(b), peer.createDatabase(b)
			storeWorkOrders(b, source)
			cpuBefore := peer.readCPUSeconds(b)
			reportRate(b, "pulled/s", float64(*timedDocumentCount), func() { replicator.replicate(b, source, local, nil) })
			reportRate(b, "pushed/s", float64(*timedDocumentCount), func() { replicator.replicate(b, local, target, nil) })
			b.ReportMetric(peer.readCPUSeconds(b)-cpuBefore, "server-cpu-s")
			requireSameWinners(b, source, target)
		})
	}
}

var getTimedBlock = sync.OnceValue(func() []byte { return generateBytes(1, 16<<20+1) })

// newTimedContent repeats an incompressible block, so that producing it costs almost nothing.
func newTimedContent(length int64) io.Reader {
	block := getTimedBlock()
	var parts []io.Reader
	for remaining := length; remaining > 0; remaining -= int64(len(block)) {
		parts = append(parts, bytes.NewReader(block[:min(remaining, int64(len(block)))]))
	}
	return io.MultiReader(parts...)
}

func uploadTimedAttachment(b *testing.B, d database, length int64) (revision string) {
	request, err := http.NewRequest(http.MethodPut, d.formatURL()+"/video/clip", newTimedContent(length))
	require.NoError(b, err)
	request.ContentLength = length
	request.Header.Set("Content-Type", "video/mp4")
	response, err := http.DefaultClient.Do(request)
	require.NoError(b, err)
	defer response.Body.Close()
	var result client.WriteResult
	if err := json.UnmarshalRead(response.Body, &result); err != nil || result.Error != "" {
		b.Fatalf("upload: %+v, %v", result, err)
	}
	return result.Revision
}

// discardAll reads with a larger buffer than io.Discard has.
func discardAll(reader io.Reader) error {
	_, err := io.CopyBuffer(struct{ io.Writer }{io.Discard}, struct{ io.Reader }{reader}, make([]byte, 1<<20))
	return err
}

// BenchmarkLimits measures what bounds an attachment transfer on this machine.
func BenchmarkLimits(b *testing.B) {
	measureCopy := func(unit string, destination io.Writer, finish func() error) {
		content := newTimedContent(largeAttachmentBytes)
		reportRate(b, unit, largeAttachmentBytes/1e6, func() {
			_, err := io.Copy(destination, content)
			require.NoError(b, errors.Join(err, finish()))
		})
	}
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(b, err)
	defer listener.Close()
	sender, err := net.Dial("tcp", listener.Addr().String())
	require.NoError(b, err)
	receiver, err := listener.Accept()
	require.NoError(b, err)
	defer receiver.Close()
	received := make(chan error, 1)
	go func() { received <- discardAll(receiver) }()
	measureCopy("tcp-MB/s", sender, func() error { return errors.Join(sender.Close(), <-received) })
	file, err := os.Create(filepath.Join(b.TempDir(), "content"))
	require.NoError(b, err)
	defer file.Close()
	measureCopy("disk-MB/s", file, file.Sync)
	measureCopy("md5-MB/s", md5.New(), func() error { return nil })
	measureCopy("sha256-MB/s", sha256.New(), func() error { return nil })
}

// BenchmarkAttachment uploads one attachment to a server, downloads it, and has a second server pull it.
func BenchmarkAttachment(b *testing.B) {
	for _, c := range []struct {
		kind   string
		length int64
	}{{"coppice", largeAttachmentBytes}, {"coppice", mediumAttachmentBytes}, {"couchdb", mediumAttachmentBytes}} {
		b.Run(fmt.Sprintf("%s_%dMiB", c.kind, c.length>>20), func(b *testing.B) {
			hash, megabytes := sha256.New(), float64(c.length)/1e6
			_, err := io.Copy(hash, newTimedContent(c.length))
			require.NoError(b, err)
			first, second := startTimedServer(b, c.kind), startTimedServer(b, c.kind)
			source, target := first.createDatabase(b), second.createDatabase(b)
			var revision string
			reportRate(b, "upload-MB/s", megabytes, func() { revision = uploadTimedAttachment(b, source, c.length) })
			reportRate(b, "download-MB/s", megabytes, func() {
				response, err := source.client.Do(b.Context(), http.MethodGet, "/"+source.name+"/video/clip", "", nil)
				require.NoError(b, err)
				defer response.Body.Close()
				require.NoError(b, discardAll(response.Body))
			})
			reportRate(b, "pull-MB/s", megabytes, func() { second.replicate(b, source, target, nil) })
			b.ReportMetric(first.readPeakMebibytes(b), "source-MiB")
			b.ReportMetric(second.readPeakMebibytes(b), "target-MiB")
			if actual, err := target.hashAttachment(b.Context(), "video", revision, "clip"); err != nil || actual != fmt.Sprintf("%x", hash.Sum(nil)) {
				b.Fatalf("the target's attachment has SHA-256 %q, error %v, expected %x", actual, err, hash.Sum(nil))
			}
		})
	}
}

// BenchmarkPhotos replicates 30 documents with one 3 MB photo each.
func BenchmarkPhotos(b *testing.B) {
	const photoCount, photoBytes = 30, 3_000_000
	for _, kinds := range [][2]string{{"coppice", "coppice"}, {"couchdb", "couchdb"}, {"couchdb", "coppice"}, {"coppice", "couchdb"}} {
		b.Run(kinds[0]+"_with_"+kinds[1], func(b *testing.B) {
			replicator, peer := startTimedServer(b, kinds[0]), startTimedServer(b, kinds[1])
			source, local, target := peer.createDatabase(b), replicator.createDatabase(b), peer.createDatabase(b)
			for index := range photoCount {
				path := fmt.Sprintf("/%s/order-%d/photo", source.name, index)
				response, err := source.client.Do(b.Context(), http.MethodPut, path, "image/jpeg", bytes.NewReader(generateBytes(byte(index), photoBytes)))
				require.NoError(b, err)
				response.Body.Close()
			}
			reportRate(b, "pull-MB/s", photoCount*photoBytes/1e6, func() { replicator.replicate(b, source, local, nil) })
			reportRate(b, "push-MB/s", photoCount*photoBytes/1e6, func() { replicator.replicate(b, local, target, nil) })
			require.NoError(b, compareDatabases(b.Context(), source, target, photoCount))
		})
	}
}
