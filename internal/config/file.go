package config

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const maxTextFileBytes = 1 << 20

// NewTextReader returns reader's content as UTF-8: it removes a byte order mark,
// and transcodes UTF-16 if the mark says so.
func NewTextReader(reader io.Reader) io.Reader {
	return transform.NewReader(reader, unicode.BOMOverride(transform.Nop))
}

// ReadTextFile returns the content of a small file through NewTextReader.
func ReadTextFile(path string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(NewTextReader(file), maxTextFileBytes+1))
	if len(content) > maxTextFileBytes {
		return nil, fmt.Errorf("file %s exceeds %d bytes", path, maxTextFileBytes)
	}
	return content, err
}

// readFile overlays c with the TOML file at path. Relative paths resolve
// against the file's directory.
func (c *Config) readFile(path string) error {
	content, err := ReadTextFile(path)
	if err != nil {
		return newError("config", "%v", err)
	}
	if err := toml.NewDecoder(bytes.NewReader(content)).DisallowUnknownFields().Decode(c); err != nil {
		return describeDecodeError(path, err)
	}
	if err := checkFileKeys(content); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	c.Path = path
	paths := []*string{&c.Data, &c.Admin.PasswordFile, &c.TLS.Certificate, &c.TLS.Key, &c.TLS.CAFile, &c.ObjectStorage.SecretKeyFile, &c.ObjectStorage.CAFile}
	for index := range c.Links {
		paths = append(paths, &c.Links[index].TokenFile)
	}
	for _, value := range paths {
		if *value != "" && !filepath.IsAbs(*value) {
			*value = filepath.Join(filepath.Dir(path), *value)
		}
	}
	return nil
}

// checkFileKeys refuses the keys of a valid file that would have no effect: a zero that Config cannot
// tell from an absent key, and a file beside the secret that it would supply.
func checkFileKeys(content []byte) error {
	var file struct {
		Admin, Storage map[string]any
		ObjectStorage  map[string]any `toml:"object_storage"`
		Link           []map[string]any
	}
	if err := toml.Unmarshal(content, &file); err != nil {
		return newError("config", "%v", err)
	}
	if file.Storage["cache_mib"] == int64(0) {
		return newError("storage.cache_mib", "0 is not positive")
	}
	if file.Admin["password"] != nil && file.Admin["password_file"] != nil {
		return newError("admin.password_file", "not allowed with admin.password")
	}
	if file.ObjectStorage["secret_key"] != nil && file.ObjectStorage["secret_key_file"] != nil {
		return newError("object_storage.secret_key_file", "not allowed with object_storage.secret_key")
	}
	for index, link := range file.Link {
		if link["revs_limit"] == int64(0) {
			return newError(fmt.Sprintf("link[%d].revs_limit", index), "0 is not positive")
		}
		if link["attachment_budget_mib"] == int64(0) {
			return newError(fmt.Sprintf("link[%d].attachment_budget_mib", index), "0 is not positive")
		}
		if link["token"] != nil && link["token_file"] != nil {
			return newError(fmt.Sprintf("link[%d].token_file", index), "not allowed with token")
		}
	}
	return nil
}

// describeDecodeError names the line and key. It omits the source text, which may hold a secret.
func describeDecodeError(path string, err error) error {
	reason := strings.TrimPrefix(err.Error(), "toml: ")
	var decodeError *toml.DecodeError
	if strictError, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		decodeError, reason = &strictError.Errors[0], "unknown key"
	} else if !errors.As(err, &decodeError) {
		return newError(path, "%s", reason)
	}
	line, column := decodeError.Position()
	location := fmt.Sprintf("%s:%d:%d", path, line, column)
	if key := decodeError.Key(); len(key) > 0 {
		location += ": " + strings.Join(key, ".")
	}
	return newError(location, "%s", reason)
}

// WriteFile stores c as TOML, readable only by the current user.
func (c *Config) WriteFile(path string) error {
	content, err := toml.Marshal(c)
	if err != nil {
		return err
	}
	return os.WriteFile(path, content, 0o600)
}

// GetFleetRecordPath returns the file beside the configuration file in which the only hub records its keys and depots, or "".
func (c *Config) GetFleetRecordPath() string {
	if c.Path == "" {
		return ""
	}
	return c.Path + ".fleet.json"
}

// GetIdentityPath returns the file outside the data directory that holds a hub's identity key. It is
// beside the configuration file, or else beside the first token file. It is "" if there is neither.
func (c *Config) GetIdentityPath() string {
	path := c.Path
	for _, link := range c.Links {
		path = cmp.Or(path, link.TokenFile)
	}
	if path == "" {
		return ""
	}
	return path + ".identity.pem"
}
