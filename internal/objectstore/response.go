package objectstore

import (
	"bytes"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
)

// maxPrologBytes bounds what is read to find the root element of a response.
const maxPrologBytes = 16 << 10

// checkResponse refuses a proxy's response that minio-go would take for the server's: it reads every 404 as
// NoSuchKey, any XML as an empty listing, and any 200 as an object.
func checkResponse(request *http.Request, response *http.Response) error {
	isSuccess, contentType := response.StatusCode/100 == 2, response.Header.Get("Content-Type")
	var isValid bool
	switch {
	case response.StatusCode == http.StatusNotFound:
		isValid = peekRootElement(response) == "Error"
	case isSuccess && request.URL.Query().Has("list-type"):
		isValid = peekRootElement(response) == "ListBucketResult"
	default:
		isValid = !isSuccess || request.Method != http.MethodGet || !strings.HasPrefix(contentType, "text/html")
	}
	if !isValid {
		return fmt.Errorf("the response with status %d and Content-Type %.100q is not that of an S3 server", response.StatusCode, contentType)
	}
	return nil
}

// peekRootElement returns "" unless the body starts as XML. It leaves the body unread.
func peekRootElement(response *http.Response) string {
	var prolog bytes.Buffer
	body := response.Body
	response.Body = struct {
		io.Reader
		io.Closer
	}{io.MultiReader(&prolog, body), body}
	decoder := xml.NewDecoder(io.TeeReader(io.LimitReader(body, maxPrologBytes), &prolog))
	for {
		token, err := decoder.Token()
		if err != nil {
			return ""
		}
		if element, isElement := token.(xml.StartElement); isElement {
			return element.Name.Local
		}
	}
}

// seekToOffset positions the body of a response to a request for the bytes from offset on. A server may ignore Range.
func seekToOffset(body io.Reader, contentRange string, offset int64) error {
	if contentRange == "" {
		if _, err := io.CopyN(io.Discard, body, offset); !errors.Is(err, io.EOF) {
			return err
		}
		return nil // The object is shorter, which its reader reports.
	}
	var first, last, size int64
	if _, err := fmt.Sscanf(contentRange, "bytes %d-%d/%d", &first, &last, &size); err != nil || first != offset || last != size-1 {
		return fmt.Errorf("the response has Content-Range %.100q, expected all bytes from %d on", contentRange, offset)
	}
	return nil
}
