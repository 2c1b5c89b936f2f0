// Package objectstore implements blob.ObjectClient for S3-compatible servers. Only the server and the
// command line import it, so that an embedded database does not link the S3 client.
package objectstore

import (
	"cmp"
	"context"
	"crypto/md5"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"

	"github.com/portmere/coppice/internal/blob"
)

const (
	defaultRegion       = "us-east-1"
	defaultStallTimeout = 10 * time.Second
	// attemptCount lets a request survive a pooled connection that the server has closed, or one 503.
	attemptCount = 3
)

// Options is all that a Client uses: it reads no environment variable, profile or metadata service.
type Options struct {
	// Endpoint is an http or https URL without a path.
	Endpoint, Bucket, Prefix, Region string
	AccessKey, SecretKey             string
	TLS                              *tls.Config
	// StallTimeout bounds the time in which a request moves no byte. Zero selects 10 s.
	StallTimeout time.Duration
}

// Client is safe for concurrent use.
type Client struct {
	core           *minio.Core
	bucket, prefix string
	stallTimeout   time.Duration
}

// New sends no request.
func New(options Options) (*Client, error) {
	return newClient(options, &http.Transport{
		TLSClientConfig: options.TLS, DisableCompression: true, MaxIdleConnsPerHost: 64, IdleConnTimeout: time.Minute,
		ReadBufferSize: 64 << 10, WriteBufferSize: 64 << 10,
	})
}

func newClient(options Options, transport http.RoundTripper) (*Client, error) {
	endpoint, err := url.Parse(options.Endpoint)
	if err != nil {
		return nil, errors.New("the endpoint is not a URL")
	}
	if err := s3utils.CheckValidBucketName(options.Bucket); err != nil {
		return nil, fmt.Errorf("bucket %q: %w", options.Bucket, err)
	}
	c := &Client{bucket: options.Bucket, stallTimeout: cmp.Or(options.StallTimeout, defaultStallTimeout)}
	if prefix := strings.Trim(options.Prefix, "/"); prefix != "" {
		c.prefix = prefix + "/"
	}
	region := cmp.Or(options.Region, s3utils.GetRegionFromURL(*endpoint), defaultRegion)
	if strings.EqualFold(endpoint.Hostname(), "s3.amazonaws.com") {
		endpoint.Host = "s3." + region + ".amazonaws.com" // The global endpoint only redirects there.
	}
	c.core, err = minio.NewCore(endpoint.Host, &minio.Options{
		Creds:  credentials.NewStaticV4(options.AccessKey, options.SecretKey, ""),
		Secure: endpoint.Scheme == "https", BucketLookup: minio.BucketLookupPath, MaxRetries: attemptCount,
		Region:    region,
		Transport: &endpointTransport{hostname: endpoint.Hostname(), next: transport},
	})
	if err != nil {
		return nil, err
	}
	c.core.SetS3EnableDualstack(strings.Contains(endpoint.Host, ".dualstack."))
	return c, nil
}

// endpointTransport refuses every host but the configured one, which minio-go replaces if it is Amazon's for another region.
// It also refuses the responses that checkResponse rejects.
type endpointTransport struct {
	hostname string
	next     http.RoundTripper
}

func (t *endpointTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	if actual := request.URL.Hostname(); !strings.EqualFold(actual, t.hostname) {
		return nil, fmt.Errorf("the region has the host %s, but the endpoint is %s; configure the region's endpoint", actual, t.hostname)
	}
	response, err := t.next.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	if err := checkResponse(request, response); err != nil {
		return nil, errors.Join(err, response.Body.Close())
	}
	return response, nil
}

// PutObject sends an MD5, which the server verifies. One request suffices, because S3 allows 5 GiB.
func (c *Client) PutObject(ctx context.Context, name string, content *io.SectionReader) error {
	hash := md5.New()
	if _, err := io.Copy(hash, io.NewSectionReader(content, 0, content.Size())); err != nil {
		return err
	}
	w := startWatchdog(ctx, c.stallTimeout)
	upload := &watchedUpload{content: content, watchdog: w}
	var probes sync.WaitGroup
	defer probes.Wait()
	defer w.stop()
	probes.Go(func() { upload.extendWhileAnswered(c.isAnswering) })
	_, err := c.core.PutObject(w.ctx, c.bucket, c.prefix+name, upload, content.Size(),
		base64.StdEncoding.EncodeToString(hash.Sum(nil)), "", minio.PutObjectOptions{DisableContentSha256: true})
	return w.explainError(err)
}

func (c *Client) isAnswering(ctx context.Context) bool {
	body, err := c.GetObject(ctx, blob.ProbeObjectName, 0)
	if err == nil {
		_ = body.Close()
	}
	return errors.Is(err, blob.ErrNotFound)
}

// GetObject implements blob.ObjectClient. The stall timeout runs only during a Read.
func (c *Client) GetObject(ctx context.Context, name string, offset int64) (io.ReadCloser, error) {
	var options minio.GetObjectOptions
	if offset > 0 {
		_ = options.SetRange(offset, 0) // Every positive offset is valid.
	}
	w := startWatchdog(ctx, c.stallTimeout)
	body, _, header, err := c.core.GetObject(w.ctx, c.bucket, c.prefix+name, options)
	if err == nil {
		w.timer.Stop()
		download := &watchedDownload{body, w}
		if err := seekToOffset(download, header.Get("Content-Range"), offset); err != nil {
			return nil, errors.Join(err, download.Close())
		}
		return download, nil
	}
	defer w.stop()
	switch minio.ToErrorResponse(err).Code {
	case minio.NoSuchKey:
		return nil, blob.ErrNotFound
	case minio.InvalidRange:
		return http.NoBody, nil
	}
	return nil, w.explainError(err)
}

// DeleteObject implements blob.ObjectClient.
func (c *Client) DeleteObject(ctx context.Context, name string) error {
	w := startWatchdog(ctx, c.stallTimeout)
	defer w.stop()
	return w.explainError(c.core.RemoveObject(w.ctx, c.bucket, c.prefix+name, minio.RemoveObjectOptions{}))
}

// ListObjects implements blob.ObjectClient.
func (c *Client) ListObjects(ctx context.Context, prefix string) (names []string, err error) {
	w := startWatchdog(ctx, c.stallTimeout)
	defer w.stop()
	for object := range c.core.ListObjectsIter(w.ctx, c.bucket, minio.ListObjectsOptions{Prefix: c.prefix + prefix, Recursive: true}) {
		if object.Err != nil {
			return nil, w.explainError(object.Err)
		}
		w.restart()
		names = append(names, strings.TrimPrefix(object.Key, c.prefix))
	}
	return names, context.Cause(w.ctx) // A cancelled listing ends without an error.
}
