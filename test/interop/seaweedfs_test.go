package interop

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/cluster"
	"github.com/portmere/coppice/internal/config"
	"github.com/portmere/coppice/test/require"
)

const (
	masterStartDelay = 16 * time.Second
	objectBucket     = "attachments"
	objectAccessKey  = "interop-access-key"
	objectSecretKey  = "interop-secret-key"
)

// seaweedFS is one process with a master, a volume server, a filer and the S3 gateway, all on loopback.
type seaweedFS struct {
	directory, address string
	arguments          []string
	command            *exec.Cmd
	hasStarted         bool
}

func startSeaweedFS(t testing.TB) *seaweedFS {
	t.Helper()
	prefix := os.Getenv("SEAWEEDFS_PREFIX")
	if prefix == "" {
		t.Fatal("SEAWEEDFS_PREFIX is not set; use test/interop/run")
	}
	s := &seaweedFS{directory: t.TempDir()}
	identities := fmt.Sprintf(`{"identities":[{"name":"hub","credentials":[{"accessKey":%q,"secretKey":%q}],"actions":["Admin","Read","Write","List"]}]}`, objectAccessKey, objectSecretKey)
	require.NoError(t, os.WriteFile(filepath.Join(s.directory, "s3.json"), []byte(identities), 0o600))
	s.arguments = []string{
		filepath.Join(prefix, "bin", "weed"), "-logtostderr", "server", "-dir=" + s.directory, "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.peers=none", "-master.volumeSizeLimitMB=16384", "-volume.max=64", "-volume.minFreeSpace=0",
		"-s3", "-s3.config=s3.json", "-s3.port.iceberg=0", "-s3.localSocket=s3.socket", "-filer.localSocket=filer.socket",
	}
	for _, flag := range []string{"master.port", "master.port.grpc", "volume.port", "volume.port.grpc", "filer.port", "filer.port.grpc", "s3.port.grpc", "s3.port"} {
		address, release, err := cluster.ReserveAddress()
		require.NoError(t, err)
		t.Cleanup(release)
		_, port, _ := net.SplitHostPort(address)
		if role, isGRPC := strings.CutSuffix(flag, ".port.grpc"); isGRPC { // The server also listens here, and a kill leaves the file.
			t.Cleanup(func() { _ = os.Remove(fmt.Sprintf("/tmp/seaweedfs-%s-grpc-%s.sock", role, port)) })
		}
		s.address, s.arguments = address, append(s.arguments, "-"+flag+"="+port)
	}
	t.Cleanup(func() {
		s.kill()
		if log, _ := os.ReadFile(filepath.Join(s.directory, "log")); t.Failed() {
			t.Logf("SeaweedFS log:\n%s", log[max(0, len(log)-4096):])
		}
	})
	s.start(t)
	return s
}

// start returns once the server stores objects.
func (s *seaweedFS) start(t testing.TB) {
	t.Helper()
	log, err := os.OpenFile(filepath.Join(s.directory, "log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	require.NoError(t, err)
	defer log.Close()
	environment := []string{"HOME=" + s.directory, "WEED_MASTER_VOLUME_GROWTH_COPY_1=1"}
	s.command = exec.Command(s.arguments[0], s.arguments[1:]...)
	s.command.Dir, s.command.Stdout, s.command.Stderr, s.command.Env = s.directory, log, log, environment
	s.command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(t, s.command.Start())
	startTime := time.Now()
	if !s.hasStarted {
		admin, err := minio.New(s.address, &minio.Options{Creds: credentials.NewStaticV4(objectAccessKey, objectSecretKey, ""), Region: "us-east-1", MaxRetries: 1})
		require.NoError(t, err)
		waitUntil(t, func() error { return admin.MakeBucket(t.Context(), objectBucket, minio.MakeBucketOptions{}) })
	}
	objects := s.newClient(t, "readiness")
	putObject := func() error {
		return objects.PutObject(t.Context(), "object", io.NewSectionReader(bytes.NewReader(make([]byte, 100)), 0, 100))
	}
	waitUntil(t, putObject)
	// A new master may accept one write, and block the next ones until it has waited for its volume servers.
	time.Sleep(time.Until(startTime.Add(masterStartDelay)))
	waitUntil(t, func() error { return errors.Join(putObject(), putObject()) })
	s.hasStarted = true
}

func (s *seaweedFS) kill() {
	if s.command != nil && s.command.Process != nil {
		_ = s.command.Process.Kill() // It fails only if the process has exited.
		_ = s.command.Wait()
	}
	s.command = nil
}

// buildSettings lets a compaction delete unused objects at once.
func (s *seaweedFS) buildSettings(prefix string) config.ObjectStorage {
	return config.ObjectStorage{
		Endpoint: "http://" + s.address, Bucket: objectBucket, Prefix: prefix, AccessKey: objectAccessKey, SecretKey: objectSecretKey, RetentionDays: new(0.0),
	}
}

func (s *seaweedFS) newClient(t testing.TB, prefix string) blob.ObjectClient {
	t.Helper()
	settings := s.buildSettings(prefix)
	objects, err := settings.NewClient()
	require.NoError(t, err)
	return objects
}

func (s *seaweedFS) listObjects(t testing.TB, prefix string) []string {
	t.Helper()
	names, err := s.newClient(t, prefix).ListObjects(t.Context(), "objects/")
	require.NoError(t, err)
	return names
}
