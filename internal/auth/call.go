package auth

import (
	"bytes"
	"context"
	"io"
	"net/http"

	"github.com/go-json-experiment/json"

	"github.com/portmere/coppice/internal/remote"
)

// maxReplyBytes bounds the reply that callServer decodes.
const maxReplyBytes = MaxExchangeBytes

// callServer sends the JSON in body to path on another server, and decodes a 200 response into reply.
func callServer(ctx context.Context, client *http.Client, method, serverURL, path string, header http.Header, body []byte, reply any) error {
	address, header, err := remote.SplitCredentials(serverURL, header)
	if err != nil {
		return err
	}
	request, err := http.NewRequestWithContext(ctx, method, address+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Header = header
	request.Header.Set("Content-Type", "application/json")
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return remote.ReadStatusError(response)
	}
	return json.UnmarshalRead(io.LimitReader(response.Body, maxReplyBytes), reply)
}

func buildBearerHeader(token string) http.Header {
	return http.Header{"Authorization": {"Bearer " + token}}
}
