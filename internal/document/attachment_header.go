package document

import (
	"fmt"
	"mime"

	"github.com/portmere/coppice/internal/revtree"
)

// FormatPartHeader returns the header, with its final empty line, of the part that holds attachment in a multipart/related body.
func FormatPartHeader(attachment revtree.Attachment) string {
	disposition := mime.FormatMediaType("attachment", map[string]string{"filename": attachment.Name})
	return fmt.Sprintf("Content-Disposition: %s\r\nContent-Type: %s\r\nContent-Length: %d\r\n\r\n", disposition, GetSafeContentType(attachment), attachment.Length)
}

// GetSafeContentType returns a content type that can stand in a header, whichever peer supplied it.
func GetSafeContentType(attachment revtree.Attachment) string {
	if attachment.ContentType == "" || ValidateAttachment("name", attachment.ContentType, 0) != nil {
		return DefaultContentType
	}
	return attachment.ContentType
}
