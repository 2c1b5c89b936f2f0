package client

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
)

// Find sends request to _find, and streams the documents to output as JSON Lines.
func (c *Client) Find(ctx context.Context, database string, request any, output io.Writer) error {
	encoded, err := json.Marshal(request)
	if err != nil {
		return err
	}
	response, err := c.Do(ctx, http.MethodPost, JoinPath(database, "_find"), "application/json", bytes.NewReader(encoded))
	if err != nil {
		return err
	}
	defer response.Body.Close()
	result := struct {
		Documents lineWriter `json:"docs"`
	}{lineWriter{bufio.NewWriter(output)}}
	if err = json.UnmarshalRead(response.Body, &result); err != nil {
		err = fmt.Errorf("the result is incomplete: %w", err)
	}
	return errors.Join(err, result.Documents.output.Flush())
}

// A lineWriter decodes a JSON array by writing each element on its own line.
type lineWriter struct{ output *bufio.Writer }

func (w *lineWriter) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	_, err := decoder.ReadToken()
	for err == nil && decoder.PeekKind() != ']' {
		var element jsontext.Value
		if element, err = decoder.ReadValue(); err == nil {
			_, err = fmt.Fprintf(w.output, "%s\n", []byte(element))
		}
	}
	if err == nil {
		_, err = decoder.ReadToken()
	}
	return err
}
