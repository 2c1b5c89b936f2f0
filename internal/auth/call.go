package auth

import (
	"bytes"
	"context"
	"net/http"

	"github.com/portmere/coppice/internal/remote"
)

// callServer is CallServer for the replies of this package.
func callServer(ctx context.Context, client *http.Client, method, serverURL, path string, header http.Header, body []byte, reply any) error {
	return CallServer(ctx, client, method, serverURL, path, header, body, reply, MaxExchangeBytes)
}

// CallServer sends the JSON in body to path on another server, and decodes a 200 response of at most maxReplyBytes into reply.
func CallServer(ctx context.Context, client *http.Client, method, serverURL, path string, header http.Header, body []byte, reply any, maxReplyBytes int64) error {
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
	return remote.DecodeReply(response, maxReplyBytes, reply)
}

func buildBearerHeader(token string) http.Header {
	return http.Header{"Authorization": {"Bearer " + token}}
}
