package config

import (
	"cmp"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/portmere/coppice/internal/blob"
	"github.com/portmere/coppice/internal/objectstore"
	"github.com/portmere/coppice/internal/remote"
)

// ObjectStorage names an S3-compatible bucket for the attachments of a hub or gateway. The zero value selects the data directory.
type ObjectStorage struct {
	Endpoint      string `toml:"endpoint,omitempty"`
	Bucket        string `toml:"bucket,omitempty"`
	Prefix        string `toml:"prefix,omitempty"`
	Region        string `toml:"region,omitempty"`
	AccessKey     string `toml:"access_key,omitempty"`
	SecretKey     string `toml:"secret_key,omitempty"`
	SecretKeyFile string `toml:"secret_key_file,omitempty"`
	CAFile        string `toml:"ca_file,omitempty"`
	// RetentionDays is nil for defaultRetentionDays.
	RetentionDays *float64 `toml:"retention_days,omitempty"`
}

const defaultRetentionDays, maxRetentionDays = 7.0, 36500.0

// GetRetention requires validated settings.
func (o *ObjectStorage) GetRetention() time.Duration {
	return time.Duration(*cmp.Or(o.RetentionDays, new(defaultRetentionDays)) * float64(24*time.Hour))
}

// ValidateObjectStorage is the part of Validate that a command on a stopped node needs.
func (c *Config) ValidateObjectStorage() error {
	o := &c.ObjectStorage
	if *o == (ObjectStorage{}) {
		return nil
	}
	endpoint, err := remote.ParseURL(o.Endpoint)
	switch {
	case c.Role != "hub" && c.Role != RoleGateway:
		return newError("object_storage", "allowed only with the role hub or gateway, but the role is %q", c.Role)
	case slices.ContainsFunc(c.Links, func(link Link) bool { return link.OnDemand }):
		return newError("object_storage", "not allowed with link.on_demand")
	case err != nil || endpoint.User != nil || strings.Trim(endpoint.Path, "/") != "":
		return newError("object_storage.endpoint", "expected a URL without credentials or a path, such as https://s3.example.com")
	case endpoint.Scheme == "http" && !remote.IsLoopbackHost(endpoint.Hostname()):
		return newError("object_storage.endpoint", "http://%s would receive attachments unencrypted; use https://, or a tunnel on loopback", endpoint.Host)
	case o.RetentionDays != nil && (math.IsNaN(*o.RetentionDays) || *o.RetentionDays < 0 || *o.RetentionDays > maxRetentionDays):
		return newError("object_storage.retention_days", "%g is not between 0 and %g", *o.RetentionDays, maxRetentionDays)
	case o.Bucket == "":
		return newError("object_storage.bucket", "required")
	case o.AccessKey == "":
		return newError("object_storage.access_key", "required")
	case o.SecretKey == "" && o.SecretKeyFile == "":
		return newError("object_storage.secret_key", "required, or object_storage.secret_key_file")
	}
	return nil
}

// NewClient reads the files that the validated settings name. It returns nil for the zero value.
func (o *ObjectStorage) NewClient() (blob.ObjectClient, error) {
	if o.Endpoint == "" {
		return nil, nil
	}
	authorities, err := loadAuthorities("object_storage.ca_file", o.CAFile)
	secretKey := o.SecretKey
	if err == nil && secretKey == "" {
		secretKey, err = ReadSecretFile("object_storage.secret_key_file", o.SecretKeyFile)
	}
	if err != nil {
		return nil, err
	}
	client, err := objectstore.New(objectstore.Options{
		Endpoint: o.Endpoint, Bucket: o.Bucket, Prefix: o.Prefix, Region: o.Region,
		AccessKey: o.AccessKey, SecretKey: secretKey, TLS: authorities.BuildClientConfig(),
	})
	if err != nil {
		return nil, newError("object_storage", "%v", err)
	}
	return client, nil
}
